// Package trouble has the clients that make trouble for other viewers: careless, but none of them malicious.
// Its tests, and the benchmarks, run them beside well-behaved viewers from the same address, as behind a CDN.
package trouble

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/tcp"
)

// Target is a cluster and the titles that trouble is made with.
type Target struct {
	Nodes    []string // URLs
	Titles   []media.TitleID
	Segments int // that every title has at least
}

// A Client makes trouble until ctx ends, and says how many requests for segments it sent and how many were served.
type Client func(ctx context.Context, t Target) (sent, served int)

var client = &http.Client{Transport: &http.Transport{DialContext: tcp.Dialer(&net.Dialer{}), MaxIdleConnsPerHost: 128}}

// visit is one client's run.
type visit struct {
	Target
	requests     sync.WaitGroup
	sent, served atomic.Int64
}

func (v *visit) wait() (sent, served int) {
	v.requests.Wait()
	return int(v.sent.Load()), int(v.served.Load())
}

func (t Target) url(turn int, title media.TitleID, file string) string {
	return fmt.Sprintf("%s/titles/%s/%s", t.Nodes[turn%len(t.Nodes)], title, file)
}

// segment asks for a segment at 1080p, and reports whether it came.
func (v *visit) segment(ctx context.Context, method string, turn int, title media.TitleID, index int) bool {
	v.sent.Add(1)
	ok := ask(ctx, method, v.url(turn, title, fmt.Sprintf("1080p/%d.m4s", index%v.Segments)))
	if ok {
		v.served.Add(1)
	}
	return ok
}

func ask(ctx context.Context, method, url string) bool {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}

// inTurn hands the numbers from 0 to so many connections, each of which takes the next as soon as it is free.
// A connection ignores Retry-After, and rests only a moment after a failure.
func (v *visit) inTurn(ctx context.Context, connections int, fetch func(turn int) bool) (sent, served int) {
	var next atomic.Int64
	for range connections {
		v.requests.Go(func() {
			for ctx.Err() == nil {
				if !fetch(int(next.Add(1) - 1)) {
					sleep.For(ctx, 50*time.Millisecond)
				}
			}
		})
	}
	return v.wait()
}

// Crawler asks for the first segment of one title after another, with HEAD or GET.
func Crawler(method string, connections int) Client {
	return func(ctx context.Context, t Target) (sent, served int) {
		v := &visit{Target: t}
		return v.inTurn(ctx, connections, func(turn int) bool {
			return v.segment(ctx, method, turn, t.Titles[turn%len(t.Titles)], turn/len(t.Titles))
		})
	}
}

// Download fetches the first title from its beginning, as a download manager does.
func Download(connections int) Client {
	return func(ctx context.Context, t Target) (sent, served int) {
		v := &visit{Target: t}
		return v.inTurn(ctx, connections, func(turn int) bool { return v.segment(ctx, http.MethodGet, turn, t.Titles[0], turn) })
	}
}

// Scrubber seeks in the first title six times a second, and abandons each request for the next.
// It begins with the given playlist, such as master.m3u8 or 1080p/index.m3u8.
func Scrubber(playlist string) Client {
	return func(ctx context.Context, t Target) (sent, served int) {
		const every = time.Second / 6
		v, random := &visit{Target: t}, rand.New(rand.NewPCG(1, 1))
		ask(ctx, http.MethodGet, t.url(0, t.Titles[0], playlist))
		for sleep.For(ctx, every) {
			index := random.IntN(t.Segments)
			v.requests.Go(func() {
				seek, abandon := context.WithTimeout(ctx, every)
				defer abandon()
				v.segment(seek, http.MethodGet, 0, t.Titles[0], index)
			})
		}
		return v.wait()
	}
}
