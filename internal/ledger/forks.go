package ledger

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
)

// Ledgers that share a term are taken to agree on it. One thing breaks that: a snapshot of a virtual machine that
// includes the coordinator's memory. When it is resumed, the same term goes on with other decisions under the same
// indexes. A withdrawal in a backup or on a disk of the lost branch would then pass for one that the ledger
// has been through.
//
// The nonces show such a fork: both logs go on within a term, with different decisions. So a ledger keeps the
// first eight bytes of every nonce for good, as the decision's name. Names can still be missing: versions before 6
// forgot all but the latest, and a disk's file has only those. A term counts as shared only if names prove it,
// or if a backup has no restriction that the ledger lacks.

// Nonces is the end of a log's list of nonces. Of each it has the first eight bytes, as a term's name does.
type Nonces struct {
	_     struct{} `cbor:",toarray"`
	First uint64   // how many came before these
	Names []merge.TermID
}

// End is how many nonces the log has had.
func (n Nonces) End() uint64 { return n.First + uint64(len(n.Names)) }

// Then adds later nonces of the same log. If some are missing between the two, only the later ones stay.
func (n Nonces) Then(later Nonces) Nonces {
	if later.First != n.End() {
		return later
	}
	return Nonces{First: n.First, Names: append(n.Names, later.Names...)}
}

// nameKey holds the name of a decision whose nonce has left the ring.
func nameKey(place uint64) []byte { return binary.BigEndian.AppendUint64([]byte{spaceName}, place) }

// leftRing is how many of a log's nonces are no longer in the ring.
func leftRing(nonces uint64) uint64 { return max(nonces, remembered) - remembered }

// names reads the names of a log's decisions. It keeps the errors of its reads.
type names struct {
	db    reader
	count uint64 // of the log's decisions
	err   error
}

// at gives zero for a name that an earlier version forgot.
func (n *names) at(place uint64) merge.TermID {
	key := ringKey(place)
	if place < leftRing(n.count) {
		key = nameKey(place)
	}
	nonce, _, err := n.db.get(key)
	n.err = errors.Join(n.err, err)
	return termIDOf(nonce)
}

// forgotten is how many of the first names are missing.
func (n *names) forgotten() uint64 {
	return uint64(sort.Search(int(leftRing(n.count)), func(place int) bool { return n.at(uint64(place)) != 0 }))
}

func (n *names) from(first uint64) (Nonces, error) {
	nonces := Nonces{First: first}
	for place := first; place < n.count && n.err == nil; place++ {
		nonces.Names = append(nonces.Names, n.at(place))
	}
	return nonces, n.err
}

// Nonces gives those that are in the ring, without the first so many of the log.
func (v *View) Nonces(skipped uint64) (Nonces, error) {
	log := names{db: v.db, count: v.nonces}
	return log.from(max(skipped, leftRing(v.nonces)))
}

// ForkOf finds the term in which another log forked from this one, or may have. The Fork is zero if the other
// log is shown to agree with this one on every term that both have. The ledger must have caught up.
func (l *Ledger) ForkOf(nonces Nonces, other merge.State) (merge.Fork, error) {
	next, err := l.firstDifference(nonces)
	if next.other == 0 || err != nil {
		return merge.Fork{}, err
	}
	own, err := termsOf(l.db)
	if err != nil {
		return merge.Fork{}, err
	}
	ownTermGoesOn := !own.has(next.own)
	if next.own == 0 { // the ledger has decided nothing since, but a merge is about to
		_, ownTermGoesOn, err = l.db.get(trailKey(member.Epoch(l.lastTerm.Load())))
	}
	others := merge.NewOrder(other.Trail).Past(other.Heads...)
	partedAtElection := !ownTermGoesOn || others[next.other] > 0 // as is usual
	if partedAtElection && !next.unknown {
		return merge.Fork{}, err
	}
	for _, term := range slices.Backward(own) {
		if others[term.TermID] > 0 {
			return merge.Fork{Shared: term.TermID, Renamed: next.other}, err
		}
	}
	return merge.Fork{}, err
}

func (list terms) has(termID merge.TermID) bool {
	return slices.ContainsFunc(list, func(last merge.Stamp) bool { return last.TermID == termID })
}

// difference names the decisions that follow the last one that two logs share. A name is zero for a log that ends there.
type difference struct {
	own, other merge.TermID
	// unknown says that the names show no shared decision. Other is then made from the other log's last name.
	unknown bool
}

func (l *Ledger) firstDifference(other Nonces) (difference, error) {
	if len(other.Names) == 0 {
		return difference{}, nil
	}
	own := names{db: l.db, count: l.state.Load().nonces}
	oldest := max(own.forgotten(), other.First)
	end := max(oldest, min(own.count, other.End()))
	shared := sort.Search(int(end-oldest), func(offset int) bool {
		place := oldest + uint64(offset)
		return own.at(place) != other.Names[place-other.First]
	})
	place := oldest + uint64(shared)
	var next difference
	switch {
	case place == 0: // the logs have nothing in common
	case shared == 0:
		next = difference{other: ^other.Names[len(other.Names)-1], unknown: true}
	case place < other.End():
		next.other = other.Names[place-other.First]
		if place < own.count {
			next.own = own.at(place)
		}
	}
	return next, own.err
}

// PartFrom renames the term in which this ledger forked from another, if it did. It changes the ledger, so call it only on a backup.
func (l *Ledger) PartFrom(other *Ledger) error {
	view, err := l.View()
	if err != nil {
		return err
	}
	log := names{db: view.db, count: view.nonces}
	nonces, err := log.from(log.forgotten())
	if err := errors.Join(err, view.Close()); err != nil {
		return err
	}
	fork, err := other.ForkOf(nonces, merge.State{Trail: view.terms.links(), Heads: []merge.Stamp{view.Head}})
	if fork == (merge.Fork{}) {
		return err
	}
	if isOlder, err := l.isOnlyOlder(nonces, other); isOlder || err != nil {
		return err
	}
	b := l.db.newBatch(0)
	err = each(l.db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(key, value []byte) (bool, error) {
		f := fields{rest: value}
		last := f.number()
		if termIDOf(f.rest) == fork.Shared {
			b.set(key, binary.BigEndian.AppendUint64(appendNumbers(nil, last), uint64(fork.Renamed)))
		}
		return true, f.err
	})
	return errors.Join(err, b.commit())
}

// isOnlyOlder reports whether a backup whose names the ledger has forgotten may be taken for its past. That holds if
// the ledger has each of the backup's decisions about restrictions and credentials, or a later one. Had the logs
// forked, the backup would have some from its own branch.
func (l *Ledger) isOnlyOlder(nonces Nonces, later *Ledger) (_ bool, err error) {
	if next, err := later.firstDifference(nonces); !next.unknown || err != nil {
		return false, err
	}
	backup, err := l.View()
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, backup.Close()) }()
	own, err := later.View()
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, own.Close()) }()

	order := merge.NewOrder(own.Trail)
	for id, err := range backup.IDs() {
		was, backupErr := backup.Restrictions(id)
		now, ownErr := own.Restrictions(id)
		if err := errors.Join(err, backupErr, ownErr); err != nil || !now.HasRestrictionsOf(was, order) {
			return false, err
		}
	}
	was, backupErr := backup.Credentials()
	now, err := own.Credentials()
	isOlder := order.Past(own.Head).Covers(backup.Head)
	for name, value := range was {
		if KindOf(name).Merge != BySerial && !now[name].Includes(value, order) {
			isOlder = false
		}
	}
	return isOlder, errors.Join(backupErr, err)
}
