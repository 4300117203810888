//go:build linux

package play_test

import (
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/test/rig"
)

// capper stands before an idle node, and answers polls with the pathway that /cap was last given.
type capper struct {
	node http.Handler

	mu    sync.Mutex
	top   string
	paths []string
}

func (c *capper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	if r.URL.Path == "/cap" {
		c.top = r.FormValue("top")
	}
	top := c.top
	c.paths = append(c.paths, r.URL.Path)
	c.mu.Unlock()
	if !strings.HasSuffix(r.URL.Path, "/steering.json") {
		c.node.ServeHTTP(w, r)
		return
	}
	w.Header().Set("Access-Control-Allow-Origin", "*")
	_, _ = w.Write(hls.SteeringManifest(top, true, time.Second))
}

func TestListedCapsBindOnlyAPlayerThatIsToldOne(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	piece := videotest.Make(t, "piece.mp4", "-t 7 -c:v libx264 -preset veryfast -g 350", "smptebars=rate=48:size=1280x720")
	source := filepath.Join(t.TempDir(), "film.mp4")
	rig.Run(t, need.Program(t, "ffmpeg"), "-v", "error", "-stream_loop", "-1", "-i", piece, "-t", "2400", "-c", "copy", source)
	require.NoError(t, os.WriteFile(strings.TrimSuffix(source, "mp4")+"de.srt", []byte("1\n00:00:01,000 --> 00:40:00,000\nHallo\n"), 0o600))
	node, err := url.Parse(rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--public"}, Catalog: "id,source\nfilm," + source + "\n"}).Nodes[0].URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	proxy.ErrorLog = log.New(t.Output(), "", 0)
	caps := &capper{node: proxy}
	front := httptest.NewServer(caps)
	master := front.URL + "/titles/film/master.m3u8"
	require.Equal(t, http.StatusOK, rig.Get(t.Context(), node.String()+"/titles/film/lite/init.mp4").Status, "the title has a lite rung")

	assert.Equal(t, 720, inBrowser[int](t, 0, "caps.js", "playNatively", master, 720))
	type step struct {
		Cap    string
		Height int
	}
	menus := func(player string, steps ...step) [][]int {
		return inBrowser[[][]int](t, 0, "caps.js", "followCaps", player, master, steps)
	}
	whole := []int{360, 480, 720, 720}
	assert.Equal(t, [][]int{whole, {360, 360, 360, 360}, whole}, menus("hls.js", step{"", 720}, step{"lite", 360}, step{"", 720}))
	assert.Equal(t, [][]int{whole, whole}, menus("shaka", step{"", 720}, step{"480p", 720}), "it heeds only CMSD, which this front leaves out")
	front.Close()
	assert.NotContains(t, strings.Join(caps.paths, " "), "/lite/")
}
