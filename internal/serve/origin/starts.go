package origin

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	// retryWithin is how soon a request must follow one that failed to count as its retry.
	retryWithin = 3 * time.Second
	// leastMissed is the wait from which a start that got nothing is timed as well as counted. A
	// viewer who left sooner has not shown that the start was slow, nor that it was quick.
	leastMissed = time.Second
)

// promised is how long a start may take, by its warmth.
var promised = map[bool]time.Duration{true: time.Second, false: 3 * time.Second}

// startTimer times each start once: from its first request, through any retries, until it gets
// its segment or its viewer gives up. Only video is timed, so that audio does not count it twice.
type startTimer struct {
	metrics *metrics
	hear    func(warm bool, wait time.Duration)
	late    func(cause string, id media.TitleID)

	mu     sync.Mutex
	failed map[startKey][]*attempt // whose viewers may yet retry, oldest first
}

// startKey leaves out the rung, since a player may retry on a lower one.
type startKey struct {
	viewer netip.Addr
	title  media.TitleID
	kind   media.Kind
	index  uint32
}

// attempt is one request for a segment.
type attempt struct {
	key   startKey
	began time.Time // that of the first request, if this one retries a start
	retry bool
	cold  bool
}

func (s *startTimer) begin(viewer netip.Addr, key media.Key, now time.Time) attempt {
	a := attempt{key: startKey{viewer, key.Title.Base(), key.Rendition.Kind(), key.Index}, began: now}
	s.mu.Lock()
	defer s.mu.Unlock()
	if earlier := s.failed[a.key]; len(earlier) > 0 {
		a = *earlier[0]
		a.retry = true
		s.forget(earlier[0])
	}
	return a
}

// end takes a request's outcome. starts says whether it looked like the beginning of playback.
func (s *startTimer) end(a attempt, starts, warm, served bool) {
	belongsToStart := starts || a.retry
	if !belongsToStart || a.key.kind != media.Video {
		return
	}
	a.cold = a.cold || !warm
	wait := time.Since(a.began)
	if served {
		s.observe(!a.cold, wait)
		if limit := promised[!a.cold]; wait > limit {
			s.late("a "+temperature(!a.cold)+" start took more than "+limit.String(), a.key.title)
		}
		return
	}
	failed := a // so that a request that is served allocates nothing
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed[a.key] = append(s.failed[a.key], &failed)
	time.AfterFunc(retryWithin, func() {
		s.mu.Lock()
		gaveUp := s.forget(&failed)
		s.mu.Unlock()
		if !gaveUp {
			return
		}
		s.metrics.abandoned.Inc()
		if wait >= leastMissed {
			s.observe(!failed.cold, wait)
		}
	})
}

func (s *startTimer) forget(a *attempt) (found bool) {
	list := s.failed[a.key]
	at := slices.Index(list, a)
	switch {
	case at < 0:
		return false
	case len(list) == 1:
		delete(s.failed, a.key)
	default:
		s.failed[a.key] = slices.Delete(list, at, at+1)
	}
	return true
}

func (s *startTimer) observe(warm bool, wait time.Duration) {
	s.metrics.starts[warm].Observe(wait.Seconds())
	if s.hear != nil {
		s.hear(warm, wait)
	}
}
