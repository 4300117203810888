package prewarm

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/media"
)

// repeatPinAfter is how soon a pinned title is read again, to see whether all that was offered is saved.
const repeatPinAfter = 2 * time.Second

// Pin is a title that an operator wants whole: in its quick rungs, or else in the ladders that its profile prepares.
type Pin struct {
	ID       media.TitleID
	Prepared bool
}

// pin is the progress through such a title.
type pin struct {
	title
	Pin
	missed  bool      // this pass has found something unsaved
	ended   time.Time // when it ended
	deleted bool
}

// Pin sets the titles that go first, in order, and returns those of them that are wholly saved or deleted.
func (p *Planner) Pin(pins []Pin) (done []Pin) {
	known := make(map[Pin]*pin, len(p.pins))
	for _, k := range p.pins {
		known[k.Pin] = k
	}
	p.pins = nil
	for _, asked := range pins {
		k := known[asked]
		if k == nil {
			k = &pin{Pin: asked}
		}
		p.pins = append(p.pins, k)
		whollySaved := !k.ended.IsZero() && !k.missed
		if k.deleted || whollySaved {
			done = append(done, asked)
		}
		if t := p.titles[k.ID.Base()]; t != nil && whollySaved {
			t.surveyed = false
		}
	}
	return done
}

// NextPinned is Next for the pinned titles, which are warmed whole and in order.
func (p *Planner) NextPinned(now time.Time, n int) ([]media.Key, error) {
	c := &call{now: now, room: n}
	for _, k := range p.pins {
		due := k.ended.IsZero() || now.Sub(k.ended) >= repeatPinAfter
		if c.more() && due && !p.givenUp[k.ID.Base()] {
			p.atWork = k.ID
			p.advancePin(c, k)
		}
	}
	return c.keys, c.err
}

// advancePin goes on with a pass over a pinned title's newest revision, or begins another.
func (p *Planner) advancePin(c *call, k *pin) {
	row, ok, err := p.ledger.Newest(k.ID)
	c.looks, c.err = c.looks+readCost, err
	if err != nil {
		return
	}
	if !k.ended.IsZero() {
		k.title, k.missed, k.ended = title{}, false, time.Time{}
	}
	if ok && k.id != row.ID {
		k.followTracks(row, p.pinnedTracks(k, &row.Plan))
	}
	k.deleted = !ok
	if k.deleted || !row.Warmable(c.now) || p.resting(&k.title) {
		k.missed, k.ended = true, c.now
		return
	}
	for form := range media.Form(media.FormCount) { // one ladder after another, since each is offered once it is whole
		tracks, before := k.tracksIn(form), len(c.keys)
		isPrepared := form != media.Quick && len(tracks) > 0
		if isPrepared && !p.ladders.fleet.makes(&row.Plan, row.Plan.LadderIn(form)) {
			k.missed = true
			continue
		}
		for c.more() && k.reached(tracks) < k.segments {
			k.advance(c, p.ledger, tracks, k.segments)
		}
		k.missed = k.missed || len(c.keys) > before
		if k.reached(tracks) < k.segments {
			return
		}
	}
	k.ended = c.now
}

func (p *Planner) pinnedTracks(k *pin, plan *media.Plan) []media.Track {
	if !k.Prepared {
		return plan.Tracks()
	}
	return prepare.Tracks(p.ledger, plan)
}

func (k *pin) tracksIn(form media.Form) []*track {
	return slices.DeleteFunc(k.allTracks(), func(t *track) bool { return t.Rendition.Form() != form })
}
