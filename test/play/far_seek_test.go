//go:build linux

package play_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// The stand-in imitates only the decode from the last keyframe, which for 4K can take 10 s of one core.
func TestASeekFarFromAKeyframeIsServedInTime(t *testing.T) {
	rig.Parallel(t)
	const prices = "--prices=360p=0.05,480p=0.05,720p=0.05,1080p=0.05,lead-in=10"
	c := rig.Up(t, rig.Options{Slots: 1, Catalog: "id,duration\nfilm,600\n", Flags: []string{prices}})
	seek := c.Nodes[0].Segment(media.Key{Title: "film", Rendition: media.R360, Index: 50})
	require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, seek.Status)
	inTime := seek.Status == http.StatusOK && seek.Took <= 3*time.Second
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, inTime) })
}
