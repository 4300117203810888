package bucket

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidKeysOutlastAnOutageOfTheirService(t *testing.T) {
	for _, role := range []string{webIdentity, container, instance} {
		t.Run(role, func(t *testing.T) {
			p := newPlatform(t)
			p.offer(t, role)
			var down atomic.Bool
			var refused atomic.Int64
			dialForRole = func(context.Context, string, string) (net.Conn, error) {
				if down.Load() {
					refused.Add(1)
					time.Sleep(time.Second)
					return nil, errors.New("the service is down")
				}
				return inMemory(p.routes(t)), nil
			}
			synctest.Test(t, func(t *testing.T) {
				keys, err := keysOfRole(role)
				require.NoError(t, err)
				requireKey := func(want string) {
					began := time.Now()
					got, err := keys.GetWithContext(nil)
					require.NoError(t, err)
					require.Equal(t, want, got.AccessKeyID)
					require.Zero(t, time.Since(began))
					time.Sleep(100 * time.Millisecond)
				}
				requireKey("KEY1")
				down.Store(true)
				time.Sleep(55 * time.Minute)
				for range 100 {
					requireKey("KEY1")
				}
				require.InDelta(t, 6, refused.Load(), 4, "requests in 10 s")

				time.Sleep(time.Minute) // so that no request began during the outage and ends after it
				down.Store(false)
				requireKey("KEY1")
				requireKey("KEY2")

				down.Store(true)
				time.Sleep(time.Hour)
				_, err = keys.GetWithContext(nil)
				require.ErrorContains(t, err, "the service is down")
			})
		})
	}
}

// inMemory gives a connection on which a handler answers one request.
func inMemory(handler http.Handler) net.Conn {
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		request, err := http.ReadRequest(bufio.NewReader(server))
		if err != nil {
			return
		}
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, request)
		_ = reply.Result().Write(server) // the client notices
	}()
	return client
}
