package raft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// errNotYet has a command tried again in a moment.
var errNotYet = errors.New("the leader can't decide yet")

func (n *Node) membership() *membership { return n.members.Load() }

// Members lists the cluster in order of id, or the seeds until the node has learned better. The
// slice is shared and must not be modified.
func (n *Node) Members() []member.Member {
	if r := n.membership(); r.known() {
		return r.Members
	}
	return n.seeds
}

// Membership is the newest list of members that the node knows to be committed, with or without a
// leader. Of two lists in one History, the one with the higher version is the newer. A node that knows
// no cluster gives version zero and no members. The slice is shared and must not be modified.
func (n *Node) Membership() (version uint64, members []member.Member) {
	r := n.newest()
	return r.version(), r.Members
}

// Joining lists the members that were added and don't vote yet, because they have not caught up.
func (n *Node) Joining() []member.ID { return slices.Clone(n.membership().Joining) }

// TellMembers sends the membership to a node that was removed, which then stops.
func (n *Node) TellMembers(removed member.ID) {
	if r := n.membership(); r.known() {
		leader, _ := n.Leader()
		n.send(removed, &message{Kind: kindKnown, Node: leader, Membership: r, Reject: true})
	}
}

// adopt takes on a committed membership if it is newer than the node's.
func (n *Node) adopt(r *membership) bool {
	old := n.membership()
	if r == nil || r.version() <= old.version() {
		return false
	}
	n.members.Store(r)
	n.net.SetMembers(r.Members)
	if r.version() >= n.newest().version() {
		n.beyond.Store(nil)
	}
	if old.has(n.self) && !r.has(n.self) {
		n.stop(ErrRemoved)
	}
	return true
}

// AddMember adds a node, which may be started on an empty folder before or after. It gets its vote
// once it has caught up. For a node that is a member already, it updates the host and addresses.
func (n *Node) AddMember(ctx context.Context, m member.Member) error {
	if m.ID == member.None || m.PeerAddr == "" {
		return errors.New("a member needs an id and a peer address")
	}
	return n.changeMembers(ctx, func(l *leader, done func(any, error)) error {
		r := l.membership()
		for _, other := range r.Members {
			if other.ID != m.ID && other.PeerAddr == m.PeerAddr {
				return fmt.Errorf("%s has the peer address %s already", other.ID, m.PeerAddr)
			}
		}
		members, joining := slices.Clone(r.Members), slices.Clone(r.Joining)
		if i, ok := r.find(m.ID); ok {
			members[i] = m
		} else {
			members, joining = append(members, m), append(joining, m.ID)
		}
		return l.proposeMembership(members, joining, done)
	})
}

// SetZones puts hosts in zones, in one entry. It changes no vote.
func (n *Node) SetZones(ctx context.Context, zoneOfHost map[string]string) error {
	return n.changeMembers(ctx, func(l *leader, done func(any, error)) error {
		r := l.membership()
		return l.proposeMembership(member.InZones(r.Members, zoneOfHost), r.Joining, done)
	})
}

// RemoveMember removes a node, unless that would leave no majority of the rest that can commit. Asked
// to remove itself, the leader resigns and returns ErrNotLeader: ask its successor.
func (n *Node) RemoveMember(ctx context.Context, id member.ID) error {
	var t trial
	return n.changeMembers(ctx, func(l *leader, done func(any, error)) error {
		r := l.membership()
		if !r.has(id) {
			go done(nil, nil)
			return nil
		}
		members := slices.DeleteFunc(slices.Clone(r.Members), func(m member.Member) bool { return m.ID == id })
		rest := membership{Members: members, Joining: without(r.Joining, id)}
		if err := l.try(&t, &rest, nil); err != nil {
			return fmt.Errorf("without %s, %w", id, err)
		}
		if id == l.self {
			l.resign("it is being removed")
			return ErrNotLeader
		}
		return l.proposeMembership(rest.Members, rest.Joining, done)
	})
}

func (n *Node) changeMembers(ctx context.Context, change func(*leader, func(any, error)) error) error {
	if err := n.commandInTurn(ctx, change); err != nil {
		return err
	}
	// Its caller may now destroy a node that this one, restarted without the change, would need.
	return n.storeState(ctx)
}

// commandInTurn repeats a command until the leader can decide it.
func (n *Node) commandInTurn(ctx context.Context, f func(*leader, func(any, error)) error) error {
	for {
		if err := n.command(ctx, f); !errors.Is(err, errNotYet) {
			return err
		}
		if !sleep.For(ctx, turnGap) {
			return ctx.Err()
		}
	}
}

// proposeMembership allows one change at a time, and none until the term's first entry has settled
// those of earlier leaders.
func (l *leader) proposeMembership(members []member.Member, joining []member.ID, done func(any, error)) error {
	if l.state.Commit < l.settledAt {
		return errNotYet
	}
	next, err := newMembership(l.tail.last().Index+1, members, joining)
	if err != nil {
		return err
	}
	next.Term, next.History, next.Highest = l.state.Term, l.History(), l.membership().highest()
	for _, id := range l.givenUp() {
		next.Highest = max(next.Highest, id)
	}
	if err := l.propose(append([]byte{entryMembership}, next.encode()...), done); err != nil {
		return err
	}
	l.settledAt = next.Index
	return nil
}

// givenUp lists the unknown peers that a recovery went on without, until a membership says so.
func (l *leader) givenUp() []member.ID {
	if h := l.History(); !h.Recovered() || l.membership().History == h {
		return nil
	}
	return l.unknownPeers()
}

// promote gives a vote to one joining member that has caught up.
func (l *leader) promote() {
	r := l.membership()
	if len(l.givenUp()) > 0 {
		_ = l.proposeMembership(r.Members, r.Joining, nil) // tried again at the next check
	}
	for _, id := range r.Joining {
		if f := l.followers[id]; f.answers(l.now) && f.match >= r.Index && l.tail.bytes(f.match, l.state.Commit) < window {
			_ = l.proposeMembership(r.Members, without(r.Joining, id), nil) // tried again at the next check
			return
		}
	}
}

func without(ids []member.ID, id member.ID) []member.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(other member.ID) bool { return other == id })
}
