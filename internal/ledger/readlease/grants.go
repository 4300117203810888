package readlease

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

var (
	errNotLeader    = errors.New("this node does not lead")
	errOtherHistory = errors.New("the leader follows another history")
	errNotMember    = errors.New("only a member gets a read lease")
)

// grants is what a leader knows of the leases that may be running.
//
// It is kept in memory, and for one epoch. A lease from an earlier epoch was asked for before this leader
// was elected, so a new leader assumes that every node has just asked.
type grants struct {
	mu     sync.Mutex
	epoch  member.Epoch
	began  time.Time
	byNode map[member.ID]grant
	asked  map[member.ID]bool
}

type grant struct {
	process uint64
	askedAt time.Time // or later
	// end is when it is over, however the length rises later.
	end time.Time
}

// withDrift allows for clocks that run at different rates.
func withDrift(length time.Duration) time.Duration { return length + length/100 }

// newGrant is for a lease that was just asked for.
func newGrant(process uint64, length time.Duration) grant {
	now := time.Now()
	return grant{process: process, askedAt: now, end: now.Add(withDrift(length))}
}

func (g grant) left(longest time.Duration) time.Duration {
	return min(longest-time.Since(g.askedAt), time.Until(g.end))
}

func (g *grants) hasBegun(epoch member.Epoch) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return epoch <= g.epoch
}

// begin starts the table of an epoch, unless it has begun already.
func (g *grants) begin(epoch member.Epoch, possibleHolders []member.ID, length time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if epoch <= g.epoch {
		return
	}
	g.epoch, g.began = epoch, time.Now()
	g.byNode, g.asked = map[member.ID]grant{}, map[member.ID]bool{}
	for _, id := range possibleHolders {
		g.byNode[id] = newGrant(0, length)
	}
}

// unrenewed gives the time that is left of the lost leases whose nodes have not asked in this epoch.
func (g *grants) unrenewed(lost Lost) map[member.ID]time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	left, rest := map[member.ID]time.Duration{}, withDrift(lost.Length)-time.Since(g.began)
	for _, id := range lost.Nodes {
		if !g.asked[id] && rest > 0 {
			left[id] = rest
		}
	}
	return left
}

func (g *grants) add(to holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	next := newGrant(to.Process, to.Length)
	if earlier := g.byNode[to.Node].end; earlier.After(next.end) {
		next.end = earlier // this request may be an old one that was delayed
	}
	g.byNode[to.Node], g.asked[to.Node] = next, true
}

// remove ignores a process that the node has since replaced, since its message may have been delayed.
func (g *grants) remove(from holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byNode[from.Node].process != from.Process {
		return
	}
	delete(g.byNode, from.Node)
	if from.Lent > 0 {
		g.byNode[from.Node] = newGrant(from.Process, from.Lent)
	}
}

// running gives the time that is left of each lease.
func (g *grants) running(epoch member.Epoch, length time.Duration) (map[member.ID]time.Duration, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if epoch != g.epoch {
		return nil, errNotLeader
	}
	left := map[member.ID]time.Duration{}
	for id, granted := range g.byNode {
		if rest := granted.left(length); rest > 0 {
			left[id] = rest
		}
	}
	return left, nil
}

// leading returns the epoch in which this node leads and grants leases.
func (k *Keeper) leading(ctx context.Context) (member.Epoch, error) {
	leader, epoch := k.Consensus.Leader()
	if leader != k.Self {
		return 0, errNotLeader
	}
	if !k.grants.hasBegun(epoch) {
		// A new leader may not have applied the last changes of the members yet.
		if err := k.confirmLeading(ctx, epoch); err != nil {
			return 0, err
		}
		k.grants.begin(epoch, k.possibleHolders(), k.length().Longest())
	}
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
	epoch, err := k.leading(ctx)
	if err != nil {
		return 0, err
	}
	if !k.isMember(to.Node) {
		return 0, errNotMember
	}
	k.grants.add(to)
	if err := k.confirmLeading(ctx, epoch); err != nil {
		return 0, err
	}
	if !k.isMember(to.Node) { // it was removed meanwhile, and its lease may have been recorded as ended
		return 0, errNotMember
	}
	return k.decided(), nil
}

func (k *Keeper) takeBack(_ context.Context, from holder) error {
	k.grants.remove(from)
	return nil
}

// listLeases tells a takedown what to wait for.
func (k *Keeper) listLeases(ctx context.Context) (leaseList, error) {
	epoch, err := k.leading(ctx)
	if err != nil {
		return leaseList{}, err
	}
	if err := k.confirmLeading(ctx, epoch); err != nil {
		return leaseList{}, err
	}
	list := leaseList{Decided: k.decided()}
	list.Left, err = k.grants.running(epoch, k.longestLease())
	if err != nil {
		return leaseList{}, err
	}
	// A rise of the length must not revive a lease that is recorded as ended.
	maps.DeleteFunc(list.Left, func(id member.ID, _ time.Duration) bool {
		_, ended := k.Ledger.Setting(k.endedSetting(id))
		return ended && !k.isMember(id)
	})
	for id, left := range k.grants.unrenewed(LostIn(k.Ledger)) {
		list.Left[id] = max(list.Left[id], left)
	}
	return list, nil
}

func (k *Keeper) longestLease() time.Duration { return withDrift(k.length().Longest()) }
