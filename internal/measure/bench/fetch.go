package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/tcp"
)

const (
	// Together these keep a process well under 20,000 open files.
	maxFlights = 9000
	maxIdle    = 8000

	// patience is how long a viewer waits for one thing, over all nodes.
	patience = 40 * time.Second
	// maxRefusals is how many 503s in a row make a refusal final.
	maxRefusals = 3
	// refusalsShown is how many 503s to watchers are printed with their causes.
	refusalsShown = 20
	// retryPause comes between tries, after the first few.
	retryPause = 100 * time.Millisecond
)

// newHTTPClient returns a client whose connections all viewers share, as a CDN's would be.
func newHTTPClient(nodes int) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			DialContext:         tcp.Dialer(&net.Dialer{Timeout: 5 * time.Second}),
			MaxIdleConnsPerHost: max(2, maxIdle/nodes),
			IdleConnTimeout:     20 * time.Second,
			DisableCompression:  true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// A request is something that a viewer wants.
type request struct {
	path      string // with its query
	segment   bool   // the body is hashed and dropped, not kept
	encrypted bool   // the segment's ETag is not its hash
	admission bool   // a 503 is final, and a redirect is in order
	cmcd      string
}

// A reply is a whole answer with status 200, or a redirect.
type reply struct {
	location *url.URL
	revision int // of a title's own playlist, if the reply says
	digest   media.Digest
	size     int64
	body     []byte
	cold     bool
	unsaved  bool
	stored   bool          // an unsaved segment lacks only its commit
	lateBy   time.Duration // how late the reply says that this is
	timing   record.Timing
}

// A refusal is a 503 with a retry hint.
type refusal struct {
	retryAfter time.Duration
	text       string
}

func (refusal) Error() string { return "refused with a retry hint" }

// errWrong stands for a reply that was logged as a fault. Asking again would only hide it.
var errWrong = errors.New("wrong reply")

// errGone is an errWrong that says that the title is not there, so that the viewer leaves.
var errGone = fmt.Errorf("%w: not found", errWrong)

// get waits for an answer for as long as the viewer's patience lasts, and logs the wait.
func (l *lane) get(ctx context.Context, q request) (reply, error) {
	began, limit, cause := time.Now(), patience, context.DeadlineExceeded
	if l.script.impatient(l.number) && l.habit.Plays() {
		limit, cause = giveUpAfter, errGaveUp
	}
	waiting, cancel := context.WithTimeoutCause(ctx, limit, cause)
	defer cancel()
	r, refusals, err := l.ask(waiting, q)
	w := record.Waiting{Longest: record.TimeOf(time.Since(began))}
	_, refused := errors.AsType[refusal](err)
	turnedAway, left := refused && q.admission, ctx.Err() != nil
	l.log.group(l.habit, l.log.at(began), func(g *record.Group) {
		g.LongestWait = max(g.LongestWait, w.Longest)
		if err != nil && !turnedAway && !left {
			g.Errors++
		}
	})
	if !l.habit.Plays() {
		return r, err
	}
	if w.Longest.Duration() > record.LongWait {
		w.Slow++
	}
	if errors.Is(err, errGaveUp) {
		w.GivenUp++
	}
	switch l.stage {
	case watching:
		w.RefusedLater = refusals
	case seeking:
		w.RefusedSeeks = refusals
	}
	l.log.waiting(began, w)
	return r, err
}

// ask asks the viewer's node, and moves to another if that one is dead, silent or refuses.
func (l *lane) ask(ctx context.Context, q request) (_ reply, refusals int64, _ error) {
	for tries := 0; ; tries++ {
		mustMove := func() bool { return tries > 0 || l.node.out.Load() }
		if l.balancer.front == nil && mustMove() {
			l.node = l.balancer.other(l.node)
		}
		sent := l.log.now()
		r, err := l.try(ctx, q)
		l.tries = append(l.tries, record.Try{Node: l.node.number, From: sent, To: l.log.now()})
		why, refused := errors.AsType[refusal](err)
		if refused {
			refusals++
		}
		if refused && l.stage == watching && l.log.refusals.Add(1) <= refusalsShown {
			l.script.say("%s: %s refused a viewer who was watching, after %s: %s: %s", l.log.now(), l.node.id, l.log.now()-sent, q.path, why.text)
		}
		switch {
		case err == nil:
			return r, refusals, nil
		case ctx.Err() != nil:
			return r, refusals, context.Cause(ctx)
		case errors.Is(err, errWrong), refusals == maxRefusals:
			return r, refusals, err
		case refused && q.admission && l.turnsAway(ctx):
			return r, refusals, err
		}
		l.node.doubt()
		l.moves++
		l.log.moves.Add(1)
		if tries >= 5 && !sleep.For(ctx, retryPause) {
			return r, refusals, context.Cause(ctx)
		}
	}
}

// turnsAway reports whether the node's 503 was admission's answer, and not a sign that the node is unwell.
// A slow answer shows neither, so it waits for as long as the node stays in rotation.
func (l *lane) turnsAway(ctx context.Context) bool {
	ctx, landed := l.node.track(ctx)
	defer landed()
	return l.node.api.Ready(ctx) == nil
}

