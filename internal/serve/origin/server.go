package origin

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxHeaderBytes = 16 << 10
	headerTimeout  = 10 * time.Second
	// bodyTimeout bounds the sending of a whole request. A handler that takes long uploads from
	// those it trusts lifts it with http.ResponseController.
	bodyTimeout = time.Minute
	// idleTimeout outlasts the 600 s for which Google's load balancer keeps a connection, so that
	// a proxy closes first and never sends a request into a closing one.
	idleTimeout = 620 * time.Second
	// stallTimeout ends a connection whose client takes no bytes at all, unless its reply may take longer.
	stallTimeout = time.Minute

	// A reply must be taken within sendGrace plus its time at slowestRate, in bytes a second,
	// which is a third of what the lowest rendition needs.
	sendGrace   = 15 * time.Second
	slowestRate = 32 << 10

	// firstWord is how long a new connection has to make a request before it counts as idle.
	firstWord = 250 * time.Millisecond
)

// DefaultMaxConnections is how many HTTP connections a node keeps open at once.
const DefaultMaxConnections = 32768

// The shares of the process's file limit that viewers can take. The rest is the node's own.
func connectionFiles() int { return fileLimit() / 2 }
func spoolFiles() int      { return fileLimit() / 4 }

// ServerConfig shapes a Server.
type ServerConfig struct {
	// Connections is how many are open at once, or the default for 0. The file limit may lower it.
	Connections int
	// TLS, if set, has the server speak HTTPS beside HTTP.
	TLS *tls.Config
	Log *slog.Logger
}

// Server is an HTTP/1.1 server that bounds its connections, the size of headers, and the patience
// that it shows to slow clients. When it is full, the connection that has been idle longest gives way.
type Server struct {
	http      http.Server
	tls       *tls.Config
	most      int64
	open      atomic.Int64
	vacant    chan struct{} // signals that a connection has closed or become idle
	closed    chan struct{}
	stopped   chan struct{} // closed once Serve has returned
	changes   atomic.Int64  // requests under way that can't be repeated
	restTurns turns

	mu    sync.Mutex
	idle  list.List                  // of idleConn, oldest first
	conns map[net.Conn]*list.Element // nil for one that is busy
}

type idleConn struct {
	net.Conn
	from   time.Time
	unused bool
}

// NewServer returns a server that Serve starts.
func NewServer(handler http.Handler, cfg ServerConfig) *Server {
	wanted := cmp.Or(cfg.Connections, DefaultMaxConnections)
	s := &Server{
		tls: cfg.TLS, most: int64(min(wanted, connectionFiles())),
		vacant: make(chan struct{}, 1), closed: make(chan struct{}), stopped: make(chan struct{}), restTurns: make(turns, restsAtOnce),
		conns: map[net.Conn]*list.Element{},
	}
	if s.most < int64(wanted) {
		cfg.Log.Info("the limit on open files allows fewer connections", "connections", s.most, "files", fileLimit())
	}
	if cfg.TLS != nil {
		handler = keepTokensPrivate(handler)
	}
	s.http = http.Server{
		Handler:           s.noteRequests(s.distrustBodies(handler)),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(cfg.Log.Handler(), slog.LevelWarn),
		ConnContext:       withConn,
		ConnState:         s.track,
	}
	return s
}

// Serve accepts connections until Shutdown or Close, and then returns nil. It is called once.
func (s *Server) Serve(l net.Listener) error {
	defer close(s.stopped)
	if err := s.http.Serve(listener{l, s}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting, and waits for the replies under way until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.http.RegisterOnShutdown(s.closeUnused)
	return s.http.Shutdown(ctx)
}

// closeUnused closes the connections that have made no request. net/http would wait 5 s for one, only to drop it.
func (s *Server) closeUnused() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for element := s.idle.Front(); element != nil; element = element.Next() {
		if idle := element.Value.(idleConn); idle.unused {
			_ = idle.Close()
		}
	}
}

// Close ends every connection at once.
func (s *Server) Close() error { return s.http.Close() }

