package node

import (
	"context"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/webhook"
)

func (n *node) sendWebhooks(ctx context.Context) {
	webhook.Config{
		Ledger: n.ledger, Leading: n.servingEpoch, Barrier: n.consensus.Barrier, Commit: n.commit.Commit,
		AwaitTakedown: n.readLease.AwaitTakedown, Notes: n.store, Transport: webhook.NewTransport(), Log: n.Log,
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
