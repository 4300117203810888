package origin

// Each viewer's URLs have its own ticket in their queries. A CDN that keys on the query therefore shares no segment,
// and nothing fails: the origin only sends far more bytes. The sign of it is one proxy that fetches
// the same segment again and again, each time with another ticket. Titles' first segments are a fair sample.

import (
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	proxyFetchesKept = 4096
	// A cache may miss twice within cacheFills, and may have evicted a segment after cacheKeeps.
	cacheFills, cacheKeeps = 10 * time.Second, 10 * time.Minute
	// chanceRepeats is how often a cache may fetch a segment again in between, as from several of its servers.
	chanceRepeats = 2
)

// unsharedWatch notices such a CDN.
type unsharedWatch struct {
	log      *slog.Logger
	warnings rate.Sometimes
	count    prometheus.Counter

	mu      sync.Mutex
	fetches *simplelru.LRU[proxyAndSegment, proxyFetch]
}

type proxyAndSegment struct {
	proxy   netip.Addr
	via     string
	segment media.Key
}

type proxyFetch struct {
	at      time.Time
	viewer  wire.ViewerID
	repeats int
}

func newUnsharedWatch(cfg Config) *unsharedWatch {
	fetches, _ := simplelru.NewLRU[proxyAndSegment, proxyFetch](proxyFetchesKept, nil) // fails only for a size below 1
	count := promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "wick_origin_unshared_fetches_total",
		Help: "First segments that one proxy kept fetching for each viewer, as a CDN does whose cache key has the query.",
	})
	return &unsharedWatch{log: cfg.Log, warnings: rate.Sometimes{Interval: time.Hour}, count: count, fetches: fetches}
}

// note takes a request for a segment that is about to be sent.
func (u *unsharedWatch) note(r *http.Request, segment media.Key, viewer wire.ViewerID) {
	if segment.Index != 0 || viewer == 0 {
		return
	}
	via := r.Header.Get("Via") + r.Header.Get("Cdn-Loop")
	whole := r.Method == http.MethodGet && r.Header["Range"] == nil
	if via == "" || !whole {
		return
	}
	const longestVia = 256
	remote, _ := netip.ParseAddrPort(r.RemoteAddr)
	if u.repeats(proxyAndSegment{remote.Addr(), strings.Clone(via[:min(len(via), longestVia)]), segment}, viewer) <= chanceRepeats {
		return
	}
	u.count.Inc()
	u.warnings.Do(func() {
		u.log.Warn("a proxy fetches the same segment for each viewer; if it is a cache, leave the query out of its key", "proxy", remote.Addr())
	})
}

// repeats counts the times in a row that a proxy has fetched a segment which it should have had.
func (u *unsharedWatch) repeats(key proxyAndSegment, viewer wire.ViewerID) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	last, _ := u.fetches.Get(key)
	since := time.Since(last.at)
	if since < cacheFills || viewer == last.viewer {
		return 0
	}
	fetch := proxyFetch{at: time.Now(), viewer: viewer}
	if since < cacheKeeps {
		fetch.repeats = last.repeats + 1
	}
	u.fetches.Add(key, fetch)
	return fetch.repeats
}
