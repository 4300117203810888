package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	probePatience  = time.Second
	largestSegment = 16 << 20
	viewerPatience = 35 * time.Second // a node may hold a request for 30 s
)

// revisionHeader says which revision a title's own playlist has, or leads to.
const revisionHeader = "X-Wick-Revision"

var keptHeaders = []string{"ETag", "Content-Length", "X-Wick-Start", "X-Wick-Saved", "X-Wick-Copies", "X-Wick-Unsaved", "Retry-After", "Cache-Control", "Server-Timing", "Location", revisionHeader}

type node struct{ ID, Host, URL string }

// recorder sends requests and writes each down. It never retries and has no load balancer: a node
// that is dead or cut off keeps getting its share.
type recorder struct {
	out    *journal
	token  string
	nodes  []node
	client *http.Client

	mu      sync.Mutex
	sources []title // real media that no title has yet
	random  *rand.Rand
	titles  []title
	played  []spot // every segment that was served or called saved
	known   map[spot]bool
	lists   map[spot]string // the path of each media playlist that a multivariant one has named, with an index of 0
	down    []spot          // of the titles that are down for good
}

func newRecorder(out *journal, token string, seed uint64) *recorder {
	return &recorder{
		out: out, token: token, random: rand.New(rand.NewPCG(seed, 0)), known: map[spot]bool{}, lists: map[spot]string{},
		client: &http.Client{
			Transport:     &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 5 * time.Second, DisableCompression: true},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

func (r *recorder) draw(n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.random.IntN(n)
}

func (r *recorder) anyNode() node { return r.nodes[r.draw(len(r.nodes))] }

// request is an event to be, with what is needed to send it.
type request struct {
	Event
	method, body string
	header       [2]string
	patience     time.Duration
	read         func(e *Event, body []byte) // adds what a whole 200 says to the event
}

func (r *recorder) send(to node, q request) (*Event, []byte) {
	e := &q.Event
	e.Node, e.Sent = to.ID, now()
	body, err := r.exchange(to, &q)
	if e.Kind == Master {
		body = withoutTicket(body)
	}
	e.Took = now() - e.Sent
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		err = wrapped.Err
	}
	switch {
	case err != nil:
		e.Err = err.Error()
	case e.Code >= 400:
		e.Text = strings.TrimSpace(string(body[:min(len(body), 160)]))
	case e.Code == 200 && q.read != nil:
		q.read(e, body)
	}
	if e.Kind == Ready || e.Kind == Status || e.Kind == Reach {
		e.Header = nil
	} else {
		e.Length, e.Hash = len(body), hashOf(body)
	}
	r.out.add(e)
	return e, body
}

func (r *recorder) exchange(to node, q *request) ([]byte, error) {
	if q.patience == 0 {
		q.patience = viewerPatience
	}
	ctx, cancel := context.WithTimeout(context.Background(), q.patience)
	defer cancel()
	asked := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { q.Dial = time.Since(asked).Truncate(tick) }})
	req, err := http.NewRequestWithContext(ctx, q.method, to.URL+q.Path, strings.NewReader(q.body))
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(q.Path, "/api/") && q.Kind != NoToken {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	if q.header[0] != "" {
		req.Header.Set(q.header[0], q.header[1])
	}
	reply, err := r.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	q.Code, q.Header = reply.StatusCode, map[string]string{}
	for _, name := range keptHeaders {
		if value := reply.Header.Get(name); value != "" {
			q.Header[name] = value
		}
	}
	size := min(max(0, reply.ContentLength), largestSegment)
	if q.method == http.MethodHead {
		size = 0
	}
	// A buffer that grows as it reads is so slow under the race detector that it would count against the cluster.
	body := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err = body.ReadFrom(reply.Body)
	return body.Bytes(), err
}

func readJSON(e *Event, body []byte, into any) {
	if err := json.Unmarshal(body, into); err != nil {
		e.Err = "bad JSON: " + err.Error()
	}
}

func readAnswer(e *Event, body []byte) { readJSON(e, body, &e.Answer) }

// meet learns the members from one of them.
func (r *recorder) meet(server string) error {
	q := request{Event: Event{Path: "/api/v1/cluster"}}
	body, err := r.exchange(node{URL: server}, &q)
	if err != nil {
		return err
	}
	var cluster struct{ Nodes []node }
	if json.Unmarshal(body, &cluster) != nil || len(cluster.Nodes) == 0 {
		return fmt.Errorf("%s lists no nodes: %d %.200q", server, q.Code, body)
	}
	r.nodes = cluster.Nodes
	for _, n := range r.nodes {
		r.out.add(&Event{Kind: Member, Node: n.ID, Host: n.Host, Sent: now()})
	}
	return nil
}

// watch probes every node, and every host's lookout if they have a port, until ctx ends.
func (r *recorder) watch(ctx context.Context, lookoutPort int) {
	var probes sync.WaitGroup
	poll := func(to node, interval time.Duration, q request) {
		q.patience = probePatience
		probes.Go(func() { every(ctx, interval, func() { r.send(to, q) }) })
	}
	hosts := map[string]bool{}
	for _, n := range r.nodes {
		poll(n, tick, request{Event: Event{Kind: Ready, Path: "/readyz"}})
		probes.Go(func() { every(ctx, tick/4, func() { r.haunt(n) }) })
		poll(n, 3*tick, request{Event: Event{Kind: Status, Path: "/api/v1/status"}, read: readAnswer})
		if lookoutPort != 0 && !hosts[n.Host] {
			hosts[n.Host] = true
			poll(node{URL: "http://" + net.JoinHostPort(n.Host, strconv.Itoa(lookoutPort))}, tick, request{
				Event: Event{Kind: Reach, Host: n.Host, Path: "/"},
				read:  func(e *Event, body []byte) { readJSON(e, body, &e.Silence) },
			})
		}
	}
	probes.Wait()
}
