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
	// steerMargin is the share of the slots that must be left over for a viewer to be steered up. Each switch wastes a
	// segment.
	steerMargin = 0.08
	// obeyWithin is how long a player may take to change its rung.
	obeyWithin = 3 * media.SegmentLength
	// steerWithin is how many saved segments a viewer may have ahead, and still be worth steering down.
	steerWithin = 2
	// stockMemory is how long the rungs that were saved ahead of a viewer are taken to be so still.
	stockMemory = 5 * media.SegmentLength
	// For lossMemory after a viewer has met a lost segment, lostShare of all that are saved count as lost.
	lossMemory, lostShare = 30 * time.Second, 0.25
)

// leastFlatness is the price of a lowest rung, over that of the highest, from which a step down counts as saving little.
// Real video has about a half, since every rung decodes the source.
const leastFlatness = 1.0 / 3

// Advises reports whether players should be told that their waits are not their lines'. A quiet cluster keeps none
// waiting. And where a lower rung costs far less, a player that steps down by itself gives the quickest relief.
func (c *Controller) Advises() bool { return !c.Quiet() && c.budget.flatness >= leastFlatness }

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
		present.Capped, present.Top = true, v.told.Top
	}
	v.polls = present.Floor == 0 // steering can make little room at the cost of one who has a floor
	v.told = c.nextCap(now, v, present)
	return v.told
}

// nextCap gives the highest rung whose bits are worth their price, by the rule that gives new viewers their ladders.
func (c *Controller) nextCap(now time.Time, v *viewer, present wire.Cap) wire.Cap {
	need := c.Need() + c.share(c.steering.pending) + c.marginFor(now, present.LowPriority)
	if v.stream.Plan == nil { // it fetches nothing, or only what is saved
		if c.limitAt(need+steerMargin, steerAt) == 1 {
			return wire.Cap{Viewer: present.Viewer}
		}
		return present
	}
	l := c.ladderOf(now, v, need)
	movedLately := v.move != nil && now.Sub(v.move.at) <= obeyWithin
	isMoving := movedLately && v.move.adds != 0
	if l.watched < 0 || isMoving {
		return present
	}
	top := len(l.rungs) - 1
	from := top
	if present.Capped {
		from = max(0, l.find(present.Top))
	} else {
		v.uncapped = 0
	}

	to := l.best(from, 0)
	if l.watched < to && !l.isWorthItsPrice(l.watched, 0) { // a higher rung is free, but the player does not take it
		to = l.best(l.watched, 0)
	}
	if to == from && !movedLately {
		to = max(from, l.best(top, steerMargin))
	}
	to = max(to, l.floor(present))
	stepsDown, stepsUp := to < l.watched && from >= l.watched, to > from && from == l.watched
	if stepsDown || stepsUp {
		v.uncapped = max(v.uncapped, v.stream.Price)
		v.move = &move{at: now, adds: l.costs[to] - l.costs[l.watched]}
		c.steering.moves = append(c.steering.moves, v.move)
		c.steering.pending += v.move.adds
	}
	if to == top {
		return wire.Cap{Viewer: present.Viewer}
	}
	return wire.Cap{Viewer: present.Viewer, Capped: true, Top: l.rungs[to].Rendition.Quick()}
}

// ladder is the rungs among which one viewer can be moved, lowest first.
type ladder struct {
	*Controller
	need    float64
	rungs   []media.Track
	costs   [media.MaxRungs]time.Duration // what each adds for a segment
	watched int                           // -1 for the source, than which nothing is cheaper
}

func (c *Controller) ladderOf(now time.Time, v *viewer, need float64) *ladder {
	s := &v.stream
	form := s.Key.Rendition.Form()
	l := &ladder{Controller: c, need: need, rungs: s.Plan.LadderIn(form)}
	if cheapest := s.Plan.CheapestIn(form); cheapest.Standby {
		l.rungs = slices.Concat([]media.Track{*cheapest}, l.rungs)
	}
	own := s.Plan.Track(s.Key.Rendition)
	if own.Copied {
		l.watched = -1
		return l
	}
	l.watched = l.find(own.Rendition)
	overList := float64(s.Price) / float64(own.Price)
	meetsLosses := now.Sub(v.lostAt) < lossMemory
	for i, rung := range l.rungs {
		free := s.Stock != nil && s.Stock[rung.Rendition]
		if i == l.watched {
			free = free || s.Lost || s.In > steerWithin || !c.alone(v)
		}
		switch {
		case !free:
			l.costs[i] = scale(rung.Price, overList)
		case meetsLosses:
			l.costs[i] = scale(rung.Price, overList*lostShare)
		}
	}
	return l
}

// find gives a rung's place, or -1. A cap names the quick rung, whatever form its viewer plays.
func (l *ladder) find(r media.Rendition) int {
	return slices.IndexFunc(l.rungs, func(t media.Track) bool { return t.Rendition.Quick() == r.Quick() })
}

// best is the highest rung up to some top that would be worth its price, if so much more were booked.
func (l *ladder) best(top int, margin float64) int {
	for top > 0 && !l.isWorthItsPrice(top, margin) {
		top--
	}
	return top
}

// isWorthItsPrice compares a rung with each below it, at the bookings that there would be if the viewer took it.
func (l *ladder) isWorthItsPrice(rung int, margin float64) bool {
	need := l.need + margin + l.share(l.costs[rung]-l.costs[l.watched])
	limit := l.limitAt(need, steerAt)
	for i, lower := range l.rungs[:rung] {
		saving := l.costs[rung] - l.costs[i]
		bits := l.rungs[rung].Rendition.Bitrate() - lower.Rendition.Bitrate()
		lastResort := l.watched <= 1 && need > l.budget.most-keptForLite/2
		switch {
		case saving <= 0:
		case lower.Standby && lastResort:
			return false
		case !lower.Standby && limit < 1 && float64(saving) > limit*l.bitPrice()*float64(bits):
			return false
		}
	}
	return true
}
