//go:build linux

package prepared

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// watcher plays one track with a short buffer, and counts its stalls.
type watcher struct {
	paths   []string
	next    int
	dry     time.Time
	stalled time.Duration
	digests []string
}

const buffer = 3 * media.SegmentLength

func (w *watcher) fetch(t *testing.T, n *rig.Node) {
	time.Sleep(time.Until(w.dry.Add(-buffer)))
	w.digests = append(w.digests, n.Get(w.paths[w.next]).Whole(t))
	if late := time.Since(w.dry); late > 0 {
		if w.next > 0 {
			w.stalled += late
		}
		w.dry = time.Now()
	}
	w.next, w.dry = w.next+1, w.dry.Add(media.SegmentLength)
}

// A segment of this rung takes two of its own lengths on the one slot that a node has, so no viewer can wait for
// one after another. The buffer covers a single one, since nothing shows that copies have rotted until one is read.
var dear = media.Key{Title: "t00001", Rendition: media.R720.In(media.SlowH264)}

func TestAViewerPlaysOnWhenAllCopiesAreLost(t *testing.T) {
	const lostFrom, segments = 7, 24
	for name, loss := range map[string]struct {
		nodes  int // in a smaller cluster, the holders of a segment are a majority
		strike func(*testing.T, *rig.Cluster, *rig.Node)
	}{
		"their holders die": {15, func(_ *testing.T, _ *rig.Cluster, origin *rig.Node) {
			for index := uint32(lostFrom); ; index++ {
				if holders := origin.Holders(dear.At(index)); !slices.Contains(holders, origin) {
					rig.Kill(holders...)
					return
				}
			}
		}},
		"their holders lose them": {7, func(t *testing.T, c *rig.Cluster, origin *rig.Node) {
			for index := uint32(lostFrom); index < segments; index++ {
				key := c.Named(dear.At(index))
				for _, holder := range origin.Holders(key) {
					held, found := holder.Copy(key, origin.Record(key).SHA256)
					require.True(t, found)
					held.Flip()
				}
			}
		}},
	} {
		t.Run(name, rig.Simulated(func(t *testing.T) {
			c := up(t, rig.Options{Nodes: loss.nodes, Slots: 1, Catalog: rig.Titles(1, 4*segments)})
			c.Wick("warm", "t00001", "--prepared", "--wait")
			c.Unbundle(nil) // which also empties the nodes' caches
			// Nodes scrub their copies as they start, and 30 s after each pass of 2 to 4 s. The loss must come between
			// the third pass and the fourth, or repair would find it before the viewer.
			time.Sleep(72 * time.Second)
			origin := c.Nodes[0]
			awaitOffer(t, origin, slow, 5*time.Second)
			var recorded []string
			for index := range uint32(segments) {
				recorded = append(recorded, origin.Record(dear.At(index)).SHA256)
			}
			w := watcher{paths: open(t, origin, entrance)[dear.Rendition.String()].segments(t, origin)}
			for range 5 {
				w.fetch(t, origin)
			}

			loss.strike(t, c, origin)
			booked, withheld := 0.0, false
			for w.next < segments {
				w.fetch(t, origin)
				if cluster, err := origin.API.Cluster(t.Context()); err == nil {
					booked = max(booked, cluster.Need)
				}
				withheld = withheld || !isOffered(t, origin)
			}
			assert.Equal(t, recorded, w.digests)
			assert.Zero(t, w.stalled)
			assert.True(t, withheld, "new viewers were offered the ladder throughout")
			assert.Positive(t, booked)
			assert.Positive(t, c.Metric(`wick_encode_slot_seconds_total{class="playback"}`, alive(c)...))
			t.Logf("booked %.2f of the slots", booked)
			awaitOffer(t, origin, slow, 20*time.Minute)
		}))
	}
}

func TestTheLargestMinorityOfASmallClusterTakesNoPreparedSegment(t *testing.T) {
	if rig.Simulates(t, TestTheLargestMinorityOfASmallClusterTakesNoPreparedSegment) {
		return
	}
	const segments = 8
	c := up(t, rig.Options{Nodes: 5, Slots: 2, Catalog: rig.Titles(1, 4*segments)})
	c.Wick("warm", "t00001", "--prepared", "--wait")
	c.Unbundle(nil)
	time.Sleep(time.Minute)
	origin := c.Nodes[0]
	rig.Kill(c.Nodes[3:]...)
	for range 2 { // before and after repair
		time.Sleep(5 * time.Second)
		require.Equal(t, slow, offered(t, origin, entrance))
		for _, v := range open(t, origin, entrance) {
			for _, path := range v.segments(t, origin) {
				origin.Get(path).Whole(t)
			}
		}
		time.Sleep(2 * time.Minute)
	}
	assert.Zero(t, c.Metric(`wick_encode_slot_seconds_total{class="playback"}`, c.Nodes[:3]...))
	assert.ElementsMatch(t, c.Nodes[:3], origin.Holders(c.Named(dear)))
}

func isOffered(t *testing.T, n *rig.Node) bool {
	reply := n.Get(entrance)
	require.NoError(t, reply.Err)
	return bytes.Contains(reply.Body, []byte(dear.Rendition.String()))
}

func alive(c *rig.Cluster) []*rig.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *rig.Node) bool { return !n.Ready() })
}
