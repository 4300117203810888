// Package sources has a server of media files that can be slow or fail, for the tests of what a cluster
// does about its sources and for the benchmarks.
package sources

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

// A Fault may answer a request in the store's place, and reports whether it did.
type Fault func(http.ResponseWriter, *http.Request) (answered bool)

// Store is an HTTP server on loopback.
type Store struct {
	URL      string
	Requests atomic.Int64
	Sent     atomic.Int64 // bytes

	server *httptest.Server
	fault  atomic.Pointer[Fault]
}

// NewStore serves what a handler does.
func NewStore(files http.Handler) *Store {
	s := &Store{}
	s.Suffer(nil)
	s.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.Requests.Add(1)
		w = counting{w, &s.Sent}
		if fault := *s.fault.Load(); fault == nil || !fault(w, r) {
			files.ServeHTTP(w, r)
		}
	}))
	s.URL = s.server.URL
	return s
}

// Suffer puts a fault, or none, before all further requests.
func (s *Store) Suffer(f Fault) { s.fault.Store(&f) }

// Close ends the server, and the requests that it has left unanswered.
func (s *Store) Close() {
	s.Suffer(nil)
	s.server.CloseClientConnections()
	s.server.Close()
}

// Delay holds back the first byte of each answer.
func Delay(d time.Duration) Fault {
	return func(_ http.ResponseWriter, r *http.Request) bool { return !sleep.For(r.Context(), d) }
}

// Refuse answers with a status whenever a condition holds.
func Refuse(status int, when func(*http.Request) bool) Fault {
	return func(w http.ResponseWriter, r *http.Request) bool {
		refused := when(r)
		if refused {
			w.WriteHeader(status)
		}
		return refused
	}
}

type counting struct {
	http.ResponseWriter
	total *atomic.Int64
}

func (c counting) Write(p []byte) (int, error) {
	n, err := c.ResponseWriter.Write(p)
	c.total.Add(int64(n))
	return n, err
}

// Unwrap lets an http.ResponseController flush.
func (c counting) Unwrap() http.ResponseWriter { return c.ResponseWriter }
