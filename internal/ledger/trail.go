package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Two logs can have different entries under the same term and index, for example after all nodes were put
// back to disk snapshots. Term numbers alone therefore can't show that two ledgers share a past.
//
// Every decision by an operator carries a random nonce, so the first nonce in a term identifies that term.
// The trail is the permanent list of terms, each with its first nonce and the index of its last. A term has
// one leader, so two ledgers whose term begins with the same nonce agree for as far as both have followed
// it. forks.go deals with the one exception.

func trailKey(term member.Epoch) []byte {
	return binary.BigEndian.AppendUint64([]byte{spaceTrail}, uint64(term))
}

func (t *txn) extendTrail(nonce []byte) error {
	if !t.keepsTrail() {
		return nil
	}
	key := trailKey(t.term)
	value, begun, err := t.ledger.db.get(key)
	if begun {
		f := fields{rest: value}
		f.number()
		nonce, err = f.rest, f.err
	}
	t.batch.set(key, append(appendNumbers(nil, uint64(t.applied)), nonce...))
	return err
}

// Footprint is the end of the trail. It is empty if there is none, or it can't be read.
func (l *Ledger) Footprint() (last []byte) {
	_ = each(l.db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(key, value []byte) (bool, error) {
		last = slices.Concat(key, value)
		return true, nil
	})
	return last
}

// Contradicts reports whether this ledger has come as far as another's Footprint, by another log.
func (l *Ledger) Contradicts(footprint []byte) bool { return l.misses(footprint, false) }

// Lacks reports whether this ledger contradicts a Footprint, or has not come as far.
func (l *Ledger) Lacks(footprint []byte) bool { return l.misses(footprint, true) }

func (l *Ledger) misses(footprint []byte, ifBehind bool) bool {
	const keySize = 1 + 8
	if len(footprint) <= keySize {
		return false
	}
	theirs := fields{rest: footprint[keySize:]}
	through := theirs.number()
	if theirs.err != nil {
		return false
	}
	if uint64(l.Applied()) < through {
		return ifBehind
	}
	value, _, err := l.db.get(footprint[:keySize])
	if err != nil {
		return false
	}
	own := fields{rest: value}
	return own.number() < through || !bytes.Equal(own.rest, theirs.rest)
}
