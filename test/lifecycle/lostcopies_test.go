//go:build linux

package lifecycle

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

const segmentsOfALostFilm = 5

// restoredWithoutCopies has the records of warmed films, and empty disks.
func restoredWithoutCopies(t *testing.T, films int) (c *rig.Cluster, ids []string) {
	catalog := "id,duration\n"
	for i := range films {
		ids = append(ids, fmt.Sprintf("film%02d", i))
		catalog += fmt.Sprintf("%s,%d\n", ids[i], 4*segmentsOfALostFilm)
	}
	c = rig.Up(t, rig.Options{Catalog: catalog, Slots: 1})
	c.Wick(append([]string{"warm", "--wait"}, ids...)...)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Wick("ledger", "backup", backup)

	wipe(t, c.Nodes, "")
	wick(t, "recover", "--accept-loss", "--cluster", clusterFile(c))
	wick(t, "ledger", "restore", backup, "--cluster", clusterFile(c))
	wick(t, "recover", "--serve", "--cluster", clusterFile(c))
	c.Coordinator()
	return c, ids
}

func TestAfterARestoreWithoutCopiesATitleIsSavedOnlyOnceItHasThem(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestAfterARestoreWithoutCopiesATitleIsSavedOnlyOnceItHasThem) {
		return
	}
	c, ids := restoredWithoutCopies(t, 12)
	n, premiere := c.Nodes[0], ids[len(ids)-1]
	described, err := n.API.Title(t.Context(), premiere)
	require.NoError(t, err)
	require.Equal(t, api.Degraded, described.Health.State)
	require.LessOrEqual(t, described.SavedSegments, len(withCopies(n, 1, premiere)))

	require.Contains(t, c.Wick("warm", premiere, "--wait"), "Saved")
	segments := segmentsOfALostFilm * len(media.Ladder)
	require.Len(t, withCopies(n, 2, premiere), segments)
	require.Less(t, len(withCopies(n, 2, ids...)), len(ids)*segments/2, "the premiere did not go first")
	described, err = n.API.Title(t.Context(), premiere)
	require.NoError(t, err)
	require.Equal(t, api.Healthy, described.Health.State)
}

// withCopies lists the films' segments that are on at least so many disks.
func withCopies(n *rig.Node, least int, ids ...string) (keys []media.Key) {
	for _, id := range ids {
		for _, rendition := range media.Ladder {
			for index := range uint32(segmentsOfALostFilm) {
				if key := (media.Key{Title: media.TitleID(id), Rendition: rendition, Index: index}); n.GoodCopies(key) >= least {
					keys = append(keys, key)
				}
			}
		}
	}
	return keys
}

func TestASegmentThatHasLostItsCopiesIsNotCalledSavedOrWarm(t *testing.T) {
	need.FullRun(t, "it takes over five seconds of a core")
	if rig.Simulates(t, TestASegmentThatHasLostItsCopiesIsNotCalledSavedOrWarm) {
		return
	}
	c, ids := restoredWithoutCopies(t, 8)
	n := c.Nodes[0]
	keys := withCopies(n, 0, ids...)
	lost := slices.IndexFunc(keys, func(key media.Key) bool { return key.Rendition == media.R360 && n.GoodCopies(key) == 0 })
	require.NotEqual(t, -1, lost, "repair has made them all")
	key := keys[lost]
	record := n.Record(key)
	reply := n.Segment(key)
	reply.Whole(t)
	known.Bug(t, "no copy", func(t require.TestingT) {
		assert.False(t, record.Saved, "it had no copy")
		assert.Equal(t, "cold", reply.Header.Get("X-Wick-Start"), "it had no copy")
	})
}

func TestASegmentWhoseHoldersAreDeadIsNotAmongItsTitlesSavedOnes(t *testing.T) {
	if rig.Simulates(t, TestASegmentWhoseHoldersAreDeadIsNotAmongItsTitlesSavedOnes) {
		return
	}
	c := rig.Up(t, rig.Options{Nodes: 5, Catalog: "id,duration\nfilm,8\n", BytesScale: rig.PackScale})
	c.Wick("warm", "film", "--wait")
	dead := c.Nodes[0].Holders(media.Key{Title: "film"})
	rig.Kill(dead...)
	n, _ := c.Coordinator(c.Except(dead...)...)
	rig.Await(t, "the holders are seen to be down", func() bool { return n.Status().NodesUp == 3 })
	described, err := n.API.Title(t.Context(), "film")
	require.NoError(t, err)
	known.Bug(t, "is not less than", func(t require.TestingT) { require.Less(t, described.SavedSegments, 2*len(media.Ladder)) })
}