func (l *lane) try(ctx context.Context, q request) (reply, error) {
	ctx, landed := l.node.track(ctx)
	defer landed()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, l.node.url+q.path, nil)
	if err != nil {
		return reply{}, l.fault(record.BadPlaylist, q.path, err.Error())
	}
	if !q.segment {
		req.Header.Set("Accept-Encoding", "gzip")
	}
	if q.cmcd != "" {
		req.Header.Set("CMCD-Request", q.cmcd)
		req.Header.Set("CMCD-Session", fmt.Sprintf(`sid="%x-%d"`, l.script.Seed, l.number))
	}
	resp, release, err := l.send(req)
	if err != nil {
		return reply{}, err
	}
	defer release()
	defer resp.Body.Close()
	if ctx.Err() != nil { // HAProxy answers a viewer who hangs up with 400, which can come before the socket has closed
		return reply{}, ctx.Err()
	}
	l.node.answered()
	switch {
	case resp.StatusCode == http.StatusFound && q.admission:
		return l.readRedirect(q, resp)
	case resp.StatusCode != http.StatusOK:
		return reply{}, l.readRefusal(q, resp)
	case q.segment:
		return l.readSegment(q, resp)
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), playlist.MaxSize)+bytes.MinRead))
	_, err = body.ReadFrom(io.LimitReader(resp.Body, playlist.MaxSize+1))
	return reply{digest: media.Sum(body.Bytes()), body: body.Bytes(), revision: revisionOf(resp)}, err
}

// send makes a request once few enough are in flight. Unless it fails, call release when the reply has been read.
func (r *run) send(req *http.Request) (resp *http.Response, release func(), err error) {
	select {
	case r.flights <- struct{}{}:
	case <-req.Context().Done():
		return nil, nil, req.Context().Err()
	}
	release = func() { <-r.flights }
	r.log.requests.Add(1)
	resp, err = r.client.Do(req)
	if err != nil {
		release()
	}
	return resp, release, err
}

// readRedirect takes a redirect that no cache would keep, since where it leads may differ between viewers and over time.
func (l *lane) readRedirect(q request, resp *http.Response) (reply, error) {
	_, _ = io.CopyN(io.Discard, resp.Body, 1024) // so that the connection is used again
	location, caching := resp.Header.Get("Location"), resp.Header.Get("Cache-Control")
	to, err := url.Parse(location)
	if err != nil || to.Host != "" || to.Scheme != "" || to.Path == "" || !strings.Contains(caching, "no-store") {
		return reply{}, l.fault(record.BadRedirect, q.path, fmt.Sprintf("Location %.100q, Cache-Control %.100q", location, caching))
	}
	return reply{location: to, revision: revisionOf(resp)}, nil
}

// revisionOf gives 0 for a cluster of release 0.4 or older, which names a revision only in its paths.
func revisionOf(resp *http.Response) int {
	number, _ := strconv.Atoi(resp.Header.Get("X-Wick-Revision"))
	return number
}

func (l *lane) readRefusal(q request, resp *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 200))
	detail := resp.Status + ": " + string(bytes.TrimSpace(text))
	switch resp.StatusCode {
	case http.StatusNotFound, http.StatusGone:
		_ = l.fault(record.NotFound, q.path, detail)
		return errGone
	case http.StatusServiceUnavailable:
		wait, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16)
		if err != nil {
			return l.fault(record.NoRetryHint, q.path, detail)
		}
		return refusal{time.Duration(wait) * time.Second, detail}
	}
	return l.fault(record.BadStatus, q.path, detail)
}

var buffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

func (l *lane) readSegment(q request, resp *http.Response) (r reply, err error) {
	buffer := buffers.Get().(*[64 << 10]byte)
	defer buffers.Put(buffer)
	hash := sha256.New()
	r.size, err = io.CopyBuffer(hash, resp.Body, buffer[:])
	if err != nil {
		return r, err
	}
	hash.Sum(r.digest[:0])
	if resp.ContentLength < 0 {
		return r, l.fault(record.NoLength, q.path, "")
	}
	if etag := resp.Header.Get("Etag"); !q.encrypted && etag != `"`+r.digest.String()+`"` {
		return r, l.fault(record.WrongBody, q.path, fmt.Sprintf("%d bytes hash to %s, and the ETag is %.70s", r.size, r.digest, etag))
	}
	// A reply that a cache may keep is held to the promises of a saved one, whatever it says.
	r.unsaved = resp.Header.Get("X-Wick-Saved") == "no" && strings.Contains(resp.Header.Get("Cache-Control"), "no-store")
	r.stored = resp.Header.Get("X-Wick-Copies") == "2"
	if millis, isLate := strings.CutPrefix(resp.Header.Get("X-Wick-Unsaved"), "commit-late="); isLate {
		r.lateBy, _ = time.ParseDuration(millis + "ms") // a cause that can't be read is none
	}
	r.cold = resp.Header.Get("X-Wick-Start") != "warm"
	if timing := resp.Header.Get("Server-Timing"); r.cold || strings.Contains(timing, "encode") { // a saved segment may be encoded again
		r.timing = parseTiming(timing)
	}
	return r, nil
}

func (l *lane) fault(kind record.FaultKind, path, detail string) error {
	l.log.fault(record.Fault{Kind: kind, Since: l.log.at(l.asked), Node: l.node.number, Title: l.revision, Path: path, Detail: detail})
	return errWrong
}

// parseTiming reads a Server-Timing header, and skips what it does not understand.
func parseTiming(header string) (t record.Timing) {
	parts := map[string]*record.Time{"queue": &t.Queue, "encode": &t.Encode, "copy": &t.Copy, "commit": &t.Commit, "fetch": &t.Fetch}
	for metric := range strings.SplitSeq(header, ",") {
		name, parameters, _ := strings.Cut(strings.TrimSpace(metric), ";")
		_, value, _ := strings.Cut(parameters, "dur=")
		value, _, _ = strings.Cut(value, ";")
		if millis, err := strconv.ParseFloat(value, 64); err == nil && parts[name] != nil && millis >= 0 && millis < 1e9 {
			*parts[name] = record.Time(millis*1000 + 0.5)
		}
	}
	return t
}
