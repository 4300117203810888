package readlease

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// leaderPatience is how long a takedown looks for a leader that can list the leases.
	leaderPatience = 30 * time.Second
	// oldReleasePatience is how long a takedown waits for a node that holds no leases.
	oldReleasePatience = 3 * time.Second
)

// AwaitTakedown returns once no node answers without the decisions that were committed before the call.
// That takes two round trips if every node is well, and at most a lease's length otherwise.
//
// During an upgrade it can't promise that of nodes that still run release 0.4. It returns those of them
// that have not confirmed.
func (k *Keeper) AwaitTakedown(ctx context.Context) (unconfirmed []member.ID, err error) {
	for {
		lost := LostIn(k.Ledger)
		unconfirmed, err = k.awaitLeases(ctx)
		if err != nil || !LostIn(k.Ledger).addsTo(lost) { // as a restore may have done meanwhile
			return unconfirmed, err
		}
	}
}

func (k *Keeper) awaitLeases(ctx context.Context) (unconfirmed []member.ID, err error) {
	leases, err := k.findLeases(ctx)
	if err != nil {
		return nil, err
	}
	var (
		waits sync.WaitGroup
		mu    sync.Mutex
	)
	for id, left := range leases.Left {
		runsOldRelease := slices.Contains(leases.oldRelease, id)
		waits.Go(func() {
			if !k.awaitNode(ctx, id, leases.Decided, left) && runsOldRelease {
				mu.Lock()
				defer mu.Unlock()
				unconfirmed = append(unconfirmed, id)
			}
		})
	}
	waits.Wait()
	slices.Sort(unconfirmed)
	return unconfirmed, ctx.Err()
}

func (k *Keeper) findLeases(ctx context.Context) (leaseList, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	for {
		leases, err := k.askForLeases(ctx)
		if err == nil {
			return leases, nil
		}
		if !sleep.For(ctx, retryAfter) {
			return leaseList{}, fmt.Errorf("find out which nodes hold a read lease: %w", err)
		}
	}
}

func (k *Keeper) askForLeases(ctx context.Context) (leaseList, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if k.upgrading() {
		return k.assumeLeases(ctx)
	}
	leader, _ := k.Consensus.Leader()
	if leader == member.None {
		return leaseList{}, errNoLeader
	}
	return k.reach(leader).listLeases(ctx)
}

// assumeLeases stands in for the leader's list during an upgrade: any upgraded member may just have renewed.
func (k *Keeper) assumeLeases(ctx context.Context) (leaseList, error) {
	if err := k.Consensus.Barrier(ctx); err != nil {
		return leaseList{}, err
	}
	list := leaseList{Decided: k.decided(), Left: map[member.ID]time.Duration{}}
	for _, id := range k.possibleHolders() {
		if k.holdsLeases(id) {
			list.Left[id] = k.longestLease()
		} else if k.isMember(id) {
			list.Left[id] = oldReleasePatience
			list.oldRelease = append(list.oldRelease, id)
		}
	}
	return list, nil
}

// awaitNode reports whether a node confirms that it has applied an index, within the given time. If so, it also
// waits out the node's loan.
func (k *Keeper) awaitNode(ctx context.Context, id member.ID, index member.LogIndex, patience time.Duration) bool {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		lent, confirmed := k.confirms(asking, id, index)
		if confirmed {
			sleep.For(ctx, lent)
			return true
		}
		if !sleep.For(asking, checkEvery) {
			return false
		}
	}
}

func (k *Keeper) confirms(ctx context.Context, id member.ID, index member.LogIndex) (lent time.Duration, confirmed bool) {
	if id == givenUp {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	state, err := k.reach(id).progress(ctx, index)
	return state.Lent, err == nil && state.History == k.Consensus.History() && state.Applied >= index
}

// progress answers once this node has applied an index, or ctx has ended.
func (k *Keeper) progress(ctx context.Context, awaited member.LogIndex) (progress, error) {
	k.awaitApplied(ctx, awaited)
	return progress{History: k.Consensus.History(), Applied: k.Ledger.Applied(), Decided: k.decided(), Lent: k.loan.left(), Outgrown: k.isOutgrown()}, nil
}
