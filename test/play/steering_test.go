//go:build linux && manual

package play_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/serve/ticket"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// crowd is viewers of 1080p who have their tickets already, and can't be steered. They keep asking for one
// saved segment, so they book slots and use none. A player thus has no cause of its own to step down.
type crowd struct {
	come func()
	url  string // takes /come and /go
}

func newCrowd(t *testing.T, c *rig.Cluster, size int) crowd {
	var segments []string
	for i := range size {
		node, title := c.Nodes[i%len(c.Nodes)], fmt.Sprintf("/titles/t%d/", i)
		rig.Await(t, "a ticket", func() bool {
			given := node.Get(title + "master.m3u8").Header.Get(ticket.Header)
			segments = append(segments[:i], node.URL+title+"1080p/0.m4s?v="+given)
			return given != ""
		})
		node.Get(title + "1080p/0.m4s")
	}
	var viewers sync.WaitGroup
	t.Cleanup(viewers.Wait)
	ctx, leave := context.WithCancel(t.Context())
	come := func() {
		for _, segment := range segments {
			viewers.Go(func() {
				for pause := time.Duration(0); sleep.For(ctx, pause); pause = time.Second {
					rig.Get(ctx, segment)
				}
			})
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/come", func(http.ResponseWriter, *http.Request) { come() })
	mux.HandleFunc("/go", func(http.ResponseWriter, *http.Request) { leave() })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return crowd{come, server.URL}
}

// withLongFilm has six slots, a film that outlasts any buffer, and stand-in titles for a crowd.
func withLongFilm(t *testing.T) *rig.Cluster {
	ffmpeg, folder := need.Program(t, "ffmpeg"), t.TempDir()
	piece, film := filepath.Join(folder, "piece.mp4"), filepath.Join(folder, "film.mp4")
	rig.Run(t, ffmpeg, "-v", "error", "-i", rig.Clip(t, "1280x720", 8), "-an", "-c:v", "libx264", "-preset", "ultrafast", "-crf", "40", "-g", "35", piece)
	rig.Run(t, ffmpeg, "-v", "error", "-stream_loop", "-1", "-i", piece, "-f", "lavfi", "-i", "sine=r=8000", "-t", "900", "-c:v", "copy", film)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "film.de.srt"), []byte("1\n00:00:01,000 --> 00:00:03,000\nHallo\n"), 0o600))
	catalog := "id,duration\n"
	for i := range 20 {
		catalog += fmt.Sprintf("t%d,3600\n", i)
	}
	c := rig.Up(t, rig.Options{Slots: 2, BytesScale: 0.05, Flags: []string{"--public"}, Catalog: catalog})
	c.Wick("catalog", "import", c.WriteFile("film.csv", "id,source\nfilm,"+film+"\n"))
	return c
}

func TestPlayersAreSteeredDownAndUpWithoutAStall(t *testing.T) {
	for _, way := range ways[:2] { // only HLS is steered
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			c := withLongFilm(t)
			defer func() { t.Log(c.Metric("wick_origin_capped_polls_total"), "polls were capped") }()
			seen := inBrowser[map[string]float64](t, 0, "steering.js", "downAndUp", way[0], c.Nodes[0].URL+"/titles/film/"+way[1], 720, newCrowd(t, c, 15).url)
			t.Log(seen)
			assert.Zero(t, seen["stalls"])
			assert.Positive(t, c.Metric("wick_origin_capped_polls_total"))
		})
	}
}

func TestPlayersOutwaitAFullCluster(t *testing.T) {
	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			c := withLongFilm(t)
			others := newCrowd(t, c, 20)
			others.come()
			rig.Await(t, "the cluster is full", func() bool {
				state, err := c.Nodes[0].API.Cluster(t.Context())
				return err == nil && state.Need > 1.5
			})
			t.Log("it played after", inBrowser[float64](t, 0, "steering.js", "waitAtTheDoor", way[0], c.Nodes[0].URL+"/titles/film/"+way[1], others.url), "s")
			assert.Positive(t, c.Metric(`wick_origin_refusals_total{reason="door"}`))
		})
	}
}

// No title is saved, so the surviving nodes must encode all that the players fetch.
func TestRealPlayersWhenNodesAreLost(t *testing.T) {
	const viewers = 3
	for _, way := range ways {
		t.Run(way[0]+" "+way[1], func(t *testing.T) {
			c := rig.Up(t, rig.Options{Nodes: 5, Slots: 1, Flags: []string{"--public"}, Catalog: rig.Titles(viewers, 600)})
			var urls []string
			for i := range viewers {
				urls = append(urls, fmt.Sprintf("%s/titles/t%05d/%s", c.Nodes[0].URL, i+1, way[1]))
			}

			lost := c.Nodes[3:]
			mux := http.NewServeMux()
			mux.HandleFunc("/kill", func(http.ResponseWriter, *http.Request) { rig.Kill(lost...) })
			mux.HandleFunc("/start", func(http.ResponseWriter, *http.Request) {
				for _, node := range lost {
					node.Start()
				}
			})
			faults := httptest.NewServer(mux)
			defer faults.Close()

			positions := inBrowser[[]float64](t, 0, "steering.js", "outliveNodes", way[0], urls, faults.URL)
			assert.Len(t, positions, viewers)
			for _, seconds := range positions {
				assert.Greater(t, seconds, 70.0)
			}
		})
	}
}
