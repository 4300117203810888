//go:build linux

package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// TestPreparedLaddersUnderFaults has the most popular titles turn to prepared ladders under the audience. Single
// faults, storms and a recovery follow, as in TestFaults and TestStorms.
func TestPreparedLaddersUnderFaults(t *testing.T) {
	eachSeed(t, func(x *trial) {
		x.prepare("t00001", "t00002")
		for range *rounds / 2 {
			x.keepAnOldDisk()
			x.strike(pick(x, faults...))
			time.Sleep(*rest)
		}
		x.checkCalm()
		record := x.audience.Judge()
		played := 0
		for _, s := range record.Segments {
			if s.Key.Rendition.IsPrepared() {
				played++
			}
		}
		require.Positive(x.t, played)

		x.fragile = pick(x, x.Nodes...)
		for range *rounds / 2 {
			x.storm(x.operator.draw())
			x.Coordinator()
		}
		x.checkCalm()
		x.disaster()
		x.checkCalm()
	}, func(_ *trial, o *rig.Options) { o.Catalog, o.BytesScale = rig.Titles(10, 40), rig.PackScale })
}

// prepare has some titles' ladders made, and a segment of each form checked from then on.
func (x *trial) prepare(ids ...string) {
	x.Wick("profile", "set", "standard", "--prepare", "h264,av1")
	x.Wick(append([]string{"warm", "--prepared", "--wait"}, ids...)...)
	for _, id := range ids {
		for _, form := range media.PreparedForms {
			key := media.Key{Title: media.TitleID(id), Rendition: media.R360.In(form), Index: 3}
			x.saved[key] = x.Nodes[0].Segment(key).Whole(x.t)
		}
	}
}