// listener holds a new connection back while the server has all that it may keep open.
type listener struct {
	net.Listener
	server *Server
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	for outOfFiles(err) && l.server.closeIdle() {
		accepted, err = l.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	if !l.server.awaitVacancy() {
		_ = accepted.Close()
		return nil, net.ErrClosed
	}
	if tcp, ok := accepted.(*net.TCPConn); ok {
		limitStall(tcp, stallTimeout)
		accepted = &conn{TCPConn: tcp, open: &l.server.open}
	}
	return l.server.withTLS(accepted), nil
}

func outOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (s *Server) withTLS(c net.Conn) net.Conn {
	if s.tls == nil {
		return c
	}
	return &eitherConn{Conn: c, config: s.tls}
}

func (l listener) Close() error {
	close(l.server.closed) // net/http closes a listener once only
	return l.Listener.Close()
}

// track follows a connection. It counts as idle until the whole of a request's header has come.
func (s *Server) track(c net.Conn, state http.ConnState) {
	if socket, ok := socketOf(c); ok {
		socket.setBusy(state != http.StateNew && state != http.StateIdle)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	element, known := s.conns[c]
	if !known && state != http.StateNew {
		return // it has given way
	}
	if element != nil {
		s.idle.Remove(element)
	}
	switch state {
	case http.StateActive:
		s.conns[c] = nil
		return
	case http.StateNew:
		s.conns[c] = s.idle.PushBack(idleConn{Conn: c, from: time.Now().Add(firstWord), unused: true})
		s.open.Add(1)
	case stateDistrusted:
		s.conns[c] = s.idle.PushBack(idleConn{Conn: c, from: time.Now().Add(firstWord)})
	case http.StateIdle:
		s.conns[c] = s.idle.PushBack(idleConn{Conn: c, from: time.Now()})
	default:
		delete(s.conns, c)
		s.open.Add(-1)
	}
	select {
	case s.vacant <- struct{}{}:
	default:
	}
}

// distrustBodies counts a connection whose request has a body as idle, until the handler reads that. A
// handler reads only the bodies of those it trusts, but net/http waits for any other before it replies.
func (s *Server) distrustBodies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			c := r.Context().Value(connKey{}).(net.Conn)
			s.track(c, stateDistrusted)
			r = new(*r) // net/http must find its own body in the original
			r.Body = wantedBody{r.Body, sync.OnceFunc(func() { s.track(c, http.StateActive) })}
		}
		next.ServeHTTP(w, r)
	})
}

// stateDistrusted is that of a connection whose request has a body that nobody has asked for.
const stateDistrusted http.ConnState = -1

// wantedBody says when it is read.
type wantedBody struct {
	io.ReadCloser
	wanted func()
}

func (b wantedBody) Read(p []byte) (int, error) {
	b.wanted()
	return b.ReadCloser.Read(p)
}

func (s *Server) awaitVacancy() bool {
	for s.open.Load() >= s.most && !s.closeIdle() {
		select {
		case <-s.vacant:
		case <-time.After(firstWord / 10):
		case <-s.closed:
			return false
		}
	}
	return true
}

// closeIdle closes the connection that has been idle longest, if there is one.
func (s *Server) closeIdle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for element := s.idle.Front(); element != nil; element = element.Next() {
		idle := element.Value.(idleConn)
		if idle.from.After(now) {
			continue
		}
		s.idle.Remove(element)
		delete(s.conns, idle.Conn)
		s.open.Add(-1)
		_ = idle.Close()
		return true
	}
	return false
}

// limitSendTime gives the client a fair time to take a reply of the given size.
func limitSendTime(w http.ResponseWriter, size int) {
	_ = http.NewResponseController(w).SetWriteDeadline(sendDeadline(size)) // fails only where there is no connection
}

func sendDeadline(size int) time.Time {
	return time.Now().Add(sendGrace + time.Duration(size)*time.Second/slowestRate)
}

// fileLimit is how many files the process can have open.
func fileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024
	}
	return int(min(limit.Cur, 1<<30))
}
