package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node answers only from a present that it can vouch for. It can't while it replays its log, just
// after it was frozen, in a history that the cluster has left, or in one that lacks its backup.

const (
	// frozenAfter is how long a process must have stood still for its ledger to be in doubt.
	frozenAfter = time.Second
	// thawPatience is how long such a node asks for news, if it knows of no leader who has more.
	thawPatience = 700 * time.Millisecond
	presentPoll  = 5 * time.Millisecond
)

type present struct {
	awakeAt   atomic.Int64 // since the node started
	unsettled func() *ledger.Unsettled
}

func (n *node) followPresent() {
	n.unsettled = sync.OnceValue(func() *ledger.Unsettled { return ledger.ReadUnsettled(n.consensus.Unsettled()) })
	n.awakeAt.Store(int64(time.Since(n.started)))
	n.spawn(n.watchForFreezes)
}

func (n *node) wasFrozen() bool {
	return time.Since(n.started)-time.Duration(n.awakeAt.Load()) > frozenAfter
}

func (n *node) watchForFreezes(ctx context.Context) {
	for sleep.For(ctx, frozenAfter/4) {
		for behind := n.wasFrozen(); behind && ctx.Err() == nil; {
			attempt, cancel := context.WithTimeout(ctx, thawPatience)
			behind = n.consensus.Barrier(attempt) != nil && n.consensus.Trails(maxLag)
			cancel()
		}
		n.awakeAt.Store(int64(time.Since(n.started)))
	}
}

// awaitStanding waits, until a time at most, for the node to stop being behind.
func (n *node) awaitStanding(ctx context.Context, until time.Time) raft.Standing {
	for {
		if standing := n.consensus.Standing(); standing != raft.Behind && !n.wasFrozen() {
			return standing
		}
		if time.Now().After(until) || !sleep.For(ctx, presentPoll) {
			return raft.Behind
		}
	}
}

// vouchForMedia is an origin.Present.
func (n *node) vouchForMedia(ctx context.Context, until time.Time) (*ledger.Unsettled, error) {
	switch standing := n.awaitStanding(ctx, until); {
	case n.consensus.Superseded():
		return nil, origin.ErrSuperseded
	case standing < raft.Alone:
		return nil, origin.ErrCatchingUp
	case n.awaitsRestore():
		return nil, origin.ErrAwaitsRestore
	case standing == raft.Alone:
		return n.unsettled(), nil
	}
	return nil, nil
}

// vouchForTokens lets a node that has lost its folder answer too, since an operator needs its status.
func (n *node) vouchForTokens(ctx context.Context, until time.Time) bool {
	return n.awaitStanding(ctx, until) != raft.Behind
}

func (n *node) awaitsRestore() bool { return n.ledger.AwaitsRestore(n.consensus.History()) }
