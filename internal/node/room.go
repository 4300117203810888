package node

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	roomCheck = 2 * time.Second
	// permissionPatience is how long a node asks for permission to stop. A bare majority never gives it, and the ledger
	// can't stay in memory for ever.
	permissionPatience = time.Minute
)

// diskLooksFull is diskFull without a write, so it never hangs. It does not count the room that is kept for root.
func (n *node) diskLooksFull() bool { return n.ledger.InMemory() || !ledger.ReportsRoom(n.Dir) }

// diskFull reports whether a stop could leave less of the ledger on disk than the node has now.
func (n *node) diskFull() bool { return n.ledger.InMemory() || !ledger.HasRoom(n.Dir) }

// roomToGrow sets no bound while a recovery waits for its restore. Nothing can be deleted until then, so a refusal
// would leave no way out.
func (n *node) roomToGrow() (bytes uint64, fullest member.ID) {
	if n.awaitsRestore() {
		return 0, member.None
	}
	growth := n.demand.Room().Growth
	return growth.Bytes, growth.Node
}

// awaitRoom restarts a node that started on a full disk, once its ledger can be kept there again.
func (n *node) awaitRoom(ctx context.Context) {
	for n.ledger.InMemory() && sleep.For(ctx, roomCheck) {
		if !n.ledger.MayReturnToDisk() {
			continue
		}
		err := n.ledger.WriteBack(n.Log)
		if err != nil {
			n.Log.Error("could not store the ledger that is in memory", "error", err)
		}
		if errors.Is(err, syscall.ENOSPC) {
			continue
		}
		n.awaitPermissionToStop(ctx)
		if ctx.Err() == nil {
			n.Log.Info("the disk has room for the ledger; starting again")
			n.halt(ErrRestart)
		}
		return
	}
}

// awaitPermissionToStop waits until the cluster can spare this node, since those that share a disk all find room at once.
// One that only observes has no vote, so the cluster may need its restart in order to commit at all.
func (n *node) awaitPermissionToStop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, permissionPatience)
	defer cancel()
	for !n.consensus.Observing() && n.roster.Stop(ctx) != nil {
		if !sleep.For(ctx, roomCheck) {
			return
		}
	}
}
