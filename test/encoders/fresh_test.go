//go:build linux

package encoders_test

import (
	"testing"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// Other tests let their clusters settle. Here the nodes are still testing and starting their encoders.
func TestRealVideoStartsInTimeAsSoonAsWickIsUp(t *testing.T) {
	need.Cores(t, 4)
	c := rig.Up(t, rig.Options{Slots: 4, Unsettled: true, Catalog: "id,source\nfilm," + rig.TinyClip(t, 16) + "\n"})
	c.Nodes[0].Segment(media.Key{Title: "film"}).Within(t, rig.ColdLimit).Whole(t)
}
