package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// A seek throws away what was made ahead of its viewer, and then needs two segments at once. The bound on bookings
// leaves room for the usual few. An audience that seeks more books the rest, and does so for its newcomers too, who
// have yet to show the habit.
const (
	// seekWaste is how many segments a seek costs, beside those that are played.
	seekWaste = 3
	// usualSeekEvery is the time between one viewer's seeks that needs no booking.
	usualSeekEvery = time.Minute
	seekMemory     = 15 * time.Second
)

// noteSeek counts a seek once its viewer plays on, which a crawler never does.
func (s *streams) noteSeek(now time.Time, next *Stream) {
	if s.at[next.Key.At(next.Key.Index-1)].Seeks && !next.Starts {
		s.seeks = tally{s.seeks.read(now, seekMemory) + next.Price.Seconds()*(1-next.Saved), now}
	}
}

// wastedBySeeks is the slot time in a segment's length that seeks take beyond the usual. Call it at each review.
func (s *streams) wastedBySeeks(now time.Time) time.Duration {
	played := now.Sub(s.played.at)
	if played > seekMemory { // it is the first
		played = 0
	}
	s.played = tally{s.played.read(now, seekMemory) + s.price[0].Seconds()*played.Seconds(), now}
	// A young audience has had little time to seek, so this goes by the time that it has played, with some added against chance.
	perSecond := s.seeks.read(now, seekMemory) / (s.played.count + s.price[0].Seconds()*media.SegmentLength.Seconds() + 1)
	excess := max(0, perSecond-1/usualSeekEvery.Seconds())
	return scale(s.price[0], seekWaste*excess*media.SegmentLength.Seconds())
}
