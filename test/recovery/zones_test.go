//go:build linux

package recovery

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/test/rig"
)

// The oracle takes the zones for a title that is opened and withdrawn, with a layout for each.
const zonesTitle = "zones"

var layouts = [2][]string{{"h1@east", "h2@west", "h3@north"}, {"h1@west", "h2@west", "h3@east"}}

func (s *story) maybeSetZones() {
	if s.zoneRandom.IntN(4) > 0 {
		return
	}
	kind, layout := mergetest.Open, layouts[0]
	if s.zoneRandom.IntN(2) == 0 {
		kind, layout = mergetest.Withdraw, layouts[1]
	}
	s.operator(append([]string{"zone", "set"}, layout...)...)
	s.knows = s.knows.Decide(kind, zonesTitle, 0)
}

// checkZones requires the latest zones that a ledger, a disk or a restored backup has kept.
func (s *story) checkZones(n *rig.Node) {
	s.t.Helper()
	var allowed [][]string
	if s.knows.Stands(mergetest.Open, zonesTitle) {
		allowed = append(allowed, layouts[0])
	}
	if s.knows.Stands(mergetest.Withdraw, zonesTitle) {
		allowed = append(allowed, layouts[1])
	}
	if allowed == nil {
		return
	}
	rig.Await(s.t, fmt.Sprint(n.ID, " has the zones of one of ", allowed), func() bool {
		cluster, err := n.API.Cluster(s.t.Context())
		require.NoError(s.t, err)
		var actual []string
		for _, node := range cluster.Nodes {
			actual = append(actual, node.Host+"@"+node.Zone)
		}
		return slices.ContainsFunc(allowed, func(layout []string) bool { return slices.Equal(layout, actual) })
	})
}
