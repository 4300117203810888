package node

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

const roomCheck = 2 * time.Second

// awaitRoom restarts a node that started on a full disk, once its ledger can be kept there again.
func (n *node) awaitRoom(ctx context.Context) {
	for n.ledger.InMemory() && sleep.For(ctx, roomCheck) {
		if n.ledger.MayReturnToDisk() {
			n.Log.Info("the disk has room for the ledger; starting again")
			n.halt(ErrRestart)
			return
		}
	}
}
