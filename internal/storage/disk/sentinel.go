package disk

import (
	"os"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/storage/room"
)

// Sentinel notices a hang of another disk than the store's, such as the one with the node's log and ledger.
// It touches and syncs a file there, and has no timer of its own. A nil Sentinel never finds a hang.
type Sentinel struct {
	touch   func()
	measure func() room.Space

	mu    sync.Mutex
	began time.Time     // of the last probe
	done  chan struct{} // is closed when that ends

	space     room.Space
	measured  time.Time
	measuring bool
}

// SentinelAt watches the disk of a file that exists. It gives nil if the store is there too, and so watches it already.
func (s *Store) SentinelAt(path string) *Sentinel {
	volume := volumeOf(s.disk, path)
	if volume == volumeOf(s.disk, s.files.root) {
		return nil
	}
	measure := func() room.Space {
		usage, _ := s.disk.GetDiskUsage(path) // or it is unknown
		return room.Space{Volume: volume, Free: usage.AvailBytes, Total: usage.TotalBytes}
	}
	return &Sentinel{touch: func() { touch(path) }, measure: measure}
}

// Space gives the last measure of the disk's room, and never waits for it. It must be polled, like Stalled.
func (s *Sentinel) Space() room.Space {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.measuring && time.Since(s.measured) >= probeEvery {
		s.measuring = true
		go func() {
			space := s.measure()
			s.mu.Lock()
			defer s.mu.Unlock()
			s.space, s.measured, s.measuring = space, time.Now(), false
		}()
	}
	return s.space
}

// touch takes as long as a write would, but needs no room. Whoever really writes to the disk reports its errors.
func touch(path string) {
	_ = os.Chtimes(path, time.Time{}, time.Now())
	if file, err := os.Open(path); err == nil {
		_ = file.Sync()
		_ = file.Close()
	}
}

// Stalled never waits for the disk. It must be polled, since it also begins the probes.
func (s *Sentinel) Stalled() bool {
	if s == nil {
		return false
	}
	began, done := s.probe(idleProbeEvery)
	return !isClosed(done) && time.Since(began) >= stallAfter
}

// Hangs is Stalled, after a probe that tests the disk now.
func (s *Sentinel) Hangs() bool {
	if s == nil {
		return false
	}
	for asked := time.Now(); ; {
		began, done := s.probe(0)
		select {
		case <-done:
		case <-time.After(time.Until(began.Add(stallAfter))):
		}
		if !isClosed(done) {
			return true
		}
		if !began.Before(asked) { // an earlier probe may have got past the disk just in time
			return false
		}
	}
}

// probe gives the last probe. It first begins one, unless that is still running or is younger than maxAge.
func (s *Sentinel) probe(maxAge time.Duration) (began time.Time, done <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	running := s.done != nil && !isClosed(s.done)
	if !running && time.Since(s.began) >= maxAge {
		next := make(chan struct{})
		s.began, s.done = time.Now(), next
		go func() {
			defer close(next)
			s.touch()
		}()
	}
	return s.began, s.done
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
