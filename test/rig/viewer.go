//go:build linux

package rig

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/tcp"
)

// The promised times.
const (
	ColdLimit = 3 * time.Second // for a cold start, and for a refusal
	WarmLimit = time.Second
)

var client = &http.Client{Timeout: Patience, Transport: &http.Transport{
	DialContext: tcp.Dialer(&net.Dialer{}), MaxIdleConnsPerHost: 64, TLSClientConfig: TrustFront(),
}}

// Reply is the outcome of one request.
type Reply struct {
	URL    string
	Status int
	Header http.Header
	Body   []byte // nil for a segment of video, unless Download fetched it
	Size   int    // of the body
	Digest media.Digest
	Led    bool // a redirect was followed
	Asks   int  // how many requests Get sent
	Took   time.Duration
	// slowest is the longest that one request took, of those that Get sent.
	slowest time.Duration
	Err     error // the request failed, or the body was cut short
}

// Get fetches a URL. It is safe on any goroutine. It hashes a segment of video as it arrives and does not
// keep it: under the race detector, holding a few hundred stalls the whole test for seconds.
// It asks again, on the same clock, for a start that is refused only because its encode is slow.
func Get(ctx context.Context, url string) Reply { return get(ctx, url, false) }

// Download is Get, but keeps any body.
func Download(ctx context.Context, url string) Reply { return get(ctx, url, true) }

func get(ctx context.Context, url string, keep bool) (r Reply) {
	r.URL = url
	defer func(began time.Time) { r.Took = time.Since(began) }(time.Now())
	defer watchForHang(url)()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		r.Err = err
		return r
	}
	for giveUp := time.Now().Add(Patience); time.Now().Before(giveUp); {
		sent := time.Now()
		response, err := client.Do(request)
		if err != nil {
			return Reply{URL: url, Err: err}
		}
		r.read(response, keep)
		r.Asks++
		r.slowest = max(r.slowest, time.Since(sent))
		if r.Status != http.StatusServiceUnavailable || !bytes.Contains(r.Body, []byte("still being encoded")) {
			break
		}
	}
	return r
}

func (r *Reply) read(response *http.Response, keep bool) {
	defer response.Body.Close()
	r.Status, r.Header, r.Led = response.StatusCode, response.Header, response.Request.Response != nil
	hash := sha256.New()
	r.Body = nil
	if keep || r.Header.Get("Content-Type") != "video/mp4" || !strings.HasSuffix(response.Request.URL.Path, ".m4s") {
		r.Body, r.Err = io.ReadAll(io.TeeReader(response.Body, hash))
		r.Size = len(r.Body)
	} else {
		size, err := io.Copy(hash, response.Body)
		r.Size, r.Err = int(size), err
	}
	r.Digest = media.Digest(hash.Sum(nil))
}

// Prepare connects to the node, and returns a function that sends the request. Under the race detector it
// can take seconds to connect a crowd, and this keeps that time out of the crowd's wait.
func (n *Node) Prepare(path string, replies chan<- Reply) (send func()) {
	t := n.cluster.t
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+path, nil)
	require.NoError(t, err)
	var text bytes.Buffer
	require.NoError(t, request.Write(&text))
	conn, err := tcp.Default.Dial(t.Context(), &net.Dialer{}, request.URL.Host)
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(Patience)))
	go func() {
		defer conn.Close()
		r := Reply{URL: n.URL + path}
		var response *http.Response
		response, r.Err = http.ReadResponse(bufio.NewReader(conn), request)
		if r.Err == nil {
			r.read(response, false)
		}
		replies <- r
	}()
	return func() {
		_, err := conn.Write(text.Bytes())
		require.NoError(t, err)
	}
}

// Get fetches a path from the node.
func (n *Node) Get(path string) Reply { return Get(context.Background(), n.URL+path) }

// Path is where a segment is served.
func Path(key media.Key) string { return "/titles/" + key.String() + ".m4s" }

