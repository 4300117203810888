package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// streamFor is how long a viewer may ask for nothing before it is taken to rest, or to have left. See rest.go.
	streamFor = media.SegmentLength * 3 / 2
	// stays is how many segments a viewer is taken to play on for, on average. Too many is the safer mistake.
	stays = 150
)

// streams is the work that viewers who are watching will cause. Each is known by the first unsaved segment ahead of
// it, so viewers who share an encode count once, and one who is playing saved segments counts before it gets there.
type streams struct {
	at         map[media.Key]stream
	due        map[moment]int                  // counts the streams that are about to ask for video
	expires    []expiry                        // oldest first
	price      [wire.Horizon + 1]time.Duration // by the saved segments that come first
	least      time.Duration                   // of those that have none of those, at their cheapest rungs
	spared     time.Duration                   // what steering has taken off their prices
	unbuffered time.Duration                   // their prices, each as far as its buffer falls short of ample
	starting   time.Duration                   // the prices of those that have yet to play on
	steerable  time.Duration                   // what steering could still take off their prices

	failedTrials failedTrials
	departures   departures
	// seeks adds up the prices of recent seeks, and played those of all streams for each second.
	seeks, played tally

	// A new coordinator hears of each stream within a segment's length. Until then it counts on what its predecessor had.
	inherited   float64 // slots
	inheritedAt time.Time
}

// Stream is a viewer on its way to an unsaved segment.
type Stream struct {
	Key    media.Key
	In     int // saved segments that come first
	Viewer wire.ViewerID
	Price  time.Duration  // of a segment
	Least  time.Duration  // and of one in the cheapest rung
	Saved  float64        // the share of the segments from Key on that need no encode
	Faster float64        // by how much its viewer plays faster than the usual speed: 1 at twice that
	Plan   *media.Plan    // if it is of video
	Buffer time.Duration  // that its viewer holds
	Holds  time.Duration  // how long its viewer can play without asking again
	Starts bool           // its viewer has yet to play on
	Seeks  bool           // and has played before
	Lost   bool           // its last segment was saved, but had to be made again
	Stock  *media.RungSet // if it was read, the rungs that are saved ahead

	spared    time.Duration
	steerable bool
}

// rate is how many segments must be made for the stream in a segment's length.
func (s *Stream) rate() float64 { return (1 - s.Saved) * (1 + s.Faster) }

type stream struct {
	Stream
	shared bool // several viewers are on their way
	until  time.Time
	trial  trial
	rest   rest
}

// moment is a segment of a title's video, in whichever rung.
type moment struct {
	title media.TitleID
	index uint32
}

// count adds a stream to the totals, or takes it out.
func (s *streams) count(of stream, change int) {
	for _, price := range [...]*time.Duration{&of.Price, &of.Least, &of.spared} {
		*price = scale(*price, of.rate())
	}
	s.price[of.In] += time.Duration(change) * of.Price
	if of.In > 0 {
		return
	}
	s.spared += time.Duration(change) * of.spared
	missing := max(0, 1-float64(of.Buffer)/float64(AmpleBuffer))
	s.unbuffered += time.Duration(change) * scale(of.Price, missing)
	s.least += time.Duration(change) * of.Least
	if of.Starts {
		s.starting += time.Duration(change) * of.Price
	}
	if of.steerable && !of.shared {
		s.steerable += time.Duration(change) * (of.Price - of.Least)
	}
	if of.Key.Rendition.Kind() != media.Video {
		return
	}
	m := moment{of.Key.Title.Base(), of.Key.Index}
	s.due[m] += change
	if s.due[m] == 0 {
		delete(s.due, m)
	}
}

type expiry struct {
	key   media.Key
	until time.Time
}

// Watch books a stream. Its viewer has left the one that it was on.
func (c *Controller) Watch(now time.Time, next Stream) { c.book(now, next, trial{}) }

func (c *Controller) book(now time.Time, next Stream, t trial) {
	next.In = min(next.In, wire.Horizon)
	s := &c.streams
	old, known := s.at[next.Key]
	joins := known && old.Viewer != next.Viewer
	s.noteSeek(now, &next)
	rests := c.move(now, &next)
	if next.Price > 0 && next.Plan != nil {
		audio := audioPrice(next.Plan)
		next.Price, next.Least = next.Price+audio, next.Least+audio
	}
	rests = s.wake(next.Key.At(next.Key.Index-1)) || rests
	rests = s.wake(next.Key) || rests

	s.add(stream{
		Stream: next, shared: old.shared || joins, until: now.Add(streamFor), trial: t,
		rest: rest{runsOut: now.Add(min(next.Holds, wire.LongestRest)), habitual: rests},
	})
}

