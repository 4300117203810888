package attention

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/seeded"
)

func TestAClusterIsSaidToSurviveExactlyIfEveryZoneCanBeSpared(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		rarely := func(what string) bool { return rapid.IntRange(0, 15).Draw(t, what) == 7 }
		var c api.Cluster
		for i := range rapid.IntRange(2, 12).Draw(t, "nodes") {
			n := api.Node{Member: api.Member{ID: fmt.Sprint(i), Host: fmt.Sprint(i)}, Up: !rarely("down"), Joining: i > 0 && rarely("joining")}
			if i == 0 || !rarely("no zone") {
				n.Zone = fmt.Sprint((i + rapid.IntRange(0, 1).Draw(t, "zone")) % 4)
			}
			c.Nodes = append(c.Nodes, n)
		}
		inOneZone, counted := uint64(0), !rarely("uncounted")
		if rarely("in one zone") {
			inOneZone = 1
		}
		if rarely("short") {
			c.UnderReplicated = 1
		}

		want := counted && inOneZone == 0 && c.UnderReplicated == 0
		for _, lost := range c.Nodes {
			left := slices.DeleteFunc(voters(c), func(n api.Node) bool { return n.Zone == lost.Zone || !n.Up })
			want = want && lost.Zone != "" && len(left) > len(voters(c))/2
		}
		zones := JudgeZones(c, inOneZone, counted)
		require.Equal(t, want, zones.Survives, zones.Risk)
		require.True(t, want || !counted || zones.Risk != "", "it says why not")
	})
	require.Nil(t, JudgeZones(api.Cluster{Nodes: make([]api.Node, 3)}, 0, true))
}
