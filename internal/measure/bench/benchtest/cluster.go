// Package benchtest is an imitation cluster that misbehaves on cue, to test the tools that judge real ones.
package benchtest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// The imitation's fixed sizes.
const (
	Nodes      = 3
	Slots      = 8
	Titles     = 200
	Segments   = 300
	EncodeTime = 40 * time.Millisecond
)

// A Fault sees every request first, and reports whether it has answered it.
type Fault func(node int, w http.ResponseWriter, r *http.Request) bool

// Cluster is the imitation.
type Cluster struct {
	Servers [Nodes]*httptest.Server

	mu     sync.Mutex
	fault  Fault
	saved  map[media.Key]bool
	warmed map[string]bool
}

// New starts a cluster that ends with the test.
func New(t *testing.T) *Cluster {
	c := &Cluster{saved: map[media.Key]bool{}, warmed: map[string]bool{}}
	for node := range c.Servers {
		mux := c.routes(node)
		c.Servers[node] = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c.mu.Lock()
			fault := c.fault
			c.mu.Unlock()
			if fault == nil || !fault(node, w, r) {
				mux.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(c.Servers[node].Close)
	}
	return c
}

// Client calls the first node.
func (c *Cluster) Client() *api.Client { return api.New(c.Servers[0].URL, "") }

// Break replaces the cluster's fault.
func (c *Cluster) Break(f Fault) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fault = f
}

// IsSegment reports whether r asks for a media segment.
func IsSegment(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/media") }

// Serve answers as a node does with a segment's body.
func Serve(w http.ResponseWriter, body string) {
	w.Header().Set("ETag", `"`+media.Sum([]byte(body)).String()+`"`)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = io.WriteString(w, body)
}

func (c *Cluster) isSaved(k media.Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.saved[k] || c.warmed[string(k.Title)]
}

func keyOf(r *http.Request) media.Key {
	rendition, _ := media.ParseRendition(r.PathValue("rendition"))
	index, _ := strconv.Atoi(r.PathValue("index"))
	return media.Key{Title: media.TitleID(r.PathValue("id")).Base(), Rendition: rendition, Index: uint32(index)}
}

// Master is a title's multivariant playlist, with so many of the lowest rungs and perhaps an audio track.
// Its bitrates are about those of the imitation's bodies.
func Master(id string, rungs int, audio bool) string {
	text, group := "#EXTM3U\n", ""
	if audio {
		text, group = text+`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="../../v/`+id+`/audio1/list"`+"\n", `,AUDIO="a"`
	}
	for _, r := range media.Ladder[:rungs] {
		text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d%s\n../../v/%s/%s/list\n", r.Bitrate()/10_000, group, id, r)
	}
	return text
}

// routes lays media out unlike wick does, so that only a client that follows playlists finds it.
func (c *Cluster) routes(node int) *http.ServeMux {
	mux := http.NewServeMux()
	text := func(pattern, body string) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
	}
	list := "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MAP:URI=\"head\"\n"
	for i := range Segments {
		list += fmt.Sprintf("#EXTINF:4.000,\n%d/media\n", i)
	}
	mux.HandleFunc("/titles/{id}/master.m3u8", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, Master(r.PathValue("id"), len(media.Ladder), false))
	})
	text("/v/{id}/{rendition}/list", list+"#EXT-X-ENDLIST\n")
	text("/v/{id}/{rendition}/head", "init")
	text("/readyz", "ready")
	text("/metrics", "")
	mux.HandleFunc("/v/{id}/{rendition}/{index}/media", c.segment)
	c.routeAPI(mux, node)
	return mux
}

func (c *Cluster) segment(w http.ResponseWriter, r *http.Request) {
	key := keyOf(r)
	w.Header().Set("X-Wick-Start", "warm")
	if !c.isSaved(key) {
		time.Sleep(EncodeTime)
		c.mu.Lock()
		c.saved[key] = true
		c.mu.Unlock()
		w.Header().Set("X-Wick-Start", "cold")
		w.Header().Set("Server-Timing", fmt.Sprintf("queue;dur=0, encode;dur=%d", EncodeTime.Milliseconds()))
	}
	Serve(w, key.String())
}

func (c *Cluster) routeAPI(mux *http.ServeMux, node int) {
	answer := func(pattern string, reply func(r *http.Request) any) {
		mux.HandleFunc("/api/v1/"+pattern, func(w http.ResponseWriter, r *http.Request) { _ = json.NewEncoder(w).Encode(reply(r)) })
	}
	title := func(id string) api.Title {
		return api.Title{ID: id, State: api.Available, Segments: Segments, Duration: 4 * Segments}
	}
	answer("status", func(*http.Request) any { return api.Status{Node: fmt.Sprint("n", node+1), Coordinator: "n1", Epoch: 2} })
	answer("catalog/deletions", func(*http.Request) any { return struct{}{} }) // by which a client tells the version
	answer("catalog", func(*http.Request) any { return api.ImportEvent{Result: &api.ImportResult{Added: 1}} })
	answer("cluster", func(*http.Request) any {
		var cluster api.Cluster
		for i, s := range c.Servers {
			member := api.Member{ID: fmt.Sprint("n", i+1), Host: fmt.Sprint("h", i+1), URL: s.URL}
			cluster.Nodes = append(cluster.Nodes, api.Node{Member: member, Up: true, Slots: Slots})
		}
		return cluster
	})
	answer("titles", func(*http.Request) any {
		var page api.TitlePage
		for i := range Titles {
			page.Titles = append(page.Titles, title(fmt.Sprint("t", i)))
		}
		return page
	})
	answer("titles/{id}", func(r *http.Request) any {
		t := title(strings.TrimSuffix(r.PathValue("id"), "~1"))
		t.Saved = map[string]string{}
		for _, rendition := range media.Ladder {
			marks := []byte(strings.Repeat("0", Segments))
			for i := range marks {
				if c.isSaved(media.Key{Title: media.TitleID(t.ID), Rendition: rendition, Index: uint32(i)}) {
					marks[i] = '1'
				}
			}
			t.Saved[rendition.String()] = string(marks)
		}
		return t
	})
	answer("warm", func(r *http.Request) any {
		var request api.IDs
		_ = json.NewDecoder(r.Body).Decode(&request)
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, id := range request.IDs {
			c.warmed[id] = true
		}
		return nil
	})
	answer("segments/{id}/{rendition}/{index}", func(r *http.Request) any {
		key := keyOf(r)
		if !c.isSaved(key) {
			return api.Segment{}
		}
		return api.Segment{Saved: true, SHA256: media.Sum([]byte(key.String())).String(), Size: len(key.String()), Epoch: 2, Holders: []string{"n1", "n2"}}
	})
}
