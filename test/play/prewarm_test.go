//go:build linux

package play_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestPrewarmLearnsFromPlaylistsAloneAndRemembersAfterAnElection(t *testing.T) {
	if rig.Simulates(t, TestPrewarmLearnsFromPlaylistsAloneAndRemembersAfterAnElection) {
		return
	}
	rig.Parallel(t)
	c := rig.Up(t, rig.Options{Prewarm: true, Slots: 4, BytesScale: 0.01, Catalog: rig.Titles(2000, 600)})
	c.Wick("prewarm", "pause")
	for viewer := range 60 { // whose other requests a CDN would answer
		require.Equal(t, http.StatusOK, c.Nodes[viewer%len(c.Nodes)].Get("/titles/t02000/master.m3u8").Status)
		time.Sleep(200 * time.Millisecond) // what is learnt is written every 5 s
	}
	coordinator, _ := c.Coordinator()
	coordinator.Kill()
	survivors := c.Except(coordinator)
	c.Coordinator(survivors...)
	coordinator.Start()
	c.Wick("prewarm", "resume")

	liked := media.Key{Title: "t02000", Rendition: media.R1080, Index: 12}
	rig.Await(t, "the last title of the catalogue is warmed", func() bool { return survivors[0].Record(liked).Saved })
	require.False(t, survivors[0].Record(media.Key{Title: "t00005", Rendition: media.R1080, Index: 12}).Saved)
}
