package admission

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// A player that can be steered asks every few seconds which rungs it may use, and says which it was last told.
// So a new coordinator loses no cap. Bookings follow what viewers fetch and never what they were told,
// so a player that ignores its cap misleads nobody for longer than obeyWithin.
const (
	// Viewers are steered down while the bookings pass steerDownAt of their bound, and up as far as steerUpTo.
	steerDownAt = 0.88
	steerUpTo   = 0.78
	// Up to steerAllAt, only those who cost more than the average viewer are steered down.
	steerAllAt = 0.95
	// obeyWithin is how long a player may take to change its rung.
	obeyWithin = 3 * media.SegmentLength
	// steerWithin is how many saved segments a viewer may have ahead, and still be worth steering down.
	steerWithin = 2
)

// steering is the moves that players have been told to make, and may yet.
type steering struct {
	moves   []*move // oldest first
	pending time.Duration
}

type move struct {
	at   time.Time
	adds time.Duration // to the price of its viewer's segments, until it is settled
}

func (s *steering) settle(m *move) {
	if m != nil {
		s.pending -= m.adds
		m.adds = 0
	}
}

func (s *steering) expire(now time.Time) {
	for ; len(s.moves) > 0 && now.Sub(s.moves[0].at) > obeyWithin; s.moves = s.moves[1:] {
		s.settle(s.moves[0])
	}
}

// Steer gives a viewer's next cap.
func (c *Controller) Steer(now time.Time, present wire.Cap) wire.Cap {
	v, known := c.viewers.byID.Get(now, present.Viewer)
	if !known {
		v = &viewer{}
	}
	if !present.Capped && v.told.Capped { // a player need not say
		present = v.told
	}
	v.told = c.nextCap(now, v, present)
	return v.told
}

func (c *Controller) nextCap(now time.Time, v *viewer, present wire.Cap) wire.Cap {
	need := c.Need() + c.share(c.steering.pending)
	downAt, upTo := steerDownAt*c.ration.most, steerUpTo*c.ration.most
	if v.stream.Plan == nil { // it fetches nothing, or only what is saved
		if need < quietShare {
			return wire.Cap{Viewer: present.Viewer}
		}
		return present
	}
	if v.move != nil && now.Sub(v.move.at) <= obeyWithin {
		return present
	}
	if !present.Capped {
		v.uncapped = 0
	}
	l := ladderOf(v.stream)
	if present.Capped && l.find(present.Top) < l.watched { // it does not obey
		if need < upTo {
			return wire.Cap{Viewer: present.Viewer}
		}
		return present
	}

	to := l.watched
	switch {
	case need > downAt && c.worthSteeringDown(v, need):
		to = l.below(scale(v.stream.Price, 1/need))
	case present.Capped && need < upTo:
		to = min(l.find(present.Top)+1, len(l.rungs)-1)
		for to < len(l.rungs)-1 && need+c.share(l.price(to+1)-v.stream.Price) < quietShare {
			to++
		}
		if need+c.share(l.price(to)-v.stream.Price) > upTo {
			return present
		}
	}
	if to == l.watched {
		return present
	}
	v.uncapped = max(v.uncapped, v.stream.Price)
	v.move = &move{at: now, adds: l.price(to) - v.stream.Price}
	c.steering.moves = append(c.steering.moves, v.move)
	c.steering.pending += v.move.adds
	if to == len(l.rungs)-1 {
		return wire.Cap{Viewer: present.Viewer}
	}
	return wire.Cap{Viewer: present.Viewer, Capped: true, Top: l.rungs[to].Rendition}
}

// worthSteeringDown leaves alone a viewer whose segments are saved or shared, since another rung would add work.
func (c *Controller) worthSteeringDown(v *viewer, need float64) bool {
	if !c.alone(v) || v.stream.In > steerWithin {
		return false
	}
	average := c.streams.price[0] / time.Duration(max(1, len(c.streams.due)))
	return need > steerAllAt*c.ration.most || v.stream.Price >= average
}

// ladder is the rungs among which one viewer can be moved, lowest first.
type ladder struct {
	rungs   []media.Track
	watched int
	factor  float64 // what the title really costs, over its list prices
}

func ladderOf(s Stream) ladder {
	l := ladder{rungs: s.Plan.Ladder()}
	if cheapest := s.Plan.Cheapest(); cheapest.Standby {
		l.rungs = slices.Concat([]media.Track{*cheapest}, l.rungs)
	}
	l.watched = l.find(s.Key.Rendition)
	l.factor = float64(s.Price) / float64(max(1, s.Plan.Track(s.Key.Rendition).Price))
	return l
}

// find gives a rung's place, or the lowest for one that the ladder lacks.
func (l ladder) find(r media.Rendition) int {
	return max(0, slices.IndexFunc(l.rungs, func(t media.Track) bool { return t.Rendition == r }))
}

func (l ladder) price(rung int) time.Duration { return scale(l.rungs[rung].Price, l.factor) }

// below is the highest rung under the watched one that costs no more than a price, or else the cheapest.
func (l ladder) below(price time.Duration) int {
	cheapest := l.watched
	for rung := l.watched - 1; rung >= 0; rung-- {
		if l.price(rung) <= price {
			return rung
		}
		if l.price(rung) < l.price(cheapest) {
			cheapest = rung
		}
	}
	return cheapest
}
