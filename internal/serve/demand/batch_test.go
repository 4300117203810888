package demand_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

func TestALargeClustersHitsWaitForTheTickAndTheLastGoToANewCoordinatorToo(t *testing.T) {
	now := time.Unix(1000, 0)
	var told []wire.ViewerID
	table := demand.NewTable(now, func(d *wire.Demand, _ bool) bool {
		for _, r := range d.Requests {
			told = append(told, r.Viewer)
		}
		return true
	})
	hit := func(viewer wire.ViewerID, ticketAge time.Duration, ahead uint8) {
		r := request()
		r.Viewer, r.Admitted = viewer, now.Add(-ticketAge)
		table.Seen(now, r, demand.Surroundings{Ahead: ahead})
	}
	heartbeat := &wire.Answers{Epoch: 1, View: &wire.View{Large: true}}
	table.Hear(now, heartbeat)
	hit(1, time.Minute, 1)
	hit(2, time.Minute, 0)
	hit(3, 0, 0)
	require.Empty(t, told)

	now = now.Add(time.Second)
	table.Hear(now, heartbeat)
	hit(4, time.Minute, 1)
	table.Tick(now)
	require.Equal(t, []wire.ViewerID{1, 3, 4}, told, "nothing follows from the second")

	told = nil
	table.Hear(now.Add(time.Second), &wire.Answers{Epoch: 2})
	require.Equal(t, []wire.ViewerID{4}, told)
}
