//go:build linux

// Package play_test plays titles from whole clusters, with real players.
package play_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// film is a title that nobody has transcoded, on three nodes.
type film struct {
	*rig.Cluster
	frames, fps int
	groups      int // of sound
}

func (f film) master(node int) string { return f.Nodes[node].URL + "/titles/film/master.m3u8" }

func eachFilm(t *testing.T, play func(*testing.T, film)) {
	t.Parallel()
	public := []string{"--public"} // for the page of another origin
	from := func(t *testing.T, source string) *rig.Cluster {
		return rig.Up(t, rig.Options{OnDisk: true, Slots: 2, Flags: public, Catalog: "id,source\nfilm," + source + "\n"})
	}
	t.Run("stand-in", func(t *testing.T) {
		rig.Parallel(t)
		c := rig.Up(t, rig.Options{OnDisk: true, Slots: 8, Burn: 0.05, BytesScale: 1, Flags: public, Catalog: "id,duration\nfilm,22\n"})
		play(t, film{Cluster: c, frames: 22 * 30, fps: 30})
	})
	t.Run("mp4", func(t *testing.T) {
		rig.Parallel(t)
		play(t, film{Cluster: from(t, rig.Clip(t, "1920x1080", 22)), frames: 22 * 24, fps: 24, groups: 1})
	})
	t.Run("surround sound and a last segment of one frame", func(t *testing.T) {
		rig.Parallel(t)
		source := videotest.Make(t, "film.mkv", "-c:v libx264 -preset ultrafast -c:a ac3",
			videotest.Video("1920:1080", "30", 601), rig.Tone(440)+",atrim=end=20,pan=5.1(side)|FC=c0")
		play(t, film{Cluster: from(t, source), frames: 601, fps: 30, groups: 2})
	})
}

func TestFFmpegPlaysAColdTitle(t *testing.T) {
	ffmpeg := need.Program(t, "ffmpeg")
	eachFilm(t, func(t *testing.T, f film) {
		require.False(t, f.Nodes[0].Record(media.Key{Title: "film"}).Saved)
		// It decodes every stream of every variant, and lists each frame.
		frames, complaints := rig.Run(t, ffmpeg, "-v", "warning", "-xerror", "-err_detect", "explode",
			"-i", f.master(1), "-map", "0", "-fps_mode", "passthrough", "-f", "framecrc", "-")
		assert.Empty(t, complaints)

		var heights []int
		for line := range strings.Lines(frames) {
			var stream, width, height int
			if _, err := fmt.Sscanf(line, "#dimensions %d: %dx%d", &stream, &width, &height); err == nil {
				heights = append(heights, height)
				assert.Equal(t, f.frames, strings.Count(frames, fmt.Sprintf("\n%d,", stream)), "frames at %dp", height)
			}
		}
		assert.ElementsMatch(t, slices.Repeat([]int{360, 480, 720, 1080}, max(1, f.groups)), heights)
		assert.Equal(t, f.groups, strings.Count(frames, ": audio\n"))
	})
}

// inBrowser calls a function of one of this folder's modules in Chromium, on a line of so many Mbit/s unless that is 0.
// The page has an origin of its own, so that CORS is tested too.
func inBrowser[Result any](t testing.TB, line float64, module, function string, args ...any) (result Result) {
	t.Helper()
	site := http.NewServeMux()
	site.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><meta charset="utf-8"><script type="importmap">{"imports": {"hls.js": "/npm/hls.js/dist/hls.mjs"}}</script><body>`)
	})
	site.Handle("/npm/", http.StripPrefix("/npm", http.FileServer(http.Dir(filepath.Join(rig.Root(), "node_modules")))))
	site.Handle("/", http.FileServer(http.Dir(".")))
	server := httptest.NewServer(site)
	defer server.Close()
	encoded, err := json.Marshal(args)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(rig.Browser(t, "run.js", server.URL, fmt.Sprint(line), module, function, string(encoded))), &result))
	return result
}

// moment is the Moment of player.js.
type moment struct {
	Time       float64 `json:"time"`
	Height     int     `json:"height"`
	Frames     int     `json:"frames"`
	AudioBytes int     `json:"audioBytes"`
}

func TestBrowserPlaysSeeksAndSwitches(t *testing.T) {
	need.Cores(t, 4)
	eachFilm(t, func(t *testing.T, f film) {
		seen := inBrowser[map[string]moment](t, 0, "player.js", "watch", f.master(2), 17)
		t.Logf("%+v", seen)

		assert.Equal(t, 360, seen["started"].Height)
		assert.GreaterOrEqual(t, seen["started"].Frames, 4*f.fps)
		assert.Greater(t, seen["sought"].Frames, seen["started"].Frames)
		assert.Equal(t, 1080, seen["ended"].Height)
		assert.Greater(t, seen["ended"].Frames, seen["switched"].Frames)
		assert.InDelta(t, float64(f.frames)/float64(f.fps), seen["ended"].Time, 0.1)
		assert.Equal(t, f.groups > 0, seen["ended"].AudioBytes > 0)
	})
}
