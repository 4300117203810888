package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// streamFor is how long a viewer who asks for no further segment still counts.
	streamFor = media.SegmentLength * 3 / 2
	// stays is how many segments a viewer is taken to play on for, on average. Too many is the safer mistake.
	stays = 150
)

// streams is the work that viewers who are watching will cause. Each is known by the first unsaved segment
// ahead of it, so viewers who share an encode count once, and one in a saved stretch counts before it gets there.
type streams struct {
	at      map[media.Key]stream
	due     map[moment]int                  // counts the streams that are about to ask for video
	expires []expiry                        // oldest first
	price   [wire.Horizon + 1]time.Duration // by the saved segments that come first
}

type stream struct {
	price time.Duration // of a segment
	in    int
	until time.Time
}

// moment is a segment of a title's video, in whichever rung.
type moment struct {
	title media.TitleID
	index uint32
}

// countDue adds a stream to due, or takes it out.
func (s *streams) countDue(key media.Key, of stream, change int) {
	if of.in > 0 || key.Rendition.Kind() != media.Video {
		return
	}
	m := moment{key.Title.Base(), key.Index}
	s.due[m] += change
	if s.due[m] == 0 {
		delete(s.due, m)
	}
}

type expiry struct {
	key   media.Key
	until time.Time
}

// Watch notes that a viewer will reach an unsaved segment after so many saved ones.
func (c *Controller) Watch(now time.Time, key media.Key, in int, price time.Duration) {
	s, next := &c.streams, stream{price, min(in, wire.Horizon), now.Add(streamFor)}
	s.drop(key.At(key.Index - 1))
	s.drop(key)
	s.at[key], s.expires = next, append(s.expires, expiry{key, next.until})
	s.price[next.in] += price
	s.countDue(key, next, 1)
}

// Near is Watch for a viewer in a saved stretch. Many who fetch a segment never play on, so unless
// its origin is sure of it, it costs nothing until it has come nearer.
func (c *Controller) Near(now time.Time, key media.Key, in int, price time.Duration, sure bool) {
	if old := c.streams.at[key]; !sure && old.price == 0 && old.in <= in {
		price = 0
	}
	c.Watch(now, key, in, price)
}

// Awaits reports whether a viewer who is watching is about to ask for a segment, in this rung or any.
func (c *Controller) Awaits(key media.Key) (here, anywhere bool) {
	s, known := c.streams.at[key]
	here = known && s.in == 0
	if key.Rendition.Kind() != media.Video {
		return here, here
	}
	return here, c.streams.due[moment{key.Title.Base(), key.Index}] > 0
}

// Leave notes that no viewer is on the way to a segment any more.
func (c *Controller) Leave(key media.Key) { c.streams.drop(key) }

func (s *streams) drop(key media.Key) {
	if old, ok := s.at[key]; ok {
		s.price[old.in] -= old.price
		s.countDue(key, old, -1)
		delete(s.at, key)
	}
}

func (s *streams) expire(now time.Time) {
	for ; len(s.expires) > 0 && now.After(s.expires[0].until); s.expires = s.expires[1:] {
		if e := s.expires[0]; s.at[e.key].until.Equal(e.until) {
			s.drop(e.key)
		}
	}
}

// Need is the share of the slots that the viewers who are in will need at their peak, if no more come.
func (c *Controller) Need() float64 {
	sum, peak, left := c.expected.weigh(c.expected.adds), 0.0, 1.0
	for _, price := range c.streams.price {
		sum += price
		peak, left = max(peak, left*float64(sum)), left*(1-1.0/stays)
	}
	return c.share(time.Duration(peak))
}

// share is that of the slots which streams of some price take.
func (c *Controller) share(price time.Duration) float64 {
	return float64(c.spread(price)) / float64(media.SegmentLength)
}
