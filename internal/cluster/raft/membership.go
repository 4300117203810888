package raft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
	"github.com/wick-cluster/wick/internal/codec"
)

// membership is the cluster's membership. It is never modified once built. A membership takes effect
// when its entry is known to be committed, and differs from the one before by one voter at most.
type membership struct {
	Index   uint64          `cbor:"1,keyasint"` // of the entry that set it; 0 for the founders
	Members []member.Member `cbor:"2,keyasint"` // in order of id
	// Joining members receive the log but don't vote until they have caught up. A new node can't
	// be let in by a majority that it is needed for.
	Joining []member.ID `cbor:"3,keyasint,omitempty"`
	// The term and the history of the entry that set it. Both are zero for the founders, and from older releases.
	Term    uint64         `cbor:"4,keyasint,omitempty"`
	History member.History `cbor:"5,keyasint,omitempty"`
	Highest member.ID      `cbor:"6,keyasint,omitempty"` // of the members before, so that a removed one is not taken for an unknown peer
}

func newMembership(index uint64, members []member.Member, joining []member.ID) (*membership, error) {
	r := &membership{Index: index, Members: slices.Clone(members), Joining: joining}
	slices.SortFunc(r.Members, func(a, b member.Member) int { return cmp.Compare(a.ID, b.ID) })
	return r, r.check()
}

func (r *membership) check() error {
	var before member.ID
	for _, m := range r.Members {
		if m.ID <= before {
			return fmt.Errorf("%s can't be a member: ids start at n1 and are used once", m.ID)
		}
		before = m.ID
	}
	for i, id := range r.Joining {
		if !r.has(id) || slices.Contains(r.Joining[:i], id) {
			return fmt.Errorf("%s can't be joining", id)
		}
	}
	if r.voters() == 0 {
		return errors.New("a cluster needs a voting member")
	}
	return nil
}

func (r *membership) encode() []byte {
	data, err := cbor.Marshal(r)
	if err != nil {
		panic(err) // the type has nothing that CBOR can't hold
	}
	return data
}

func decodeMembership(data []byte) (*membership, error) {
	r := new(membership)
	if err := codec.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("read the membership: %w", err)
	}
	return r, r.check()
}

// after is the membership once the given entries are committed.
func (r *membership) after(entries []wal.Entry) (*membership, error) {
	for _, e := range slices.Backward(entries) {
		if data := payload(e, entryMembership); data != nil && e.Index > r.Index {
			return decodeMembership(data)
		}
	}
	return r, nil
}

// known is false for the zero membership of a node that has yet to learn of its cluster.
func (r *membership) known() bool { return len(r.Members) > 0 }

// version orders memberships, with the unknown one first.
func (r *membership) version() uint64 {
	if !r.known() {
		return 0
	}
	return r.Index + 1
}

// ifNewer is the membership if a node at the given version lacks it, and else nil.
func (r *membership) ifNewer(version uint64) *membership {
	if r.version() > version {
		return r
	}
	return nil
}

func (r *membership) find(id member.ID) (int, bool) {
	return slices.BinarySearchFunc(r.Members, id, func(m member.Member, id member.ID) int { return cmp.Compare(m.ID, id) })
}

func (r *membership) has(id member.ID) bool {
	_, ok := r.find(id)
	return ok
}

func (r *membership) votes(id member.ID) bool { return r.has(id) && !slices.Contains(r.Joining, id) }
func (r *membership) voters() int             { return len(r.Members) - len(r.Joining) }
func (r *membership) majority() int           { return r.voters()/2 + 1 }

// highest is the id of the last node that is known to have been added.
func (r *membership) highest() member.ID { return max(r.Highest, r.Members[len(r.Members)-1].ID) }

// meets reports whether the two differ by one voter at most, so that any of their majorities share a node.
func (r *membership) meets(other *membership) bool {
	shared := 0
	for _, m := range r.Members {
		if r.votes(m.ID) && other.votes(m.ID) {
			shared++
		}
	}
	return r.voters()+other.voters()-2*shared <= 1
}

// madeIn reports whether the index and term are known to be those of a history. A recovery may
// take over a membership without the entry that set it.
func (r *membership) madeIn(h member.History) bool {
	undated := r.Term == 0 && !h.Recovered()
	return r.History == h || undated
}

// turn is a node's place in the line of candidates that forms when a term's leader is lost. The
// order changes with the term, so that no set of dead nodes is always at the front.
func (r *membership) turn(term uint64, id member.ID) (turn int) {
	own := shuffle(term, id)
	for _, m := range r.Members {
		if shuffle(term, m.ID) < own {
			turn++
		}
	}
	return turn
}

// line lists the members in order of turn.
func (r *membership) line(term uint64) []member.ID {
	ids := make([]member.ID, len(r.Members))
	for i, m := range r.Members {
		ids[i] = m.ID
	}
	slices.SortFunc(ids, func(a, b member.ID) int { return cmp.Compare(shuffle(term, a), shuffle(term, b)) })
	return ids
}

// shuffle is SplitMix64's finalizer, which is one to one: ids never tie within a term.
func shuffle(term uint64, id member.ID) uint64 {
	x := term<<32 | uint64(id)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
