package origin

import (
	"errors"
	"hash/crc32"
	"net/http"
	"net/http/httputil"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// This is one connection's side of Server.HandOver. Both of its deadlines are set in the past, so that nothing more
// passes the socket. net/http takes the failed read for the end of the connection, and cancels the request. A
// failed write is hidden from it: the bytes are kept. When net/http closes the connection, the socket is kept too.

// estate collects the connections that a process leaves.
type handover struct {
	dir          string
	disk, memory byteBudget
	turns        turns

	mu      sync.Mutex
	left    []Unfinished
	settled bool
}

func (e *handover) add(u Unfinished) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.settled {
		u.Close()
		return
	}
	e.left = append(e.left, u)
}

func (e *handover) settle() []Unfinished {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.settled = true
	return e.left
}

// handoverState is what a connection knows so that it can pass from one process to another.
type handoverState struct {
	mu sync.Mutex
	// unread has the requests that an earlier process took from the socket, and firstArrived is when.
	unread       []byte
	firstArrived time.Time

	// request is the one being answered, for as long as another process could answer it instead.
	request *http.Request
	arrived time.Time
	sending time.Time // since when the present reply is being sent, if it is
	busy    bool      // net/http is not waiting for a request
	midway  bool      // bytes were read since the last request's header ended

	diverted atomic.Bool // needs no lock, which a disk that hangs may hold
	handover *handover
	left     Unfinished
	rest     rest // left has its file
	broken   bool // left lacks something
}

// socketOf finds the socket below a connection of the server.
func socketOf(connection any) (*conn, bool) {
	if either, ok := connection.(*eitherConn); ok {
		connection = either.Conn
	}
	c, ok := connection.(*conn)
	return c, ok
}

// isRepeatable reports whether a request may be given up and answered afresh.
func isRepeatable(r *http.Request) bool {
	onlyReads := r.Method == http.MethodGet || r.Method == http.MethodHead
	return onlyReads && r.ContentLength == 0
}

// noteRequests tells each connection which request it is answering, and counts those that can't be repeated.
func (s *Server) noteRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, plain := plainConn(r)
		if !isRepeatable(r) {
			s.changes.Add(1)
			defer s.changes.Add(-1)
		}
		if plain {
			c.begin(r)
			c.fromFront.Store(r.Header[retriesHeader] != nil)
		}
		next.ServeHTTP(w, r)
	})
}

func (c *handoverState) begin(r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.firstArrived.IsZero() {
		r.Header.Set(waitedHeader, strconv.FormatInt(time.Since(c.firstArrived).Milliseconds(), 10))
		c.firstArrived = time.Time{}
	}
	c.keepRequest()
	c.midway = false
	if isRepeatable(r) {
		c.request = r
		c.arrived, _ = arrival(r, 0)
	}
}

// keepRequest leaves the present request to the next process, if none of its reply was sent.
func (c *handoverState) keepRequest() {
	r := c.request
	c.request = nil
	if r == nil || c.handover == nil {
		return
	}
	if c.left.Requests == nil {
		c.left.Arrived = c.arrived
	}
	text, _ := httputil.DumpRequest(r, false) // only a body could fail it
	c.left.Requests = append(c.left.Requests, text...)
}

func (c *handoverState) setBusy(busy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.busy, c.sending = busy, time.Time{}
}

func (c *handoverState) isDiverted() bool { return c.diverted.Load() }

// readInherited gives bytes that an earlier process has read.
func (c *handoverState) readInherited(p []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n
}

func (c *handoverState) noteRead() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.midway = true
}

// noteSent says that a reply has begun, so that this process must produce all of it.
func (c *handoverState) noteSent() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.request = nil
}

// noteSending comes before each write, which may wait for the client.
func (c *handoverState) noteSending() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sending.IsZero() {
		c.sending = time.Now()
	}
}

func (c *handoverState) hasSlowReply() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.busy && !c.sending.IsZero() && time.Since(c.sending) >= slowReply
}

// keep takes the bytes that a write did not send. It returns the write's error, unless that came from the diversion.
func (c *handoverState) keep(unsent []byte, failure error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.handover == nil || !errors.Is(failure, os.ErrDeadlineExceeded) {
		return failure
	}
	if c.request != nil {
		return nil // the next process will answer it
	}
	err := c.appendToRest(unsent)
	c.broken = c.broken || err != nil
	return err
}

func (c *handoverState) appendToRest(p []byte) error {
	if c.left.Requests != nil {
		return errors.New("this reply would overtake those that were left to the next process")
	}
	defer c.handover.turns.take()()
	c.left.RestSum = crc32.Update(c.left.RestSum, castagnoli, p)
	err := c.handover.write(&c.rest, p)
	c.left.Rest = c.rest.file
	return err
}

func (c *conn) divert(to *handover) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handover = to
	c.diverted.Store(true)
	_ = c.SetDeadline(time.Unix(1, 0)) // fails only if it is closed
}

// setDeadline calls one of the socket's setters, unless the connection is diverted.
func (c *conn) setDeadline(set func(time.Time) error, at time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.handover != nil {
		return nil
	}
	return set(at)
}

func (c *conn) SetReadDeadline(at time.Time) error {
	return c.setDeadline(c.TCPConn.SetReadDeadline, at)
}

// Close leaves a diverted connection to the next process, unless nothing more is owed on it.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.handover == nil {
		return c.TCPConn.Close()
	}
	c.keepRequest()
	left := c.left
	c.left, c.rest = Unfinished{}, rest{}
	left.Requests = append(left.Requests, c.unread...)
	awaitsAnswer := left.Requests != nil || !c.busy
	left.StaysOpen = awaitsAnswer && !c.midway
	isOwed := left.StaysOpen || left.Rest != nil

	var err error
	left.Socket, err = c.File()
	if err == nil && isOwed && !c.broken {
		c.handover.add(left)
	} else {
		left.Close()
	}
	return c.TCPConn.Close()
}
