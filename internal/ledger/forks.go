package ledger

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/wick-cluster/wick/internal/ledger/merge"
)

// Ledgers that share a term are taken to agree on it. One thing breaks that: a snapshot of a virtual machine that
// includes the coordinator's memory. When it is resumed, the same term goes on with other decisions under the same
// indexes. A withdrawal in a backup of the lost branch would then pass for one that the ledger has been through.
//
// The remembered nonces show such a fork: both logs go on within a term, with different decisions.

// PartFrom renames the term in which this ledger forked from another, if it did. Its decisions of that term are
// then in no order with the other's, so the stricter of two acts. It changes the ledger, so call it only on a backup.
func (l *Ledger) PartFrom(other *Ledger) error {
	ownNonce, otherNonce, err := firstDifference(l, other)
	if ownNonce == nil || err != nil {
		return err
	}
	own, ownErr := termsOf(l.db)
	others, otherErr := termsOf(other.db)
	if err := errors.Join(ownErr, otherErr); err != nil {
		return err
	}
	if own.has(stretchOf(ownNonce)) || others.has(stretchOf(otherNonce)) { // an election lay between, as is usual
		return nil
	}
	for _, term := range slices.Backward(own) {
		if others.has(term.Stretch) {
			return l.renameTerm(term, ownNonce)
		}
	}
	return nil
}

func (list terms) has(stretch merge.Stretch) bool {
	return slices.ContainsFunc(list, func(last merge.Stamp) bool { return last.Stretch == stretch })
}

// firstDifference gives the nonces with which two logs part. They are nil if one log is a part of the other,
// or if the two do not both remember the last decision that they share.
func firstDifference(a, b *Ledger) (inA, inB []byte, err error) {
	countA, countB := a.state.Load().nonces, b.state.Load().nonces
	oldest, end := max(countA, countB, remembered)-remembered, min(countA, countB)
	if end <= oldest {
		return nil, nil, nil
	}
	differ := func(offset int) bool {
		var errA, errB error
		inA, _, errA = a.db.get(ringKey(oldest + uint64(offset)))
		inB, _, errB = b.db.get(ringKey(oldest + uint64(offset)))
		err = errors.Join(err, errA, errB)
		return !bytes.Equal(inA, inB)
	}
	inBoth := int(end - oldest)
	first := sort.Search(inBoth, differ)
	if first == 0 || first == inBoth {
		return nil, nil, err
	}
	differ(first)
	return inA, inB, err
}

func (l *Ledger) renameTerm(term merge.Stamp, nonce []byte) error {
	b := l.db.newBatch(0)
	err := each(l.db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(key, value []byte) (bool, error) {
		f := fields{rest: value}
		if f.number() == uint64(term.Index) {
			b.set(key, append(appendNumbers(nil, uint64(term.Index)), nonce...))
		}
		return true, f.err
	})
	return errors.Join(err, b.commit())
}
