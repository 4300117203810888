//go:build linux && manual

package adapt_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

var modules = flag.String("modules", filepath.Join(rig.Root(), "node_modules"), "the folder that holds the players' packages")

func TestMain(m *testing.M) { rig.Main(m) }

var scripts = map[string]string{"hls.js": "hls.js/dist/hls.js", "shaka": "shaka-player/dist/shaka-player.compiled.js"}

// TestRecordRealPlayers writes the recording again, which takes three minutes with -parallel 16.
func TestRecordRealPlayers(t *testing.T) {
	c := rig.Up(t, rig.Options{Catalog: fmt.Sprintf("id,duration\nfilm,%d\n", 4*segments)})
	c.Wick("warm", "film", "--wait")
	var mu sync.Mutex
	seen := choices{}
	t.Run("all", func(t *testing.T) {
		for player := range scripts {
			seen[player] = map[string]string{}
			for name, l := range links {
				t.Run(player+" on "+name, func(t *testing.T) {
					t.Parallel()
					s := &shaper{link: l, origin: c.Nodes[0], rungs: []byte(strings.Repeat("?", segments))}
					site := httptest.NewServer(s)
					rig.Browser(t, "play.js", site.URL, player)
					site.Close()
					mu.Lock()
					defer mu.Unlock()
					seen[player][name] = string(s.rungs)
				})
			}
		}
	})
	text, err := json.MarshalIndent(seen, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(recording, append(text, '\n'), 0o600))
}

// A shaper serves a player its page, and the cluster's media through a link.
type shaper struct {
	link
	origin *rig.Node

	mu    sync.Mutex
	rungs []byte
}

func (s *shaper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if servePage(w, r) {
		return
	}
	body := rig.Download(r.Context(), s.origin.URL+r.URL.Path).Body
	rung, _ := media.ParseRendition(filepath.Base(filepath.Dir(r.URL.Path)))
	index, err := strconv.Atoi(strings.TrimSuffix(filepath.Base(r.URL.Path), ".m4s"))
	if err != nil {
		_, _ = w.Write(body)
	} else if pace(w, r, body, s.line, s.wait(rung, index)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.rungs[index] = '0' + byte(rung)
	}
}

// servePage answers the requests for a player and its empty page, and reports whether this was one.
func servePage(w http.ResponseWriter, r *http.Request) bool {
	if player, ok := strings.CutPrefix(r.URL.Path, "/players/"); ok {
		http.ServeFile(w, r, filepath.Join(*modules, scripts[player]))
	} else if !strings.HasPrefix(r.URL.Path, "/titles/") {
		fmt.Fprint(w, "<!doctype html><body>")
	} else {
		return false
	}
	return true
}

// pace sends a body over a line of so many bits a second, after a wait. It reports whether the player took it all.
func pace(w http.ResponseWriter, r *http.Request, body []byte, line float64, wait time.Duration) bool {
	const packet = 16 << 10
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	for due := time.Now().Add(wait); len(body) > 0; body = body[min(packet, len(body)):] {
		due = due.Add(time.Duration(8 * packet / line * float64(time.Second)))
		if !sleep.For(r.Context(), time.Until(due)) {
			return false
		}
		_, _ = w.Write(body[:min(packet, len(body))])
		_ = http.NewResponseController(w).Flush()
	}
	return true
}
