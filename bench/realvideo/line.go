//go:build linux

package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/sleep"
)

// A viewer's line. Chromium's own throttling would not do, since it lets a server's time overlap the round trip.
const (
	roundTrip      = 40 * time.Millisecond
	bytesPerSecond = 25_000_000 / 8
	burstBytes     = 32 << 10
)

// line is a web site for one viewing. It has the players' scripts, and passes requests for titles to a node over a viewer's line.
type line struct {
	*httptest.Server
	node    *httputil.ReverseProxy
	limiter *rate.Limiter
	began   func() time.Time // at the first request for a title
}

func newLine(node *url.URL) *line {
	// With no X-Forwarded-For, the node serves unsigned URLs.
	asLocalProgram := func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = node.Scheme, node.Host }
	l := &line{
		node:    &httputil.ReverseProxy{Rewrite: asLocalProgram},
		limiter: rate.NewLimiter(bytesPerSecond, burstBytes),
		began:   sync.OnceValue(time.Now),
	}
	l.node.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	site := http.NewServeMux()
	site.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><meta charset="utf-8"><body>`)
	})
	site.Handle("/npm/", http.StripPrefix("/npm", http.FileServer(http.Dir("node_modules"))))
	site.Handle("/test/", http.FileServer(http.Dir(".")))
	site.Handle("/bench/", http.FileServer(http.Dir(".")))
	site.HandleFunc("/titles/", l.forward)
	l.Server = httptest.NewServer(site)
	return l
}

func (l *line) forward(w http.ResponseWriter, r *http.Request) {
	asked := time.Since(l.began())
	if *trace {
		defer func() {
			folders := strings.Split(r.URL.Path, "/")
			fmt.Printf("  %5d to %5d ms  %-20s %s\n", asked.Milliseconds(), time.Since(l.began()).Milliseconds(),
				strings.Join(folders[len(folders)-2:], "/"), w.Header().Get("Server-Timing"))
		}()
	}
	sleep.For(r.Context(), roundTrip/2)
	l.node.ServeHTTP(&slowReply{w, r.Context(), l.limiter}, r)
}

// slowReply reaches the viewer half a round trip late, and at the line's rate.
type slowReply struct {
	http.ResponseWriter
	ctx     context.Context
	limiter *rate.Limiter
}

func (s *slowReply) WriteHeader(status int) {
	sleep.For(s.ctx, roundTrip/2)
	s.ResponseWriter.WriteHeader(status)
}

func (s *slowReply) Write(data []byte) (written int, _ error) {
	for written < len(data) {
		size := min(len(data)-written, burstBytes/2)
		if err := s.limiter.WaitN(s.ctx, size); err != nil {
			return written, err
		}
		n, err := s.ResponseWriter.Write(data[written : written+size])
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
