package readlease

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// leaderPatience is how long a takedown looks for a leader that can list the leases.
const leaderPatience = 30 * time.Second

// AwaitTakedown returns once no node answers without the decisions that were committed before the call.
// That takes two round trips if every node is well, and at most a lease's length otherwise.
func (k *Keeper) AwaitTakedown(ctx context.Context) error {
	for {
		lost := LostIn(k.Ledger)
		if err := k.awaitLeases(ctx); err != nil {
			return err
		}
		if !LostIn(k.Ledger).addsTo(lost) { // as a restore may have done meanwhile
			return k.checkAbsentNodes()
		}
	}
}

func (k *Keeper) awaitLeases(ctx context.Context) error {
	leases, err := k.findLeases(ctx)
	if err != nil {
		return err
	}
	var waits sync.WaitGroup
	for id, left := range leases.Left {
		waits.Go(func() { k.awaitNode(ctx, id, leases.Decided, left) })
	}
	waits.Wait()
	return ctx.Err()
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
	leader, _ := k.Consensus.Leader()
	if leader == member.None {
		return leaseList{}, errNoLeader
	}
	return k.reach(leader).listLeases(ctx)
}

// awaitNode waits until a node confirms that it has applied an index, and then for its loan to end, or else
// for the given time.
func (k *Keeper) awaitNode(ctx context.Context, id member.ID, index member.LogIndex, patience time.Duration) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		lent, confirmed := k.confirms(asking, id, index)
		if confirmed {
			sleep.For(ctx, lent)
			return
		}
		if !sleep.For(asking, checkEvery) {
			return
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
