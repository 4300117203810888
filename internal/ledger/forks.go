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
// The remembered nonces show such a fork: both logs go on within a term, with different decisions.

// Nonces is the end of a log's list of nonces. Of each it has the first eight bytes, as a term's name does.
type Nonces struct {
	_     struct{} `cbor:",toarray"`
	First uint64   // how many came before these
	Names []merge.Stretch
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

// Nonces gives those that the ledger remembers, without the first so many of its log.
func (v *View) Nonces(skipped uint64) (Nonces, error) {
	nonces := Nonces{First: max(skipped, forgotten(v.nonces))}
	for count := nonces.First; count < v.nonces; count++ {
		nonce, _, err := v.db.get(ringKey(count))
		if err != nil {
			return Nonces{}, err
		}
		nonces.Names = append(nonces.Names, stretchOf(nonce))
	}
	return nonces, nil
}

// forgotten is how many of its nonces a ledger no longer remembers.
func forgotten(nonces uint64) uint64 { return max(nonces, remembered) - remembered }

// ForkOf finds the term in which another log forked from this one. The Fork is zero if it did not, or if
// the two do not both remember the last decision that they share. The ledger must have caught up.
func (l *Ledger) ForkOf(nonces Nonces, other merge.State) (merge.Fork, error) {
	ownNonce, otherNonce, err := l.firstDifference(l.state.Load().nonces, nonces)
	if otherNonce == 0 || err != nil {
		return merge.Fork{}, err
	}
	own, err := termsOf(l.db)
	if err != nil {
		return merge.Fork{}, err
	}
	ownTermGoesOn := !own.has(ownNonce)
	if ownNonce == 0 { // the ledger has decided nothing since, but a merge is about to
		_, ownTermGoesOn, err = l.db.get(trailKey(member.Epoch(l.lastTerm.Load())))
	}
	others := merge.NewOrder(other.Trail).Past(other.Heads...)
	if !ownTermGoesOn || others[otherNonce] > 0 { // an election lay between, as is usual
		return merge.Fork{}, err
	}
	for _, term := range slices.Backward(own) {
		if others[term.Stretch] > 0 {
			return merge.Fork{Shared: term.Stretch, Renamed: otherNonce}, nil
		}
	}
	return merge.Fork{}, nil
}

func (list terms) has(stretch merge.Stretch) bool {
	return slices.ContainsFunc(list, func(last merge.Stamp) bool { return last.Stretch == stretch })
}

// firstDifference gives the nonces that follow the last one that two logs are known to share. It gives zero for a log that ends there.
func (l *Ledger) firstDifference(count uint64, other Nonces) (ownNonce, otherNonce merge.Stretch, err error) {
	oldest, end := max(forgotten(count), other.First), min(count, other.End())
	if end <= oldest {
		return 0, 0, nil
	}
	nonceAt := func(place uint64) merge.Stretch {
		nonce, _, readErr := l.db.get(ringKey(place))
		err = errors.Join(err, readErr)
		return stretchOf(nonce)
	}
	shared := sort.Search(int(end-oldest), func(offset int) bool {
		place := oldest + uint64(offset)
		return nonceAt(place) != other.Names[place-other.First]
	})
	next := oldest + uint64(shared)
	if shared == 0 || next == other.End() {
		return 0, 0, err
	}
	if next < count {
		ownNonce = nonceAt(next)
	}
	return ownNonce, other.Names[next-other.First], err
}

// PartFrom renames the term in which this ledger forked from another, if it did. It changes the ledger, so call it only on a backup.
func (l *Ledger) PartFrom(other *Ledger) error {
	view, err := l.View()
	if err != nil {
		return err
	}
	nonces, err := view.Nonces(0)
	if err := errors.Join(err, view.Close()); err != nil {
		return err
	}
	fork, err := other.ForkOf(nonces, merge.State{Trail: view.terms.links(), Heads: []merge.Stamp{view.Head}})
	if fork == (merge.Fork{}) {
		return err
	}
	b := l.db.newBatch(0)
	err = each(l.db, []byte{spaceTrail}, []byte{spaceTrail + 1}, func(key, value []byte) (bool, error) {
		f := fields{rest: value}
		last := f.number()
		if stretchOf(f.rest) == fork.Shared {
			b.set(key, binary.BigEndian.AppendUint64(appendNumbers(nil, last), uint64(fork.Renamed)))
		}
		return true, f.err
	})
	return errors.Join(err, b.commit())
}
