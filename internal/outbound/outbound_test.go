package outbound

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// balancer is a listener in memory. Once it is replaced, its earlier connections lose all that is sent.
type balancer struct {
	accepted chan net.Conn
	replaced atomic.Bool
}

func (b *balancer) Accept() (net.Conn, error) {
	conn, open := <-b.accepted
	if !open {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (b *balancer) Close() error {
	close(b.accepted)
	return nil
}

func (*balancer) Addr() net.Addr { return &net.TCPAddr{} }

func (b *balancer) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	b.accepted <- far
	if b.replaced.Load() {
		return near, nil
	}
	return mortal{near, &b.replaced}, nil
}

type mortal struct {
	net.Conn
	dead *atomic.Bool
}

func (m mortal) Write(p []byte) (int, error) {
	if m.dead.Load() {
		return len(p), nil
	}
	return m.Conn.Write(p)
}

func TestDeadConnectionsCostOnlyOneRequest(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var protocols http.Protocols
			protocols.SetHTTP1(!http2)
			protocols.SetUnencryptedHTTP2(http2)
			front := &balancer{accepted: make(chan net.Conn)}
			slow := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
			server := http.Server{Handler: slow, Protocols: &protocols, ReadHeaderTimeout: time.Hour}
			go func() { _ = server.Serve(front) }()
			defer server.Close()

			transport := New()
			transport.Proxy, transport.DialContext, transport.Protocols = nil, front.dial, &protocols
			call := func() error {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				response, err := transport.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodGet, "http://receiver.test/", nil))
				if err != nil {
					return err
				}
				return response.Body.Close()
			}
			var calls sync.WaitGroup
			for range 2 {
				calls.Go(func() { assert.NoError(t, call()) })
			}
			calls.Wait()

			front.replaced.Store(true)
			require.Error(t, call())
			time.Sleep(time.Second)
			assert.NoError(t, call(), "HTTP/2: %v", http2)
		})
	}
}
