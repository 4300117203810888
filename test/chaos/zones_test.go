//go:build linux

package chaos

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// TestZoneFaults takes one whole zone after another away, and holds the cluster to all five promises. A zone may
// return on empty or old disks, and before or after repair has given it up.
func TestZoneFaults(t *testing.T) {
	eachSeed(t, func(x *trial) {
		for range *rounds {
			x.awaitSpread()
			x.keepAnOldDisk()
			x.replaceWorker()
			coordinator, _ := x.Coordinator()
			x.Note("the coordinator is %s", coordinator)
			zone := pick(x, coordinator, pick(x, x.Nodes...)).Zone
			victims := slices.DeleteFunc(slices.Clone(x.Nodes), func(n *rig.Node) bool { return n.Zone != zone })
			x.strikeAt(pick(x, outages...), victims, pick(x, 6*time.Second, 6*time.Second, 30*time.Second))
			time.Sleep(*rest)
		}
		x.checkCalm()
		x.audience.Judge()
		x.awaitSpread()
	}, inThreeZones)
}

// inThreeZones has repair wait 20 s for a zone.
func inThreeZones(x *trial, o *rig.Options) {
	x.zoned, o.Nodes, o.Flags = true, pick(x, 5, 6), []string{"--zones", "3", "--repair-grace", "1s"}
}

// awaitSpread waits until the status says that any zone may fail, and then holds it to its word.
func (x *trial) awaitSpread() {
	rig.Await(x.t, "any zone may fail", func() bool {
		cluster, err := x.Nodes[0].API.Cluster(x.t.Context())
		return err == nil && cluster.Zones.Survives
	})
	for key := range x.saved {
		holders := x.Nodes[0].Holders(key)
		require.NotEqual(x.t, holders[0].Zone, holders[1].Zone, "the zones of %s", key)
	}
}
