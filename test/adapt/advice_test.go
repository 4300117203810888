//go:build linux && manual

package adapt_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/ticket"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

var throughputAdvice = regexp.MustCompile(`;etp=\d+`)

// A relay is a viewer's line to a busy cluster. Unlike a shaper, it passes tickets and headers on.
type relay struct {
	origin      *rig.Node
	line        func(index int) float64 // bits a second
	dropsAdvice bool

	wire    sync.Mutex // one segment of video crosses the line at a time
	mu      sync.Mutex
	rungs   []byte
	advised int // polls
	playing time.Time
	stalled time.Duration
}

func (s *relay) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if servePage(w, r) {
		return
	}
	req, _ := http.NewRequestWithContext(r.Context(), http.MethodGet, s.origin.URL+r.URL.RequestURI(), nil)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	s.passAdvice(w, resp.Header.Get("CMSD-Dynamic"))
	rung, _ := media.ParseRendition(filepath.Base(filepath.Dir(r.URL.Path)))
	index, err := strconv.Atoi(strings.TrimSuffix(filepath.Base(r.URL.Path), ".m4s"))
	if err != nil || rung.Kind() != media.Video || resp.StatusCode != http.StatusOK {
		w.WriteHeader(resp.StatusCode)
		_, _ = w.Write(body)
		return
	}
	s.wire.Lock()
	defer s.wire.Unlock()
	if pace(w, r, body, s.line(index), 0) {
		s.note(index, rung)
	}
}

func (s *relay) passAdvice(w http.ResponseWriter, cmsd string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if throughputAdvice.MatchString(cmsd) {
		s.advised++
	}
	if s.dropsAdvice {
		cmsd = throughputAdvice.ReplaceAllString(cmsd, "")
	}
	if cmsd != "" {
		w.Header().Set("CMSD-Dynamic", cmsd)
	}
}

func (s *relay) note(index int, rung media.Rendition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.playing.IsZero() {
		s.playing = time.Now()
	}
	if s.rungs[index] == '?' {
		s.stalled = max(s.stalled, time.Since(s.playing)-time.Duration(index)*media.SegmentLength)
	}
	s.rungs[index] = '0' + byte(rung)
}

const bookers = 10

// keepBooked has some viewers ask for one saved segment again and again. They book over half of the slots, and use none.
func keepBooked(t *testing.T, node *rig.Node) {
	var viewers sync.WaitGroup
	t.Cleanup(viewers.Wait)
	for i := range bookers {
		title := fmt.Sprintf("/titles/t%05d/", i+1)
		segment := title + "1080p/0.m4s?v=" + node.Get(title+"master.m3u8").Header.Get(ticket.Header)
		node.Get(segment)
		viewers.Go(func() {
			for sleep.For(t.Context(), time.Second) {
				rig.Get(t.Context(), node.URL+segment)
			}
		})
	}
}

// Each Shaka has a title of its own, and about one slot. It takes about two minutes with -parallel 4.
func TestShakaKeepsItsRungThroughWaitsButNotOnASlowLine(t *testing.T) {
	const fast, slow, fallsAt = 20e6, 1.5e6, 18
	steady := func(int) float64 { return fast }
	falling := func(index int) float64 {
		if index < fallsAt {
			return fast
		}
		return slow
	}
	relays := map[string]*relay{
		"advised": {line: steady}, "unadvised": {line: steady, dropsAdvice: true},
		"advised-falling": {line: falling}, "unadvised-falling": {line: falling, dropsAdvice: true},
	}
	catalog := rig.Titles(bookers, 600)
	for name := range relays {
		catalog += name + "," + strconv.Itoa(4*segments) + ",0\n"
	}
	prices := "360p=2.8,480p=2.8,720p=2.9,1080p=3,audio=0.03,lead-in=1"
	c := rig.Up(t, rig.Options{Nodes: 14, Slots: 1, BytesScale: 0.7, Catalog: catalog, Flags: []string{"--prices", prices}})
	keepBooked(t, c.Nodes[0])
	var arriving sync.Mutex
	t.Run("all", func(t *testing.T) {
		for name, s := range relays {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s.origin, s.rungs = c.Nodes[0], []byte(strings.Repeat("?", segments))
				site := httptest.NewServer(s)
				arriving.Lock() // starts that come together would get short ladders
				time.AfterFunc(5*time.Second, arriving.Unlock)
				rig.Browser(t, "play.js", site.URL, "shaka", name)
				site.Close()
				t.Logf("rungs %s, %d polls had advice, stalled for %v", s.rungs, s.advised, s.stalled.Round(time.Second/10))
			})
		}
	})
	top := strconv.Itoa(int(media.R1080))
	inTopRung := func(name string) int { return strings.Count(string(relays[name].rungs), top) }
	assert.Greater(t, inTopRung("advised"), inTopRung("unadvised"))
	assert.LessOrEqual(t, relays["advised-falling"].rungs[segments-1], '0'+byte(media.R480))
}
