package readlease

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

var (
	errNotLeader    = errors.New("this node does not lead")
	errOtherHistory = errors.New("the leader follows another history")
	errNotMember    = errors.New("only a member gets a read lease")
	errUpgrading    = errors.New("the leader has not seen the cluster's version rise yet")
)

// grants is what a leader knows of the leases that may be running.
//
// It is kept in memory, and for one epoch. A lease from an earlier epoch was asked for before this leader
// was elected, so a new leader assumes that every node has just asked.
type grants struct {
	mu      sync.Mutex
	epoch   member.Epoch
	byNode  map[member.ID]grant
	members []member.Member
	// memberAt is the last time at which each node may have been a member. One that was removed keeps its lease.
	memberAt map[member.ID]time.Time
}

type grant struct {
	process uint64
	askedAt time.Time // or later
}

func (g *grants) noteMembers(members []member.Member) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.memberAt == nil {
		g.memberAt = map[member.ID]time.Time{}
	}
	now := time.Now()
	for _, list := range [][]member.Member{g.members, members} {
		for _, m := range list {
			g.memberAt[m.ID] = now
		}
	}
	g.members = members
}

// enter reports whether an epoch is the table's, and begins a new table for a later one. The caller holds the lock.
func (g *grants) enter(epoch member.Epoch) bool {
	if epoch > g.epoch {
		g.epoch = epoch
		g.byNode = map[member.ID]grant{}
		for id, at := range g.memberAt {
			g.byNode[id] = grant{askedAt: at}
		}
	}
	return epoch == g.epoch
}

func (g *grants) add(epoch member.Epoch, to holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.enter(epoch) {
		g.byNode[to.Node] = grant{process: to.Process, askedAt: time.Now()}
	}
}

// remove ignores a process that the node has since replaced, since its message may have been delayed.
func (g *grants) remove(from holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byNode[from.Node].process == from.Process {
		delete(g.byNode, from.Node)
	}
}

// running gives the time that is left of each lease.
func (g *grants) running(epoch member.Epoch, length time.Duration) (map[member.ID]time.Duration, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.enter(epoch) {
		return nil, errNotLeader
	}
	left := map[member.ID]time.Duration{}
	for id, granted := range g.byNode {
		age := time.Since(granted.askedAt)
		if age < length {
			left[id] = length - age
		}
	}
	return left, nil
}

// leading returns the epoch in which this node leads and grants leases.
func (k *Keeper) leading() (member.Epoch, error) {
	leader, epoch := k.Consensus.Leader()
	if leader != k.Self {
		return 0, errNotLeader
	}
	if k.upgrading() {
		return 0, errUpgrading
	}
	k.grants.noteMembers(k.Consensus.Members())
	return epoch, nil
}

// confirmLeading returns once a majority has confirmed the epoch, and the ledger has all that was committed.
func (k *Keeper) confirmLeading(ctx context.Context, epoch member.Epoch) error {
	if err := k.Consensus.Barrier(ctx); err != nil {
		return err
	}
	leader, current := k.Consensus.Leader()
	if leader != k.Self || current != epoch {
		return errNotLeader
	}
	return nil
}

// grant gives a lease. The table has it before the barrier begins. So a takedown either finds the
// lease in the table, or was committed before the barrier and is covered by the index that is returned.
func (k *Keeper) grant(ctx context.Context, to holder) (member.LogIndex, error) {
	if to.History != k.Consensus.History() {
		return 0, errOtherHistory
	}
	epoch, err := k.leading()
	if err != nil {
		return 0, err
	}
	if !k.isMember(to.Node) {
		return 0, errNotMember
	}
	k.grants.add(epoch, to)
	if err := k.confirmLeading(ctx, epoch); err != nil {
		return 0, err
	}
	return k.decided(), nil
}

func (k *Keeper) takeBack(_ context.Context, from holder) error {
	k.grants.remove(from)
	return nil
}

// listLeases tells a takedown what to wait for.
func (k *Keeper) listLeases(ctx context.Context) (leaseList, error) {
	epoch, err := k.leading()
	if err != nil {
		return leaseList{}, err
	}
	if err := k.confirmLeading(ctx, epoch); err != nil {
		return leaseList{}, err
	}
	list := leaseList{Decided: k.decided()}
	list.Left, err = k.grants.running(epoch, k.longestLease())
	return list, err
}

// longestLease allows for clocks that run at different rates.
func (k *Keeper) longestLease() time.Duration {
	longest := k.length().Longest()
	return longest + longest/100
}

func (k *Keeper) isMember(id member.ID) bool {
	for _, m := range k.Consensus.Members() {
		if m.ID == id {
			return true
		}
	}
	return false
}
