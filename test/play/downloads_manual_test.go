//go:build linux && manual

package play_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

// Each player watches an unsaved title of its own. The download begins while their buffers are still short.
// To compare a release, give its binary as RIG_WICK.
func TestPlayersPlayOnWhileShakaDownloads(t *testing.T) {
	need.Cores(t, 3)
	const seconds = 90
	c := rig.Up(t, rig.Options{Slots: 4, BytesScale: 0.01, Flags: []string{"--public"}, Catalog: rig.Titles(len(ways)+1, 7200)})
	folder := func(i int) string { return fmt.Sprintf("%s/titles/t%05d/", c.Nodes[i%len(c.Nodes)].URL, i+1) }
	var browsers sync.WaitGroup
	for i, way := range ways {
		browsers.Go(func() {
			seen := inBrowser[struct{ Began, Stalled, Played, Lowest, Last float64 }](t, 0, "downloads.js", "playOn", way[0], folder(i)+way[1], seconds)
			t.Logf("%s: %+.1f", way, seen)
			assert.Less(t, seen.Stalled, 0.001*seconds, way)
		})
	}
	time.Sleep(5 * time.Second)
	saved := inBrowser[struct {
		Failure  string
		Segments int
	}](t, 0, "downloads.js", "save", folder(len(ways))+"manifest.mpd", seconds)
	browsers.Wait()
	t.Logf("the download got %d segments", saved.Segments)
	assert.Empty(t, saved.Failure)
	assert.Greater(t, saved.Segments, seconds, "it gets the idle slots")
}
