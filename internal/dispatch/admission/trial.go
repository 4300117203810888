package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A client that fetches two saved segments in a row may be a viewer, who will need encodes in a minute.
// It may as well be a cache warmer, which does that for twenty titles a second and would book every slot. Only time
// tells them apart: a few seconds later a viewer is further on, or at least still uses its ticket. Until then its
// stream is on trial, and is booked by the share of such streams that lately passed. So a flood of viewers counts in
// full at once, and a crawler soon holds nothing.

const (
	// leastTrial is longer than a client takes to fetch a few saved segments, and shorter than it takes to play one.
	leastTrial = media.SegmentLength / 2
	// trialMemory is the number of trials over which that share is averaged.
	trialMemory = 16
)

// trial is what is known of whether anybody plays a stream.
type trial struct {
	began   time.Time
	nearest int // the fewest saved segments that were left
	passed  bool
	counted bool          // in the share
	viewer  wire.ViewerID // who began it, if it has a ticket
}

// failedTrials is the share of the last trials that failed. A crawler of one kind says nothing of viewers of the other.
type failedTrials struct{ withTickets, without float64 }

func (f *failedTrials) like(t *trial) *float64 {
	if t.viewer != 0 {
		return &f.withTickets
	}
	return &f.without
}

// try continues the trial of a booking with its next stream, and gives the share of its price that counts.
func (s *streams) try(now time.Time, t *trial, next *Stream) (share float64) {
	if t.began.IsZero() {
		t.began, t.nearest, t.viewer = now, next.In, next.Viewer
	}
	age := now.Sub(t.began)
	sameTicket := t.viewer != 0 && t.viewer == next.Viewer
	playsOn := sameTicket || next.In < t.nearest
	if playsOn && age >= leastTrial {
		t.passed = true
	}
	t.nearest = min(t.nearest, next.In)
	if !t.passed && age < streamFor {
		return 1 - *s.failedTrials.like(t)
	}
	s.endTrial(t)
	if t.passed {
		return 1
	}
	return 0
}

func (s *streams) endTrial(t *trial) {
	if t.began.IsZero() || t.counted {
		return
	}
	t.counted = true
	failed := s.failedTrials.like(t)
	*failed -= *failed / trialMemory
	if !t.passed {
		*failed += 1.0 / trialMemory
	}
}
