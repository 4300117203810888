package bench

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/bench/benchtest"
	"github.com/wick-cluster/wick/internal/measure/record"
)

func TestAShardBeginsByTheNodesClocks(t *testing.T) {
	t.Parallel()
	const behind = 2345 * time.Millisecond
	nodes := [...]time.Duration{-time.Hour, -behind, -behind}
	cluster, c := benchtest.New(t), shortRun()
	zero := time.Now() // the nodes' clocks run on from here, even if this machine's is set
	cluster.Break(func(node int, w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Date", zero.Add(time.Since(zero)+nodes[node]).UTC().Format(http.TimeFormat))
		return false
	})
	var began time.Time
	c.Shards, c.StartAt, c.OnBegin = 2, zero.Add(7*time.Second), func(at time.Time) { began = at }
	rec, err := Run(t.Context(), cluster.Client(), c)
	require.NoError(t, err)

	shard := rec.Shards[0]
	assert.InDelta(t, behind.Seconds(), began.Sub(c.StartAt).Seconds(), 0.25)
	assert.InDelta(t, began.Sub(c.StartAt).Seconds(), shard.Ahead.Seconds(), 0.001)
	for node, clock := range shard.Clocks {
		bounds, ok := clock.Offset(second)
		require.True(t, ok)
		assert.True(t, bounds.Has(record.TimeOf(nodes[node])+shard.Ahead), "%d: %v", node, bounds)
		assert.Less(t, bounds.Length().Seconds(), 0.25)
	}
}
