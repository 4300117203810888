package node

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/webhook"
	"github.com/wick-cluster/wick/internal/sleep"
)

func (n *node) sendWebhooks(ctx context.Context) {
	webhook.Config{
		Ledger: n.ledger, Leading: n.servingEpoch, Barrier: n.consensus.Barrier, Commit: n.commit.Commit,
		AwaitTakedown: n.awaitTakedownEverywhere, Notes: n.store, Transport: webhook.NewTransport(), Log: n.Log,
	}.Run(ctx)
}

// servingEpoch is the epoch in which this node leads, or zero if it does not, or if its ledger may lack takedowns.
func (n *node) servingEpoch() member.Epoch {
	leader, epoch := n.consensus.Leader()
	if leader != n.Self || n.awaitsRestore() || n.lacksTakedowns() {
		return 0
	}
	return epoch
}

// awaitTakedownEverywhere goes on waiting for the nodes that a recovery missed, where an operator's command fails.
// A failure would hold up the hook's other events too.
func (n *node) awaitTakedownEverywhere(ctx context.Context) error {
	for n.ledger.Doubts().MayServe() != nil {
		if !sleep.For(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return n.readLease.AwaitTakedown(ctx)
}
