package origin

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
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

// HandOver ends the work of a server whose listener was closed, and gives the connections that were open. It waits for
// no client. The files with the rests of replies are in dir, and have no names. Connections that are not free when ctx ends are lost.
func (s *Server) HandOver(ctx context.Context, dir string) []Unfinished {
	<-s.stopped
	to := &estate{dir: dir}
	s.mu.Lock()
	for c := range s.places {
		socket, ok := socketOf(c)
		if ok {
			socket.divert(to)
		}
	}
	s.mu.Unlock()
	for s.open.Load() > 0 {
		if !sleep.For(ctx, time.Millisecond) {
			break
		}
	}
	return to.settle()
}

// TakeOver goes on with a connection that an earlier process has handed over.
func (s *Server) TakeOver(u Unfinished) {
	defer u.Rest.Close()
	s.open.Add(1) // so that a HandOver waits while the connection passes from one step to the next
	defer s.open.Add(-1)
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
	rest, err := checkedRest(u)
	if err == nil {
		_ = c.SetWriteDeadline(sendDeadline(int(rest.Size()))) // the write fails too
		_, err = io.Copy(c, rest)
	}
	if err == nil && u.StaysOpen {
		_ = c.SetWriteDeadline(time.Time{})
		return true
	}
	_ = c.Close()
	return false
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

// leaveToSuccessor ends a request that has failed because its connection is being handed over, and reports whether
// that is so. Only a client with TLS sees the redirect.
func (x *exchange) leaveToSuccessor() bool {
	c, ok := socketOf(x.r.Context().Value(connKey{}))
	if !ok || !c.isDiverted() {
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
