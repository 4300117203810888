package prewarm

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// repeatPinAfter is how soon a pinned title is read again, to see whether all that was offered is saved.
const repeatPinAfter = 2 * time.Second

// pin is the progress through a title that an operator wants whole.
type pin struct {
	title
	name    media.TitleID
	missed  bool      // this pass has found something unsaved
	ended   time.Time // when it ended
	deleted bool
}

// Pin sets the titles that go first, in order, and returns those of them that are wholly saved or deleted.
func (p *Planner) Pin(ids []media.TitleID) (done []media.TitleID) {
	known := make(map[media.TitleID]*pin, len(p.pins))
	for _, k := range p.pins {
		known[k.name] = k
	}
	p.pins = nil
	for _, id := range ids {
		k := known[id]
		if k == nil {
			k = &pin{name: id}
		}
		p.pins = append(p.pins, k)
		whollySaved := !k.ended.IsZero() && !k.missed
		if k.deleted || whollySaved {
			done = append(done, id)
		}
	}
	return done
}

// NextPinned is Next for the pinned titles, which are warmed whole and in order.
func (p *Planner) NextPinned(now time.Time, n int) ([]media.Key, error) {
	c := &call{now: now, room: n}
	for _, k := range p.pins {
		due := k.ended.IsZero() || now.Sub(k.ended) >= repeatPinAfter
		if c.more() && due && !p.givenUp[k.name.Base()] {
			p.atWork = k.name
			p.advancePin(c, k)
		}
	}
	return c.keys, c.err
}

// advancePin goes on with a pass over a pinned title's newest revision, or begins another.
func (p *Planner) advancePin(c *call, k *pin) {
	row, ok, err := p.ledger.Newest(k.name)
	c.looks, c.err = c.looks+readCost, err
	if err != nil {
		return
	}
	if !k.ended.IsZero() {
		k.rewind()
		k.missed, k.ended = false, time.Time{}
	}
	if ok {
		k.follow(row)
	}
	k.deleted = !ok
	if k.deleted || !row.Warmable(c.now) || p.resting(&k.title) {
		k.missed, k.ended = true, c.now
		return
	}
	tracks, before := k.allTracks(), len(c.keys)
	for c.more() && k.reached(tracks) < k.segments {
		k.advance(c, p.ledger, tracks, k.segments)
	}
	k.missed = k.missed || len(c.keys) > before
	if k.reached(tracks) == k.segments {
		k.ended = c.now
	}
}
