package readlease

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// renewEvery is the usual time between two renewals. A short lease is renewed five times in its length.
	renewEvery = 2 * time.Second
	// slowestRenewal is how long a node that holds a lease waits for the next. A bare majority answers at the pace of
	// its slowest node, and a renewal that kept giving up would let every lease run out under a leader in office.
	slowestRenewal = 10 * time.Second
	// releaseTimeout is how long a node that stops tries to tell the leader.
	releaseTimeout = 250 * time.Millisecond
	// checkEvery is how soon a node notices a new leader, or that it has woken from a pause.
	checkEvery = 100 * time.Millisecond
)

var errNoLeader = errors.New("no leader is known")

// lease is the last renewal that passed.
type lease struct {
	askedAt time.Time
	leader  member.ID
	epoch   member.Epoch
	length  atomic.Int64 // the shortest that the ledger has had since askedAt
}

// beginRenewal gives the next lease, which shrinks with the length from now on.
func (k *Keeper) beginRenewal() *lease {
	k.lengthMu.Lock()
	defer k.lengthMu.Unlock()
	k.renewal = &lease{askedAt: time.Now()}
	k.renewal.length.Store(int64(k.length().Current))
	return k.renewal
}

func (k *Keeper) adoptLength(length Length) {
	k.lengthMu.Lock()
	defer k.lengthMu.Unlock()
	k.cachedLength.Store(&length)
	for _, l := range []*lease{k.renewal, k.lease.Load()} {
		if l != nil {
			l.length.Store(min(l.length.Load(), int64(length.Current)))
		}
	}
}

func (k *Keeper) isOutgrown() bool {
	held := k.lease.Load()
	return held != nil && time.Duration(held.length.Load()) < k.length().Current
}

// AwaitLongerLeases returns once every member has renewed its lease since the length rose, or has had the time to.
func (k *Keeper) AwaitLongerLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	leases, _ := k.askForLeases(ctx) // without a leader, none can renew
	var waits sync.WaitGroup
	for id := range leases.Left {
		waits.Go(func() {
			for k.isMember(id) {
				state, err := k.reach(id).progress(ctx, leases.Decided)
				if err != nil || !state.Outgrown || !sleep.For(ctx, retryAfter) {
					return
				}
			}
		})
	}
	waits.Wait()
}

// age goes by both clocks. The monotonic one stops while a machine is suspended, and the other can be set back.
func (l *lease) age() time.Duration {
	now := time.Now()
	return max(now.Sub(l.askedAt), now.Round(0).Sub(l.askedAt))
}

// Left is how much longer the node may answer unless it renews its lease. It is zero without a lease.
func (k *Keeper) Left() time.Duration {
	held := k.lease.Load()
	if held == nil {
		return 0
	}
	return max(0, time.Duration(held.length.Load())-held.age())
}

// Await reports whether the node holds a lease, by the given time at the latest.
func (k *Keeper) Await(ctx context.Context, until time.Time) bool {
	return k.isLeased.Await(ctx, until)
}

// Run renews the lease until ctx ends, and then gives it up.
func (k *Keeper) Run(ctx context.Context) {
	defer k.release()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { k.keepEndingLeases(ctx) })
	for ctx.Err() == nil {
		if k.renewalIsDue() && k.renew(ctx) != nil {
			sleep.For(ctx, retryAfter)
		} else {
			sleep.UntilTick(ctx, checkEvery)
		}
	}
}

func (k *Keeper) renewalIsDue() bool {
	held := k.lease.Load()
	if held == nil || k.isOutgrown() {
		return true
	}
	_, epoch := k.Consensus.Leader()
	period := min(renewEvery, k.length().Current/5)
	// Each renewal needs a round of messages to a majority. Nodes that renew at the same time by the clock share one.
	clockHasTicked := !time.Now().Truncate(period).Equal(held.askedAt.Truncate(period))
	return epoch != held.epoch || held.age() >= period || clockHasTicked
}

func (k *Keeper) renew(ctx context.Context) error {
	next := k.beginRenewal()
	next.leader, next.epoch = k.Consensus.Leader()
	if next.leader == member.None {
		return errNoLeader
	}
	decided, err := k.askForLease(ctx, next)
	if err != nil {
		return err
	}
	// This wait has no deadline. A node whose ledger is stuck asks no more, so takedowns stop waiting for it.
	if !k.awaitApplied(ctx, decided) {
		return ctx.Err()
	}
	if k.Ledger.TooOld() { // the node may answer nothing from it
		return ledger.ErrUpgrading
	}
	k.lease.Store(next)
	return nil
}

// askForLease returns the index that the node must apply before the lease counts.
func (k *Keeper) askForLease(ctx context.Context, next *lease) (member.LogIndex, error) {
	patience := callTimeout
	if k.Left() > 0 {
		patience = min(max(callTimeout, k.length().Current/3), slowestRenewal)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	go func() { // a leader that has been replaced may never answer
		for live := sleep.For(ctx, callTimeout); live; live = sleep.For(ctx, checkEvery) {
			if leader, epoch := k.Consensus.Leader(); leader != next.leader || epoch != next.epoch {
				cancel()
			}
		}
	}()
	asker := k.asHolder()
	asker.Length = time.Duration(next.length.Load())
	return k.reach(next.leader).grant(ctx, asker)
}

// release spares later takedowns the wait for a node that has stopped.
func (k *Keeper) release() {
	held := k.lease.Swap(nil)
	if held == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	leaver := k.asHolder()
	leaver.Lent = k.loan.left()
	_ = k.reach(held.leader).takeBack(ctx, leaver) // otherwise the lease runs out
}

func (k *Keeper) asHolder() holder {
	return holder{Node: k.Self, Process: k.process, History: k.Consensus.History()}
}
