package ledger

import (
	"bytes"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
)

// sharesSetting holds the table of shares. It is about the present members, so no backup has it.
const sharesSetting = "shares/v1"

// decodedShares is that setting, as it was last read. Every request looks at the table.
type decodedShares struct {
	from  []byte
	table *share.Table
}

// Shares is the table of shares, or nil if the cluster has never been divided. The pointer changes only with the table.
func (l *Ledger) Shares() *share.Table {
	value, _ := l.Setting(sharesSetting)
	if len(value) == 0 {
		return nil
	}
	known := l.shares.Load()
	if known != nil && &known.from[0] == &value[0] {
		return known.table
	}
	next := &decodedShares{from: value, table: new(share.Table)}
	if known != nil && bytes.Equal(known.from, value) {
		next.table = known.table
	} else if decode(value, next.table) != nil {
		return nil // only txn.writeShares writes it
	}
	l.shares.Store(next)
	return next.table
}

// authorized is the fence around a deputy's commands, and around the table. Both must come from the epoch of their own
// entry. As with claims, only here are the check and the write one atomic step.
func (l *Ledger) authorized(e *entry, term member.Epoch) bool {
	if a := e.Authority; a != nil {
		if a.Epoch != term || !l.Shares().Grants(*a) {
			return false
		}
	}
	next := e.Shares
	if next == nil {
		return true
	}
	var version uint64
	if t := l.Shares(); t != nil {
		version = t.Version
	}
	return next.Epoch == term && next.Version == version+1 && next.Valid()
}

// mayClaim reports whether an entry's sender holds a lease. One that names none speaks for the coordinator's first.
func (t *txn) mayClaim(e *entry) bool {
	return e.Authority != nil || t.ledger.Shares().Grants(share.First(t.term))
}

func (t *txn) writeShares(table *share.Table) {
	if table != nil {
		t.changeSettings([]Setting{{Name: sharesSetting, Value: must(encoding.Marshal(table))}})
		t.change.Shares = true
	}
}
