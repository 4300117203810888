package bench

import (
	"fmt"
	"math"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// demand adds up the list price of the distinct unsaved segments that a script first asks for in the window.
type demand struct {
	script *script
	warmed map[*title]bool
	saved  record.Saved
	asked  map[track][]asking
	price  float64 // seconds
}

type track struct {
	title     *title
	rendition media.Rendition
}

// asking is the earliest part of the run in which a segment is asked for.
type asking uint8

const (
	never asking = iota
	inWindow
	inRamp
)

// newDemand takes the fold's titles as saved, and whatever else saved lists.
func (s *script) newDemand(saved record.Saved) *demand {
	d := &demand{script: s, warmed: map[*title]bool{}, saved: saved, asked: map[track][]asking{}}
	for i := range s.Fold {
		d.warmed[&s.titles[i]] = true
	}
	return d
}

// add reports whether the session asks for an unsaved segment that none before it did.
func (d *demand) add(v *session) (first bool) {
	if d.warmed[v.title] {
		return false
	}
	s, t := d.script, v.title
	for _, l := range v.legs {
		asked := d.asked[track{t, l.rendition}]
		_, ahead := s.marks(v, l.rendition)
		rampEnd, end := l.askedBy(s.Ramp, ahead, t.segments), l.askedBy(s.end(), ahead, t.segments)
		if short := end - len(asked); short > 0 {
			asked = append(asked, make([]asking, short)...)
			d.asked[track{t, l.rendition}] = asked
		}
		for i := l.first; i < end; i++ {
			now := inWindow
			if i < rampEnd {
				now = inRamp
			}
			was := asked[i]
			if was >= now || d.saved.Has(media.Key{Title: t.id, Rendition: l.rendition, Index: uint32(i)}) {
				continue
			}
			asked[i], first = now, first || was == never
			if now == inWindow {
				d.price += t.price(l.rendition, i)
			} else if was == inWindow {
				d.price -= t.price(l.rendition, i)
			}
		}
	}
	return first
}

// offered is the list price that the script offers in the window.
func (s *script) offered(saved record.Saved) float64 {
	d := s.newDemand(saved)
	for v := range s.sessions() {
		d.add(v)
	}
	return d.price
}

// solve sets the head, or the number of viewers if none was given, so that the script offers the wanted load.
// It takes only the fold as saved, so that every shard comes to the same answer.
func (s *script) solve(slots int) error {
	if s.Load == 0 {
		return s.fits()
	}
	slotTime := float64(slots) * s.Duration.Seconds()
	if s.Viewers > 0 {
		return s.solveHead(slotTime, slots)
	}
	at := func(viewers float64) float64 {
		s.viewers = viewers
		return s.offered(nil) / slotTime
	}
	enough := float64(slots) * s.Load * 4
	for ; at(enough) < s.Load; enough *= 2 {
		if enough > 400*float64(slots)*s.Load || s.fits() != nil {
			return fmt.Errorf("no audience offers %d slots a load of %.2f from this catalogue: give a larger one, a shorter run, or a number of viewers", slots, s.Load)
		}
	}
	s.viewers = bisect(0, enough, s.Load, at)
	return nil
}

// solveHead prices every title in one pass, and leaves cold as long a tail as makes up the load.
// The head changes how long sessions last, and so the arrivals, which takes a second pass.
func (s *script) solveHead(slotTime float64, slots int) error {
	if err := s.fits(); err != nil {
		return err
	}
	for range 2 {
		s.measureStays()
		s.head = s.Fold
		d, prices := s.newDemand(nil), map[*title]float64{}
		for v := range s.sessions() {
			before := d.price
			d.add(v)
			prices[v.title] += d.price - before
		}
		if most := d.price / slotTime; most < s.Load {
			return fmt.Errorf("%.0f viewers offer %d slots a load of %.2f at most: give more viewers, or leave their number to be solved", s.Viewers, slots, most)
		}
		for excess := d.price - s.Load*slotTime; s.head < len(s.titles) && excess > prices[&s.titles[s.head]]/2; s.head++ {
			excess -= prices[&s.titles[s.head]]
		}
	}
	return nil
}

// bisect returns the x between under and over at which f came closest to want.
// f is noisy, but mostly rises on the way from under to over.
func bisect(under, over, want float64, f func(x float64) float64) (best float64) {
	miss := math.Inf(1)
	for step := 0; step < 18 && miss > want/1000; step++ {
		x := (under + over) / 2
		got := f(x)
		if math.Abs(got-want) < miss {
			best, miss = x, math.Abs(got-want)
		}
		if got < want {
			under = x
		} else {
			over = x
		}
	}
	return best
}

func (s *script) fits() error {
	stay := s.stay
	if s.Televisions > 0 {
		stay = min(stay, s.televisionStay)
	}
	if sessions := s.viewers*(1+s.end().Seconds()/stay) + s.Preloads*s.Duration.Seconds(); sessions > maxSessions {
		return fmt.Errorf("the script would have %.0f sessions, and the limit is %d", sessions, maxSessions)
	}
	return nil
}
