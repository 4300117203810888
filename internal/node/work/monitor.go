package work

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// monitor serves /metrics and /readyz, for whichever session is the latest.
type monitor struct {
	server  http.Server
	session atomic.Pointer[session]
}

// newMonitor serves nothing if listener is nil.
func newMonitor(listener net.Listener) *monitor {
	mux := http.NewServeMux()
	m := &monitor{server: http.Server{Handler: mux, ReadTimeout: 10 * time.Second}}
	mux.HandleFunc("GET /metrics", m.serveMetrics)
	mux.HandleFunc("GET /readyz", m.serveReady)
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	if listener != nil {
		go func() { _ = m.server.Serve(listener) }() // it ends with close
	}
	return m
}

func (m *monitor) close() { _ = m.server.Close() }

func (m *monitor) watch(s *session) {
	s.metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	m.session.Store(s)
}

func (m *monitor) serveMetrics(w http.ResponseWriter, r *http.Request) {
	if s := m.session.Load(); s != nil {
		promhttp.HandlerFor(s.metrics, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	}
}

func (m *monitor) serveReady(w http.ResponseWriter, _ *http.Request) {
	s := m.session.Load()
	if s == nil || !s.cluster.InTouch() {
		http.Error(w, "no coordinator is in reach", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}
