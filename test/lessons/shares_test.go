//go:build linux && manual

package lessons_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

// TestCoordinatorPausedWith2000Leases, for a deputy. The simulations do the same, but can't stop a real process.
func TestDeputyPausedWith2000Leases(t *testing.T) {
	c := rig.Up(t, rig.Options{Nodes: 7, Slots: 1000, Burn: 0.0001, BytesScale: 0.001})
	var shares []api.Share
	rig.Await(t, "two deputies have half of the titles each", func() bool {
		cluster, _ := c.Nodes[0].API.Cluster(t.Context())
		shares = cluster.Shares
		return len(shares) == 2 && shares[0].Deputy != cluster.Coordinator && shares[1].Titles > 0.4
	})
	audience := c.Watch()
	warm := []string{"warm"}
	for _, key := range c.NewTitles(warmTitles) {
		warm = append(warm, string(key.Title))
	}
	c.Wick(warm...)
	coordinator, epoch := c.Coordinator()
	awaitLeases(t, coordinator)
	t.Log(c.Wick("status"))

	old := c.Nodes[slices.IndexFunc(c.Nodes, func(n *rig.Node) bool { return n.ID == shares[1].Deputy })]
	rest, cold := c.Except(old), c.NewTitles(8)
	old.Pause()
	replies, wake := rig.BeginAll(cold, rest...), time.Now().Add(absence)
	saved := rig.Saved{}
	for i, reply := range replies {
		r := <-reply
		t.Logf("a start took %v", r.Took)
		saved[cold[i]] = r.Within(t, rig.ColdLimit).Whole(t)
	}
	time.Sleep(time.Until(wake))
	old.Resume()

	_, newEpoch := c.Coordinator()
	require.Equal(t, epoch, newEpoch)
	t.Logf("workers rejected %d grants", rejected(c.Nodes, epoch))
	saved.ServedBy(c.Nodes...)
	audience.Judge()
	requireOneHashEach(t, c)
}