func (s *streams) add(booked stream) {
	s.at[booked.Key] = booked
	s.expires = append(s.expires, expiry{booked.Key, booked.until})
	s.count(booked, 1)
}

// audioPrice is that of a segment of a title's first track of audio, if it has any.
func audioPrice(plan *media.Plan) time.Duration {
	for _, t := range plan.Whole().Tracks() {
		if t.Rendition.Kind() == media.Audio {
			return t.Price
		}
	}
	return 0
}

// Near is Watch for a viewer who has saved segments ahead. Many who fetch a segment never play on, so unless
// its origin is sure of it, it costs nothing until it has come nearer.
func (c *Controller) Near(now time.Time, next Stream, sure bool) {
	old, share := c.streams.at[next.Key], 0.0
	if next.Viewer == 0 { // its buffer shows only in how fast it comes nearer
		gained := time.Duration(max(0, old.In-next.In)) * media.SegmentLength
		next.Holds = max(next.Holds, old.rest.runsOut.Sub(now)) + gained
	}
	if sure || old.Price > 0 || next.In < old.In {
		share = c.streams.try(now, &old.trial, &next)
	}
	next.Price, next.Least = scale(next.Price, share), scale(next.Least, share)
	c.book(now, next, old.trial)
}

// Inherit takes an origin's word of the slots that were booked with the last coordinator.
func (c *Controller) Inherit(now time.Time, slots float64) {
	if s := &c.streams; slots > 0 && s.inheritedAt.IsZero() {
		s.inherited, s.inheritedAt = slots, now
	}
}

// Awaits reports whether a viewer who is watching is about to ask for a segment, in this rung or any.
func (c *Controller) Awaits(key media.Key) (here, anywhere bool) {
	s, known := c.streams.at[key]
	here = known && s.In == 0
	if key.Rendition.Kind() != media.Video {
		return here, here
	}
	return here, c.streams.due[moment{key.Title.Base(), key.Index}] > 0
}

// Leave notes that no viewer is on the way to a segment any more.
func (c *Controller) Leave(key media.Key) { c.streams.drop(key) }

func (s *streams) drop(key media.Key) {
	if old, ok := s.at[key]; ok {
		s.count(old, -1)
		delete(s.at, key)
	}
}

func (s *streams) expire(now time.Time) {
	if now.Sub(s.inheritedAt) > media.SegmentLength {
		s.inherited = 0
	}
	for ; len(s.expires) > 0 && now.After(s.expires[0].until); s.expires = s.expires[1:] {
		e := s.expires[0]
		booked := s.at[e.key]
		if booked.until.Equal(e.until) {
			s.fallSilent(now, booked)
		}
	}
}

func (s *streams) total() (sum time.Duration) {
	for _, price := range s.price {
		sum += price
	}
	return sum
}

// deferred is the share of the bookings whose viewers have yet to reach an unsaved segment.
func (s *streams) deferred() float64 {
	total := s.total()
	return float64(total-s.price[0]) / float64(max(1, total))
}

// strain is 0 while all viewers' buffers are ample, and 1 when all are empty. A viewer counts as empty while it waits
// for its first segment, and after that only if it plays on. One of whom a new coordinator has yet to hear does not.
func (c *Controller) strain() float64 {
	all := max(1, c.streams.total(), scale(media.SegmentLength, c.streams.inherited))
	waiting := min(c.streams.starting, c.Load.Starting)
	return min(1, float64(c.streams.unbuffered+waiting)/float64(all))
}

// Need is the share of the slots that the viewers who are in will need at their peak, if no more come.
func (c *Controller) Need() float64 {
	newcomers := c.expected.weigh(c.expected.adds)
	inherited := c.streams.inherited/max(1, c.Load.Slots) + c.share(newcomers)
	sum, peak, left := newcomers, 0.0, 1.0
	for _, price := range c.streams.price {
		sum += price
		peak, left = max(peak, left*float64(sum)), left*(1-1.0/stays)
	}
	return max(c.share(time.Duration(peak)+c.budget.seeking), inherited)
}

// share is that of the slots which streams of some price take.
func (c *Controller) share(price time.Duration) float64 {
	return float64(c.spread(price)) / float64(media.SegmentLength)
}
