package prewarm

// A cold seek in a 4K master takes seconds on any number of cores, since it must decode from the last keyframe.
// Only saving the whole title cures that. It is worth less for each core-second than the segments in most demand,
// so such titles get a fixed share of the work, the most popular first. One decode serves all of their rungs.

import (
	"cmp"
	"slices"
	"time"
)

const shareForSlowTitles = 0.25

// slowTitles are those that start slowly and are not yet whole.
type slowTitles struct {
	left []*title
	owed time.Duration // of work, at list prices
}

func (t *title) awaitsSaving() bool { return t.startsSlowly && t.demand > 0 && t.at >= 0 }

// list adds a title, if it belongs.
func (s *slowTitles) list(t *title) {
	if t.awaitsSaving() && !t.listedAsSlow {
		s.left = append(s.left, t)
		t.listedAsSlow = true
	}
}

// next is the title whose turn it is, or nil if they have had their share.
func (s *slowTitles) next() *title {
	if s.owed < 0 {
		return nil
	}
	s.left = slices.DeleteFunc(s.left, func(t *title) bool {
		t.listedAsSlow = t.awaitsSaving()
		return !t.listedAsSlow
	})
	if len(s.left) == 0 {
		s.owed = 0
		return nil
	}
	return slices.MaxFunc(s.left, func(a, b *title) int { return cmp.Compare(a.Share, b.Share) })
}

// offerBeyondOpenings goes on with the title that is most in demand, or with a slow one.
func (p *Planner) offerBeyondOpenings(c *call) {
	before := len(c.keys)
	offered := func(t *title) float64 { return float64(len(c.keys)-before) * float64(t.tracks[0].Price) }
	t := p.slow.next()
	defer func() { p.ladders.noteQuickWork(t.priceOf(c.keys[before:])) }()
	if t != nil {
		p.offer(c, t, t.allTracks(), t.segments)
		p.slow.owed -= time.Duration((1 - shareForSlowTitles) * offered(t))
		return
	}
	t = p.ranked[0]
	tracks, end := p.mostWanted(t)
	p.offer(c, t, tracks, end)
	p.slow.owed += time.Duration(shareForSlowTitles * offered(t))
}
