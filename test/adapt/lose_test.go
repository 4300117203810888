//go:build linux && manual

package adapt_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// Eight viewers of 1080p need four of five slots. Two are then lost for a while.
const (
	watchers              = 8
	before, during, after = 70 * time.Second, 170 * time.Second, 90 * time.Second
)

// The ways in which viewers who are watching might step down.
const (
	redirectAlone = "redirect alone" // they don't: only new viewers get a short ladder
	ownAdaptation = "own adaptation"
	steering      = "content steering" // by a server that knows of the loss at once, on top of their own adaptation
)

// TestRealPlayersWhenNodesAreLost is an experiment, which takes six minutes with -parallel 6.
func TestRealPlayersWhenNodesAreLost(t *testing.T) {
	for player := range scripts {
		for _, way := range []string{redirectAlone, ownAdaptation, steering} {
			t.Run(player+" with "+way, func(t *testing.T) {
				t.Parallel()
				c := rig.Up(t, rig.Options{Nodes: 5, Slots: 1, Catalog: rig.Titles(watchers, 600)})
				f := &front{origin: c.Nodes[0], steers: way == steering}
				site := httptest.NewServer(f)
				defer site.Close()
				lost := time.Now().Add(before)
				back, end := lost.Add(during), lost.Add(during+after)
				var out, errs strings.Builder
				cmd := rig.Command(rig.NodeJS(t), "lose.js", site.URL, player, strconv.FormatBool(way != redirectAlone), strconv.Itoa(watchers), fmt.Sprint(end.UnixMilli()))
				cmd.Stdout, cmd.Stderr = &out, &errs
				require.NoError(t, cmd.Start())

				time.Sleep(time.Until(lost))
				rig.Kill(c.Nodes[3:]...)
				f.short.Store(true)
				time.Sleep(time.Until(back))
				c.Nodes[3].Start()
				c.Nodes[4].Start()
				f.short.Store(false)

				require.NoError(t, cmd.Wait(), errs.String())
				var viewers [][]sample
				require.NoError(t, json.Unmarshal([]byte(out.String()), &viewers))
				t.Logf("before: %s; during: %s; last 30 s: %s; %d steering requests", quality(viewers, lost.Add(-20*time.Second), lost),
					quality(viewers, lost, back), quality(viewers, end.Add(-30*time.Second), end), f.asked.Load())
			})
		}
	}
}

type sample struct {
	At     int64
	Played float64
	Height int
}

// quality describes what viewers saw between two moments.
func quality(viewers [][]sample, from, to time.Time) string {
	var watched, played, bits float64
	for _, samples := range viewers {
		for i := 1; i < len(samples); i++ {
			s, last := samples[i], samples[i-1]
			if s.At < from.UnixMilli() || s.At > to.UnixMilli() {
				continue
			}
			watched, played = watched+float64(s.At-last.At)/1000, played+s.Played-last.Played
			if rung, err := media.ParseRendition(fmt.Sprint(s.Height, "p")); err == nil {
				bits += (s.Played - last.Played) * float64(rung.Bitrate())
			}
		}
	}
	return fmt.Sprintf("%.2f Mbit/s, %.1f%% stalled", bits/watched/1e6, 100*max(0, 1-played/watched))
}

// A front gives each viewer a line of three times 1080p's bitrate. If it steers, each title has two
// pathways: the whole ladder, and one that ends at 720p.
type front struct {
	origin *rig.Node
	steers bool
	short  atomic.Bool
	asked  atomic.Int64
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if servePage(w, r) {
		return
	}
	if path.Base(r.URL.Path) == "steering.json" {
		pathways := []string{"whole", "short"}
		if f.asked.Add(1); f.short.Load() {
			slices.Reverse(pathways)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"VERSION": 1, "TTL": 5, "PATHWAY-PRIORITY": pathways})
		return
	}
	reply := rig.Download(r.Context(), f.origin.URL+r.URL.Path)
	if reply.Status != http.StatusOK {
		w.WriteHeader(max(reply.Status, http.StatusBadGateway))
		return
	}
	if f.steers && path.Base(r.URL.Path) == "master.m3u8" {
		reply.Body = withPathways(string(reply.Body))
	}
	pace(w, r, reply.Body, 3.3*float64(media.R1080.Bitrate()), 0)
}

func withPathways(master string) []byte {
	const tag = "#EXT-X-STREAM-INF:"
	variants := strings.Split(master, tag)
	out := variants[0] + "#EXT-X-CONTENT-STEERING:SERVER-URI=\"steering.json\",PATHWAY-ID=\"whole\"\n"
	for _, pathway := range []string{"whole", "short"} {
		for _, variant := range variants[1:] {
			if pathway == "whole" || !strings.Contains(variant, "1080p/") {
				out += fmt.Sprintf("%sPATHWAY-ID=%q,%s?%[2]s\n", tag, pathway, strings.TrimSpace(variant))
			}
		}
	}
	return []byte(out)
}
