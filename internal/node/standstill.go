package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A standstill is counted in looks and not in time, so that a pause of the process adds nothing to it.
const (
	standstillLook  = 500 * time.Millisecond
	standstillLooks = 20
)

// standstill detects a ledger that has stopped applying entries while the cluster goes on, as opposed to one that
// is idle, slow or partitioned. A node repairs its segments by its own ledger. If that has stopped, the others must
// treat the node's copies as lost, or nobody would repair them.
type standstill struct {
	applied member.LogIndex
	looks   atomic.Int64
}

// look takes how far the ledger has come, and whether a coordinator with a majority hears the node.
func (s *standstill) look(applied member.LogIndex, lag time.Duration, heard bool) {
	switch {
	case applied != s.applied || lag <= maxLag:
		s.applied = applied
		s.looks.Store(0)
	case heard:
		s.looks.Add(1)
	}
}

func (s *standstill) holds() bool { return s.looks.Load() >= standstillLooks }

func (n *node) watchForStandstill(ctx context.Context) {
	for sleep.For(ctx, standstillLook) {
		was := n.standstill.holds()
		n.standstill.look(n.ledger.Applied(), n.consensus.Lag(), n.demand.Up(n.Self))
		if !was && n.standstill.holds() {
			n.Log.Error("the ledger stands still, so this node takes no work, and its copies will be replaced")
		}
	}
}
