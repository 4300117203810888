package node

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	roomCheck = 2 * time.Second
	// leavePatience is how long a node asks for leave. A bare majority never gives it, and memory would not last for ever.
	leavePatience = time.Minute
)

// awaitRoom restarts a node that started on a full disk, once its ledger can be kept there again.
func (n *node) awaitRoom(ctx context.Context) {
	for n.ledger.InMemory() && sleep.For(ctx, roomCheck) {
		if n.ledger.MayReturnToDisk() {
			n.awaitLeave(ctx)
			if ctx.Err() == nil {
				n.Log.Info("the disk has room for the ledger; starting again")
				n.halt(ErrRestart)
			}
			return
		}
	}
}

// awaitLeave waits until the cluster can spare this node, since those that share a disk all find room at once.
func (n *node) awaitLeave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leavePatience)
	defer cancel()
	for n.roster.Stop(ctx) != nil {
		if !sleep.For(ctx, roomCheck) {
			return
		}
	}
}
