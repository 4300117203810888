package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/fading"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// viewers is those who have tickets. Each books one stream of video, wherever it seeks and whichever rung it takes.
type viewers struct {
	byID fading.Map[wire.ViewerID, *viewer]
	// openings are the bookings of those who have fetched a playlist and no segment, since a CDN may have the first ones.
	openings map[wire.ViewerID]stream
	// emerged is the share of such viewers who lately came for the rest, so that a crawler of playlists holds little.
	emerged float64
}

// emergedMemory is the number of viewers over which that share is averaged.
const emergedMemory = 32

func newViewers() viewers {
	v := viewers{openings: map[wire.ViewerID]stream{}, emerged: 1}
	v.byID.Memory = wire.LongestRest
	return v
}

type viewer struct {
	admitted *reservation
	stream   Stream // has no Plan until the viewer has booked one
	move     *move  // the last that it was told to make
	told     wire.Cap
	uncapped time.Duration // its price before it was steered down
	bookedAt time.Time
	stockAt  time.Time // when its stream's Stock was read
	lostAt   time.Time // when it last met a lost segment
	polls    bool      // it has asked to be steered
}

// viewer finds or adds a viewer, and remembers it for a while longer.
func (c *Controller) viewer(now time.Time, id wire.ViewerID) *viewer {
	v, known := c.viewers.byID.Get(now, id)
	if !known {
		v = &viewer{}
	}
	c.viewers.byID.Put(now, id, v)
	return v
}

// isBooked reports whether a viewer has lately been on its way to an unsaved segment.
func (c *Controller) isBooked(now time.Time, id wire.ViewerID) bool {
	v, known := c.viewers.byID.Get(now, id)
	return known && now.Sub(v.bookedAt) <= 2*streamFor
}

// expect holds slot time for a viewer who was just admitted, until it asks for its first segment.
func (c *Controller) expect(now time.Time, a *Arrival, opening, adds time.Duration) {
	r := &reservation{title: a.Title.Base(), origin: a.Origin, came: a.At, given: now, waits: a.Waits, opening: opening, adds: adds}
	c.expected.add(r)
	if a.Viewer != 0 {
		c.viewer(now, a.Viewer).admitted = r
	}
}

// Begins reports whether a request with a ticket is for its viewer's first segment, and when that viewer came.
func (c *Controller) Begins(now time.Time, id wire.ViewerID, key media.Key, warm bool) (came time.Time, ok bool) {
	c.emerge(now, id)
	v, known := c.viewers.byID.Get(now, id)
	if !known || v.admitted == nil {
		return came, false
	}
	r := v.admitted
	v.admitted = nil
	if now.Sub(r.given) > wire.AnswerWithin { // a cache had its first segments
		return came, false
	}
	r.here = key // so that no request without a ticket is taken for this viewer's
	if !r.asked {
		c.begin(now, key, warm)
		c.expected.hear(now, r)
	}
	return r.came, true
}

// move ends the booking of a viewer's last stream of video, as it goes on to another. It reports whether the viewer
// has ever rested.
func (c *Controller) move(now time.Time, next *Stream) (rests bool) {
	if next.Viewer == 0 || next.Plan == nil {
		return false
	}
	c.emerge(now, next.Viewer)
	v := c.viewer(now, next.Viewer)
	if c.alone(v) {
		rests = c.streams.wake(v.stream.Key)
	}
	if next.Key.Rendition != v.stream.Key.Rendition {
		c.steering.settle(v.move)
	}
	next.spared = max(0, v.uncapped-next.Price)
	if next.Stock != nil {
		v.stockAt = now
	} else if now.Sub(v.stockAt) < stockMemory && !next.Starts {
		next.Stock = v.stream.Stock
	}
	if next.Lost {
		v.lostAt = now
	}
	overCap := v.told.Capped && next.Key.Rendition.Height() > v.told.Top.Height()
	next.steerable = v.polls && !overCap
	v.stream, v.bookedAt = *next, now
	return rests
}

// alone reports whether a viewer's stream is booked, and for nobody else.
func (c *Controller) alone(v *viewer) bool {
	s, booked := c.streams.at[v.stream.Key]
	return booked && !s.shared && s.Viewer == v.stream.Viewer
}

// Opens books a viewer who has just been admitted and has fetched a rung's playlist, for as long as that rung's
// opening lasts.
func (c *Controller) Opens(now time.Time, s Stream) {
	v, known := c.viewers.byID.Get(now, s.Viewer)
	if !known || v.admitted == nil {
		return
	}
	c.dropOpening(s.Viewer)
	s.In = min(s.In, wire.Horizon)
	s.Price = scale(s.Price, s.rate()*c.viewers.emerged*c.sharingOf(now, s.Key.Title).borne(1/float64(Whole)))
	c.viewers.openings[s.Viewer] = stream{Stream: s, until: now.Add(openingLasts(s))}
	c.streams.price[s.In] += s.Price
}

func openingLasts(s Stream) time.Duration { return time.Duration(s.In)*media.SegmentLength + streamFor }

// emerge ends the booking of a viewer's opening, since it has asked for a segment.
func (c *Controller) emerge(now time.Time, id wire.ViewerID) {
	s, booked := c.viewers.openings[id]
	if !booked {
		return
	}
	c.dropOpening(id)
	hiddenFor := openingLasts(s.Stream) - s.until.Sub(now)
	if hiddenFor > ExpectFor {
		c.viewers.emerged += (1 - c.viewers.emerged) / emergedMemory
	}
}

func (c *Controller) expireOpenings(now time.Time) {
	for id, s := range c.viewers.openings {
		if now.After(s.until) {
			c.dropOpening(id)
			c.viewers.emerged -= c.viewers.emerged / emergedMemory
		}
	}
}

func (c *Controller) dropOpening(id wire.ViewerID) {
	s := c.viewers.openings[id]
	c.streams.price[s.In] -= s.Price
	delete(c.viewers.openings, id)
}
