// Cached plays viewers whose segments all come from a CDN. It sends a cluster only the requests that no cache may answer:
// each viewer's multivariant playlist, two media playlists and its polls for steering. The titles must be public.
//
//	go run ./bench/cached -servers http://alpha:8400,http://beta:8400 -titles t00001,t00002 -viewers 100000
//
// A few connections carry all viewers, as a CDN's do. Each line that it prints is about the last ten seconds.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/sleep"
)

var (
	servers  = flag.String("servers", "http://127.0.0.1:8400", "URLs of the nodes, with commas between")
	titles   = flag.String("titles", "", "ids of the titles, with commas between")
	viewers  = flag.Int("viewers", 10_000, "viewers who watch at once")
	ramp     = flag.Duration("ramp", time.Minute, "time in which they come")
	session  = flag.Duration("session", 5*time.Minute, "mean time after which a new viewer takes the place of one")
	duration = flag.Duration("duration", 2*time.Minute, "length of the run, with the ramp")
)

const (
	reportEvery = 10 * time.Second
	timeout     = 10 * time.Second
	connections = 64 // to each node
)

var errRefused = errors.New("refused")

type audience struct {
	nodes  []*url.URL
	titles []string
	client http.Client

	watching, requests, refused, failed, passedOver atomic.Int64

	mu     sync.Mutex
	starts []time.Duration // until a viewer had its playlists
}

func main() {
	flag.Parse()
	a := &audience{titles: strings.Split(*titles, ",")}
	a.client = http.Client{Timeout: timeout, Transport: &http.Transport{MaxConnsPerHost: connections, MaxIdleConnsPerHost: connections}}
	for server := range strings.SplitSeq(*servers, ",") {
		node, err := url.Parse(server)
		if err != nil {
			log.Fatal(err)
		}
		a.nodes = append(a.nodes, node)
	}
	ctx := context.Background()
	for range *viewers {
		time.AfterFunc(rand.N(*ramp+1), func() { a.keepSeat(ctx) })
	}
	for range *duration / reportEvery {
		time.Sleep(reportEvery)
		a.report()
	}
}

func (a *audience) keepSeat(ctx context.Context) {
	for {
		leaves := time.Now().Add(time.Duration(rand.ExpFloat64() * float64(*session)))
		steering, err := a.arrive(ctx)
		switch {
		case errors.Is(err, errRefused):
			a.refused.Add(1)
		case err != nil:
			a.failed.Add(1)
		default:
			a.poll(ctx, steering, leaves)
		}
		time.Sleep(time.Until(leaves))
	}
}

// arrive loads a viewer's playlists, and gives the URL of its steering manifest.
func (a *audience) arrive(ctx context.Context) (*url.URL, error) {
	began := time.Now()
	body, at, err := a.get(ctx, &url.URL{Path: "/titles/" + a.titles[rand.N(len(a.titles))] + "/master.m3u8"}, "identity")
	if err != nil {
		return nil, err
	}
	master, err := playlist.Parse(body, record.Multivariant)
	if err != nil {
		return nil, err
	}
	variant := master.Variants[rand.N(len(master.Variants))]
	for _, uri := range slices.DeleteFunc([]string{variant.Video.URI, variant.Audio.URI}, func(uri string) bool { return uri == "" }) {
		track, err := at.Parse(uri)
		if err == nil {
			_, _, err = a.get(ctx, track, "gzip")
		}
		if err != nil {
			return nil, err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.starts = append(a.starts, time.Since(began))
	return at.Parse(master.Steering)
}

func (a *audience) poll(ctx context.Context, steering *url.URL, until time.Time) {
	a.watching.Add(1)
	defer a.watching.Add(-1)
	manifest := struct{ TTL float64 }{TTL: 4}
	for time.Now().Before(until) {
		body, _, err := a.get(ctx, steering, "identity")
		if err != nil || json.Unmarshal(body, &manifest) != nil {
			a.failed.Add(1)
		}
		sleep.For(ctx, min(time.Until(until), time.Duration(manifest.TTL*float64(time.Second))))
	}
}

// get passes over nodes that give no reply, as a CDN does. It gives the URL that the redirects led to.
func (a *audience) get(ctx context.Context, at *url.URL, encoding string) (body []byte, found *url.URL, err error) {
	const tries = 3
	for range tries {
		a.requests.Add(1)
		target := a.nodes[rand.N(len(a.nodes))].ResolveReference(&url.URL{Path: at.Path, RawQuery: at.RawQuery})
		body, found, err = a.try(ctx, target, encoding)
		if err == nil || errors.Is(err, errRefused) {
			break
		}
		a.passedOver.Add(1)
	}
	return body, found, err
}

func (a *audience) try(ctx context.Context, at *url.URL, encoding string) ([]byte, *url.URL, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, at.String(), nil)
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Accept-Encoding", encoding) // which also keeps the transport from unpacking it
	response, err := a.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = errRefused
	}
	return body, response.Request.URL, err
}

func (a *audience) report() {
	a.mu.Lock()
	starts := a.starts
	a.starts = nil
	a.mu.Unlock()
	slices.Sort(starts)
	quantile := func(q float64) time.Duration {
		if len(starts) == 0 {
			return 0
		}
		return starts[int(q*float64(len(starts)-1))].Round(time.Millisecond)
	}
	fmt.Printf("%s %d watching; %d requests/s; %d came, p50 %v, p99 %v, slowest %v; %d refused, %d failed; %d nodes passed over\n",
		time.Now().Format(time.TimeOnly), a.watching.Load(), a.requests.Swap(0)/int64(reportEvery/time.Second), len(starts),
		quantile(0.5), quantile(0.99), quantile(1), a.refused.Swap(0), a.failed.Swap(0), a.passedOver.Swap(0))
}
