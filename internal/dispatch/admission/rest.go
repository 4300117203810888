package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Many players fill their buffers, and then ask for nothing until little is left. So a silent viewer stays booked until
// what it has fetched would have run out. But most who fall silent have left, and half a minute for each of them would
// cost every evening a tenth of its slots. So one that has never been seen to rest is booked by the share of such
// viewers that lately came back.

// restMemory is the number of silences over which that share is averaged.
const restMemory = 16

// rest is what is known of a stream's silences.
type rest struct {
	runsOut  time.Time
	habitual bool // its viewer has come back from one
	silent   bool
	// The stream's prices as the present silence began.
	price, least time.Duration
}

// departures is the share of the last first silences from which nobody came back.
type departures struct{ withTickets, without float64 }

func (d *departures) like(s *stream) *float64 {
	if s.Viewer != 0 {
		return &d.withTickets
	}
	return &d.without
}

func (d *departures) note(s *stream, left float64) {
	if s.rest.silent && !s.rest.habitual && s.rest.price > 0 {
		share := d.like(s)
		*share += (left - *share) / restMemory
	}
}

// fallSilent takes a stream that has not been renewed for streamFor. It ends, or is looked at again as much later.
func (s *streams) fallSilent(now time.Time, old stream) {
	s.drop(old.Key)
	if old.rest.runsOut.Sub(now) < media.SegmentLength {
		s.departures.note(&old, 1)
		s.endTrial(&old.trial)
		return
	}
	if !old.rest.silent {
		old.rest.silent, old.rest.price, old.rest.least = true, old.Price, old.Least
	}
	share := 1 - *s.departures.like(&old)
	if old.rest.habitual {
		share = 1
	}
	old.Price, old.Least, old.spared = scale(old.rest.price, share), scale(old.rest.least, share), 0
	old.Buffer, old.Starts, old.until = AmpleBuffer, false, now.Add(streamFor)
	s.add(old)
}

// wake ends a stream whose viewer has asked for more, and reports whether that viewer has ever rested.
func (s *streams) wake(key media.Key) (rests bool) {
	old, booked := s.at[key]
	if !booked {
		return false
	}
	s.drop(key)
	s.departures.note(&old, 0)
	return old.rest.silent || old.rest.habitual
}
