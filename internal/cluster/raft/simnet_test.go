package raft

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// simNet is a network in simulated time. Like peer's, it keeps each link's messages in order.
type simNet struct {
	mu      sync.Mutex
	rng     *rand.Rand
	delay   time.Duration // of one hop, at most; it is at least half of that
	loss    float64
	perByte time.Duration // of a node's uplink, which its connections share
	drop    func(*message) bool
	dropTo  func(member.ID, *message) bool
	cut     func(from, to member.ID) bool
	holdUp  func(from, to member.ID) time.Duration // of one message, and so of those behind it
	shut    []member.ID                            // they accept no new connection
	ends    map[member.ID]*simEnd
	links   map[[2]member.ID]*simLink
	sent    map[member.ID]traffic
}

type traffic struct{ messages, bytes int }

type simLink struct {
	lastAt time.Time // guarded by the network's mutex

	mu    sync.Mutex
	queue [][]byte
}

// simEnd is one life of one node on the network.
type simEnd struct {
	net    *simNet
	id     member.ID
	mux    *http.ServeMux
	handle func(member.ID, []byte)

	book, others []member.Member // whom it can dial
	busyUntil    time.Time
}

func (s *simNet) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *simNet) attach(id member.ID) *simEnd {
	e := &simEnd{net: s, id: id, mux: http.NewServeMux()}
	s.change(func() { s.ends[id] = e })
	return e
}

func (s *simNet) open(from, to member.ID) bool { return s.cut == nil || !s.cut(from, to) }

func (e *simEnd) SetMembers(members []member.Member) { e.net.change(func() { e.book = members }) }
func (e *simEnd) Introduce(others []member.Member)   { e.net.change(func() { e.others = others }) }
func (e *simEnd) Mux() *http.ServeMux                { return e.mux }

func (e *simEnd) Accepts(_ context.Context, id member.ID) (ok bool) {
	e.net.change(func() { ok = e.net.ends[id] != nil && !slices.Contains(e.net.shut, id) })
	return ok
}

func (e *simEnd) Handle(_ peer.Channel, handle func(member.ID, []byte)) {
	e.net.change(func() { e.handle = handle })
}

func (e *simEnd) Send(to member.ID, _ peer.Channel, msg []byte) {
	s := e.net
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent[e.id] = traffic{s.sent[e.id].messages + 1, s.sent[e.id].bytes + len(msg)}
	if s.ends[e.id] != e || s.ends[to] == nil || !s.open(e.id, to) || s.rng.Float64() < s.loss {
		return
	}
	if s.drop != nil {
		if m, err := decodeMessage(msg); err == nil && s.drop(m) {
			return
		}
	}
	if s.dropTo != nil {
		if m, err := decodeMessage(msg); err == nil && s.dropTo(to, m) {
			return
		}
	}
	link := s.links[[2]member.ID{e.id, to}]
	if link == nil {
		link = &simLink{}
		s.links[[2]member.ID{e.id, to}] = link
	}
	link.lastAt = latest(link.lastAt, time.Now().Add(s.delay/2+time.Duration(s.rng.Int64N(int64(s.delay/2)))))
	if s.holdUp != nil {
		link.lastAt = latest(link.lastAt, time.Now().Add(s.holdUp(e.id, to)))
	}
	if len(msg) >= bulkSize { // small messages on other connections slip past
		e.busyUntil = latest(e.busyUntil, time.Now()).Add(time.Duration(len(msg)) * s.perByte)
		link.lastAt = latest(link.lastAt, e.busyUntil)
	}
	go func(at time.Time) {
		time.Sleep(time.Until(at))
		link.mu.Lock()
		defer link.mu.Unlock()
		var handle func(member.ID, []byte)
		var msg []byte
		s.change(func() {
			msg, link.queue = link.queue[0], link.queue[1:]
			if end := s.ends[to]; end != nil {
				handle = end.handle
			}
		})
		if handle != nil {
			handle(e.id, msg)
		}
	}(link.lastAt)
	link.queue = append(link.queue, msg)
}

func (e *simEnd) Do(ctx context.Context, to member.ID, method, path string, body []byte) (*http.Response, error) {
	var server *simEnd
	e.net.change(func() {
		if slices.ContainsFunc(slices.Concat(e.book, e.others), func(m member.Member) bool { return m.ID == to }) {
			server = e.net.ends[to]
		}
	})
	request, err := http.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	reply := &simReply{client: e, server: server, body: writer, status: make(chan int, 1)}
	if !reply.connected() {
		return nil, errors.New("unreachable")
	}
	stop := context.AfterFunc(ctx, func() { reader.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		defer writer.Close()
		server.mux.ServeHTTP(reply, request)
	}()
	select {
	case status := <-reply.status:
		return &http.Response{StatusCode: status, Body: reader}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type simReply struct {
	client, server *simEnd
	body           *io.PipeWriter
	status         chan int
}

func (r *simReply) connected() (ok bool) {
	s := r.client.net
	s.change(func() {
		ok = r.server != nil && s.ends[r.server.id] == r.server && s.ends[r.client.id] == r.client &&
			s.open(r.client.id, r.server.id) && s.open(r.server.id, r.client.id)
	})
	return ok
}

func (r *simReply) Header() http.Header { return http.Header{} }
func (r *simReply) Flush()              {}

func (r *simReply) WriteHeader(status int) {
	select {
	case r.status <- status:
	default:
	}
}

func (r *simReply) Write(p []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	time.Sleep(time.Millisecond)
	if !r.connected() {
		r.body.CloseWithError(io.ErrUnexpectedEOF)
	}
	return r.body.Write(p)
}
