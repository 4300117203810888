package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/known"
)

type threeMembers struct{ Consensus }

func (threeMembers) Members() []member.Member { return []member.Member{{ID: 1}, {ID: 2}, {ID: 3}} }

func TestANewCoordinatorCallsNoNodeDownBeforeItCanHaveReported(t *testing.T) {
	elected := time.Unix(1000, 0)
	fresh := &term{
		Coordinator: &Coordinator{Config: Config{Self: 1, Consensus: threeMembers{}}},
		queue:       queue.New(elected, queue.Config{Self: 1, Epoch: 2, Policy: queue.DefaultPolicy()}),
	}
	fresh.queue.SetMembers(fresh.Consensus.Members())
	require.False(t, fresh.queue.Informed(elected))
	nodes := fresh.overview(elected).Nodes
	known.Bug(t, func(t require.TestingT) { require.NotContains(t, nodes, wire.NodeState{ID: 2, Up: false}) })
}
