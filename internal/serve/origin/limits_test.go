package origin

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func tight(c *Config) { c.Limits = Limits{ColdPerTitle: 2, ColdPerAddress: 3} }

// crowd makes n requests at once from one address, and returns how long they took.
func crowd(t *testing.T, w *world, n int, path func(i int) string) time.Duration {
	began := time.Now()
	var requests sync.WaitGroup
	for i := range n {
		requests.Go(func() { assert.Equal(t, http.StatusOK, w.get(path(i)).Code) })
	}
	requests.Wait()
	return time.Since(began)
}

func ofFilm(i int) string { return fmt.Sprintf("/titles/film/720p/%d.m4s", i) }

func TestGreedyAddressWaitsAndOthersDoNot(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		time.AfterFunc(time.Millisecond, func() {
			r := request(http.MethodGet, ofFilm(500))
			r.RemoteAddr = "192.0.2.77:1000"
			assert.Contains(t, w.do(r).Header().Get("Server-Timing"), "total;dur=300.0")
		})
		require.Equal(t, 5*w.encodeTime, crowd(t, w, 10, ofFilm))
		require.Equal(t, 2*w.encodeTime, crowd(t, w, 4, func(i int) string {
			return fmt.Sprintf("/titles/%s/360p/%d.m4s", []string{"film", "other"}[i%2], i)
		}))
		require.Empty(t, w.allowance.titles.accounts)
		require.Empty(t, w.allowance.addresses.accounts)
	}, tight)
}

func TestPremiereBehindOneAddressIsNotDelayed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		require.Equal(t, w.encodeTime, crowd(t, w, 3000, func(i int) string { return ofFilm(i % 2) }))
	}, tight)
}

func TestHangingUpDoesNotFreeTheAllowanceAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for i := range 50 {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			w.do(request(http.MethodGet, ofFilm(i)).WithContext(ctx))
			cancel()
		}
		require.Equal(t, 2, w.orders)
		time.Sleep(abandonedFor)
		synctest.Wait()
		require.Empty(t, w.allowance.titles.accounts)
	}, tight)
}

func TestViewerAddress(t *testing.T) {
	limits := Limits{TrustedProxies: func() []netip.Prefix { return []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")} }}
	for _, c := range []struct{ remote, forwarded, want string }{
		{"192.0.2.1:5", "198.51.100.1", "192.0.2.1"},
		{"10.0.0.1:5", "203.0.113.9, 198.51.100.1, 10.0.0.2", "198.51.100.1"},
		{"[::ffff:10.0.0.1]:5", "198.51.100.1", "198.51.100.1"},
		{"10.0.0.1:5", "198.51.100.1:4711, 10.0.0.2:80", "198.51.100.1"},
		{"10.0.0.1:5", "[2001:db8:1:2::7]:4711", "2001:db8:1:2::"},
		{"10.0.0.1:5", "unknown", "10.0.0.1"},
		{"10.0.0.1:5", "10.0.0.2", "10.0.0.2"},
		{"[2001:db8:1:2:3:4:5:6]:5", "", "2001:db8:1:2::"},
	} {
		r := request(http.MethodGet, "/", "X-Forwarded-For", c.forwarded)
		r.RemoteAddr = c.remote
		require.Equal(t, c.want, limits.viewer(r).String())
	}
}