// Segment fetches a segment from the node.
func (n *Node) Segment(key media.Key) Reply { return n.Get(Path(key)) }

// Begin fetches a path in the background.
func (n *Node) Begin(path string) <-chan Reply {
	reply := make(chan Reply, 1)
	go func() { reply <- n.Get(path) }()
	return reply
}

// Record asks the node what the ledger says of a segment.
func (n *Node) Record(key media.Key) api.Segment {
	n.cluster.t.Helper()
	patient := *n.API
	patient.Patience = Patience
	record, err := patient.Segment(context.Background(), string(key.Title), key.Rendition.String(), int(key.Index))
	require.NoError(n.cluster.t, err)
	return record
}

// Whole requires a whole segment that matches its ETag and is saved, and gives its SHA-256 in hex. On a machine that stalls,
// the reply may have come before its commit. Whole then waits until the same URL gives the same bytes, saved.
func (r Reply) Whole(t testing.TB) string {
	t.Helper()
	if r.Header.Get("X-Wick-Saved") == "" {
		return r.matchingETag(t)
	}
	digest := r.Unsaved(t)
	require.NotEqual(t, "disks-full", r.Header.Get("X-Wick-Unsaved"), r.URL)
	Await(t, r.URL+" is saved", func() bool {
		r = Get(t.Context(), r.URL)
		return r.Status != http.StatusServiceUnavailable && r.Header.Get("X-Wick-Saved") == ""
	})
	stopped, takenDown := r.Status == 0, r.Status == http.StatusNotFound || r.Status == http.StatusGone
	if !stopped && !takenDown { // by the test, since the first request
		require.Equal(t, digest, r.matchingETag(t), "%s, once it is saved", r.URL)
	}
	return digest
}

// Unsaved requires a whole segment that is marked as unsaved, for a cause that allows it. It gives its SHA-256 in hex.
func (r Reply) Unsaved(t testing.TB) string {
	t.Helper()
	digest := r.matchingETag(t)
	require.Equal(t, "no", r.Header.Get("X-Wick-Saved"), r.URL)
	require.Contains(t, r.Header.Get("Cache-Control"), "no-store", r.URL)
	require.Regexp(t, `^(disks-full|commit-late=\d{4,})$`, r.Header.Get("X-Wick-Unsaved"), r.URL) // a second at least
	return digest
}

func (r Reply) matchingETag(t testing.TB) string {
	t.Helper()
	require.NoError(t, r.Err, r.URL)
	require.Equal(t, http.StatusOK, r.Status, "%s after %v: %.200s", r.URL, r.Took, r.Body)
	if r.slowest > ColdLimit/2 {
		t.Logf("near its deadline: %s took %v (%s)", r.URL, r.slowest.Round(time.Millisecond), r.Header.Get("Server-Timing"))
	}
	digest := r.Digest.String()
	require.Equal(t, fmt.Sprintf("%q", digest), r.Header.Get("ETag"), r.URL)
	require.Equal(t, strconv.Itoa(r.Size), r.Header.Get("Content-Length"), r.URL)
	return digest
}

// Within requires that the request took no longer than limit.
func (r Reply) Within(t testing.TB, limit time.Duration) Reply {
	t.Helper()
	require.LessOrEqual(t, r.Took, limit, "%s answered %d late: %s", r.URL, r.Status, r.Header.Get("Server-Timing"))
	return r
}

// Refused requires a 503 with a retry hint. If Get asked again, each of the refusals must have been prompt.
func (r Reply) Refused(t testing.TB) {
	t.Helper()
	require.NoError(t, r.Err, r.URL)
	require.Equal(t, http.StatusServiceUnavailable, r.Status, r.URL)
	require.NotEmpty(t, r.Header.Get("Retry-After"), r.URL)
	require.LessOrEqual(t, cmp.Or(r.slowest, r.Took), ColdLimit, "%s was refused late: %.200s", r.URL, r.Body)
}
