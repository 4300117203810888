package readlease

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
)

// A recovery may have lost every record of how long the lease was, and a node that took no part may still hold
// one. Only a wait of MaxLength would then be safe. So a takedown acts, and fails at once with the names of those
// nodes. That lasts until each has asked for a new lease, the operator says that it is off, or MaxLength has passed.

// MayServeError says that a takedown holds on every node but some that were absent from a recovery.
type MayServeError struct{ Nodes []string }

func (e MayServeError) Error() string {
	ids := strings.Join(e.Nodes, ",")
	return fmt.Sprintf(`%s took no part in the recovery, and may serve under a read lease of up to %.0f hours: `+
		`make sure that it is switched off, and run "wick recover --cluster FILE --off %s"`, ids, MaxLength.Hours(), ids)
}

func (k *Keeper) checkAbsentNodes() error {
	if nodes := k.Ledger.Doubts().MayServe(); nodes != nil {
		return MayServeError{nodes}
	}
	return nil
}

// endUnknownLeases strikes off the absent nodes that can hold no lease from before the recovery any more.
func (k *Keeper) endUnknownLeases(ctx context.Context) error {
	if k.checkAbsentNodes() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := k.leading(ctx); err != nil {
		return err
	}
	cmd, changes := k.Ledger.ChangeDoubts(func(d *ledger.Doubts) { d.SettleLeases(k.grants.hasOutlived) })
	if !changes {
		return nil
	}
	_, err := k.Commit(ctx, cmd)
	return err
}

// hasOutlived reports whether any lease that a node had before this epoch is over.
func (g *grants) hasOutlived(node ledger.AbsentNode) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.asked[node.ID] || time.Since(g.began) > withDrift(MaxLength)
}
