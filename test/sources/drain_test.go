//go:build linux

package sources_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestADrainEndsThoughASegmentHasLostItsCopiesAndItsSource(t *testing.T) {
	rig.Parallel(t)
	source := put(t, t.TempDir()+"/film.mp4", film(t))
	c := rig.Up(t, rig.Options{Slots: 4})
	c.Wick("catalog", "import", catalogue(c, map[string]string{"film": source}))
	key := segment("film", late)
	play(t, c.Nodes[0], key).Whole(t)
	holder := c.Nodes[0].Holders(key)[0]
	c.Reboot(func() {
		require.NoError(t, os.Remove(source))
		for _, n := range c.Nodes {
			for _, lost := range n.Copies() {
				lost.Delete()
			}
		}
	})

	rig.Await(t, "the drain begins", func() bool { return holder.API.Drain(t.Context(), holder.ID) == nil })
	isDrained := func(n api.Node) bool { return n.ID == holder.ID && n.Draining && n.Copies == 0 }
	drained := func() bool {
		cluster, err := holder.API.Cluster(t.Context())
		return err == nil && cluster.Partial == "" && slices.ContainsFunc(cluster.Nodes, isDrained)
	}
	require.Eventually(t, drained, 15*time.Second, 200*time.Millisecond)
}
