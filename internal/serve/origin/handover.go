package origin

import (
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

// A node restarts by executing its program again, since two processes can't hold one folder. If the old process
// first waited for its replies, every new viewer would wait for the slowest old one. So it leaves its
// connections to the new process, each with what is still owed on it:
//
//   - The rest of a reply that has begun is written to a file, as it would have gone to the socket. That lies
//     below TLS, so the new process needs no keys. It only sends the file.
//   - A request whose reply has not begun is given up, and the new process reads it again.
//   - An idle connection simply goes on.
//
// The last two are not possible under TLS. There a request is redirected to its own URL, and the connection ends.

const (
	// slowReply is longer than a reply takes that its client keeps up with.
	slowReply = 250 * time.Millisecond
	// These bound the writing of the rests, in case the disk hangs. A connection whose rest is not written by then is lost.
	slowRestsWithin = 10 * time.Second
	lastRestsWithin = 2 * time.Second
	// restsAtOnce are written or checked at a time. Hundreds would leave new viewers no core.
	restsAtOnce = 2
)

// turns limits how many do a thing at once.
type turns chan struct{}

func (t turns) take() (end func()) {
	t <- struct{}{}
	return func() { <-t }
}

// Unfinished is a connection that one process leaves to the next.
type Unfinished struct {
	Socket *os.File
	// Rest, if set, has the bytes to send first, and RestSum is their CRC-32C.
	Rest    *os.File
	RestSum uint32
	// StaysOpen says that the connection is served from then on, as if Requests had just come on it.
	StaysOpen bool
	Requests  []byte
	// Arrived is when the first of those came.
	Arrived time.Time
}

// Close gives the connection up.
func (u Unfinished) Close() {
	_ = u.Socket.Close()
	_ = u.Rest.Close() // a nil file only returns an error
}

// HandOver ends the server's work, and gives the connections that were open. It waits for no client. The files with the
// rests of replies have no names. closePort must close the server's listener.
//
// Nearly all the bytes to be written are slow replies'. Those go first, while new viewers are still served.
func (s *Server) HandOver(room RestRoom, closePort func()) []Unfinished {
	to := &handover{dir: room.Dir, turns: s.restTurns}
	to.disk.left.Store(room.Disk)
	to.memory.left.Store(room.Memory)
	slow := s.divert(to, (*conn).hasSlowReply)
	isClosed := func(c net.Conn) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		_, open := s.conns[c]
		return !open
	}
	awaitFor(slowRestsWithin, func() bool {
		slow = slices.DeleteFunc(slow, isClosed)
		return len(slow) == 0
	})

	closePort()
	<-s.stopped
	awaitFor(lastRestsWithin, func() bool {
		s.divert(to, func(c *conn) bool { return !c.isDiverted() })
		return s.open.Load() == 0
	})
	return to.settle()
}

func (s *Server) divert(to *handover, chosen func(*conn) bool) (diverted []net.Conn) {
	s.mu.Lock()
	open := slices.Collect(maps.Keys(s.conns))
	s.mu.Unlock()
	for _, c := range open {
		socket, ok := socketOf(c)
		if ok && chosen(socket) {
			socket.divert(to)
			diverted = append(diverted, c)
		}
	}
	return diverted
}

func awaitFor(most time.Duration, done func() bool) {
	for end := time.Now().Add(most); !done() && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
}

// TakeOver goes on, in the background, with the connections that an earlier process has handed over.
func (s *Server) TakeOver(connections []Unfinished) {
	for _, u := range connections {
		s.open.Add(1) // so that a HandOver waits while the connection passes from one step to the next
		go func() {
			defer s.open.Add(-1)
			s.resume(u)
		}()
	}
}

func (s *Server) resume(u Unfinished) {
	defer u.Rest.Close()
	inherited, err := net.FileConn(u.Socket)
	_ = u.Socket.Close()
	tcp, ok := inherited.(*net.TCPConn)
	if err != nil || !ok {
		return
	}
	c := &conn{TCPConn: tcp, open: &s.open}
	c.unread, c.firstArrived = u.Requests, u.Arrived
	if u.Rest != nil && !s.sendRest(c, u) {
		return
	}
	_ = s.http.Serve(&oneConn{conn: s.withTLS(c), addr: c.LocalAddr()}) // it fails once it has begun to serve that one
}

// sendRest sends the rest of a reply, and reports whether the connection goes on. Otherwise it closes it.
func (s *Server) sendRest(c *conn, u Unfinished) (goesOn bool) {
	s.track(c, http.StateNew)
	s.track(c, http.StateActive)
	defer s.track(c, http.StateClosed)
	endTurn := s.restTurns.take()
	rest, err := checkedRest(u)
	endTurn()
	if err == nil {
		_ = c.SetWriteDeadline(sendDeadline(int(rest.Size()))) // the write fails too
		_, err = io.Copy(c, rest)
	}
	if err == nil && u.StaysOpen {
		_ = c.SetWriteDeadline(time.Time{})
		return true
	}
	if err == nil && !c.isDiverted() {
		awaitClientsClose(c, sendDeadline(int(rest.Size())))
	}
	_ = c.Close()
	return false
}

// awaitClientsClose ends the sending half, and reads until the client ends its own. To close a socket that
// has unread input, such as a pipelined request, would reset it and drop the end of the reply.
func awaitClientsClose(c *conn, until time.Time) {
	_ = c.CloseWrite()
	_ = c.SetReadDeadline(until)
	_, _ = io.Copy(io.Discard, struct{ io.Reader }{c})
}

func checkedRest(u Unfinished) (*io.SectionReader, error) {
	info, err := u.Rest.Stat()
	if err != nil {
		return nil, err
	}
	sum := crc32.New(castagnoli)
	_, err = io.Copy(sum, io.NewSectionReader(u.Rest, 0, info.Size()))
	if err != nil || sum.Sum32() != u.RestSum {
		return nil, errors.Join(errSpoolRot, err)
	}
	return io.NewSectionReader(u.Rest, 0, info.Size()), nil
}

// oneConn is a listener that has a single connection.
type oneConn struct {
	conn net.Conn
	addr net.Addr
}

func (l *oneConn) Accept() (net.Conn, error) {
	c := l.conn
	if c == nil {
		return nil, net.ErrClosed
	}
	l.conn = nil
	return c, nil
}

func (l *oneConn) Close() error   { return nil }
func (l *oneConn) Addr() net.Addr { return l.addr }

// isHandedOver tells a request that a restart has cancelled from one whose viewer has left.
func (x *exchange) isHandedOver() bool {
	c, ok := socketOf(x.r.Context().Value(connKey{}))
	return ok && c.isDiverted()
}

// leaveToSuccessor ends a request that has failed because its connection is being handed over, and reports whether
// that is so. Only a client with TLS sees the redirect.
func (x *exchange) leaveToSuccessor() bool {
	if !x.isHandedOver() {
		return false
	}
	url := x.r.URL.EscapedPath()
	url = "./" + url[strings.LastIndexByte(url, '/')+1:]
	if x.r.URL.RawQuery != "" {
		url += "?" + x.r.URL.RawQuery
	}
	if _, plain := plainConn(x.r); !plain {
		x.w.Header().Set("Connection", "close")
	}
	x.redirectWith(http.StatusTemporaryRedirect, url)
	return true
}
