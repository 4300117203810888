package source_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/source"
)

// requirePasses checks that a fault refuses an import, but only holds up a title that has been imported.
func requirePasses(t *testing.T, l *source.Library, location, cause string, fault *atomic.Bool) {
	examined, err := l.Examine(t.Context(), location)
	require.NoError(t, err)
	record := examined.Record()
	examined.Close()
	reader := newLibrary(t)
	reader.Transport().TLSClientConfig = l.Transport().TLSClientConfig.Clone()

	fault.Store(true)
	_, err = readAll(open(t, reader, record))
	require.ErrorIs(t, err, encode.ErrSourceUnavailable)
	require.NotErrorIs(t, err, encode.ErrSource)
	require.ErrorContains(t, err, cause)
	_, err = reader.Examine(t.Context(), location)
	require.ErrorIs(t, err, encode.ErrSource)

	fault.Store(false)
	require.Eventually(t, func() bool {
		_, err := readAll(open(t, reader, record))
		return err == nil
	}, time.Minute, time.Millisecond)
}

func TestAnExpiredCertificateBreaksNoTitle(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(newServer(t))
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	var expired atomic.Bool
	l := newLibrary(t)
	l.Transport().TLSClientConfig = &tls.Config{RootCAs: roots, Time: func() time.Time {
		if expired.Load() {
			return server.Certificate().NotAfter.Add(time.Hour)
		}
		return server.Certificate().NotBefore
	}}
	requirePasses(t, l, server.URL+"/film.mp4", "certificate has expired", &expired)
}

func TestADisabledKMSKeyBreaksNoTitle(t *testing.T) {
	server, _ := mockBucket(t)
	var disabled atomic.Bool
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		return disabled.Load() && r.Header.Get("Range") != "" && refuse(400, "KMS.DisabledException", "")(w, r)
	})
	requirePasses(t, newLibrary(t), mocked, "KMS.DisabledException", &disabled)
}

func TestARedirectToTheSameServerKeepsThePassword(t *testing.T) {
	t.Parallel()
	server := newServer(t)
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if _, password, _ := r.BasicAuth(); password != "hush" {
			return answer(http.StatusUnauthorized)(w, r)
		}
		if r.URL.Path == "/moved.mp4" {
			return false
		}
		http.Redirect(w, r, "http://"+r.Host+"/moved.mp4", http.StatusMovedPermanently)
		return true
	})
	record := examine(t, strings.Replace(server.url, "//", "//user:hush@", 1))
	requireContent(t, open(t, newLibrary(t), record))
}

func TestAReadLeavesIdleConnectionsThatAFirewallForgot(t *testing.T) {
	t.Parallel()
	const idle = 8
	type openedEarlier struct{}
	var forgotten atomic.Bool
	var together sync.WaitGroup
	together.Add(idle)
	film := newServer(t)
	film.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/together" {
			together.Done()
			together.Wait()
			return true
		}
		return forgotten.Load() && r.Context().Value(openedEarlier{}).(bool) && silence(w, r)
	})
	server := httptest.NewUnstartedServer(film)
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, openedEarlier{}, !forgotten.Load())
	}
	server.Start()
	t.Cleanup(server.Close)
	record, l := examine(t, server.URL+"/film.mp4"), newLibrary(t)
	var requests sync.WaitGroup
	for range idle {
		requests.Go(func() {
			reply, err := (&http.Client{Transport: l.Transport()}).Get(server.URL + "/together")
			if assert.NoError(t, err) {
				reply.Body.Close()
			}
		})
	}
	requests.Wait()

	forgotten.Store(true)
	requireContent(t, open(t, l, record))
}
