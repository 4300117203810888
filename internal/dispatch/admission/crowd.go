package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Viewers who come to one title share encodes only as far as they begin at the same place, which shows once they are
// in. So those who come now are taken to be like those who were admitted lately. If a whole crowd comes before any
// of it has begun, only as many go in as would do no harm apart, and the rest wait a moment to see where those begin.

const (
	// crowdFor is about how close in time viewers must come to a title to share their encodes.
	crowdFor = 2 * time.Second
	// freshFor is about how long it is remembered where viewers began.
	freshFor = 90 * time.Second
	// staysFor is about how long a crowd stays.
	staysFor = stays * media.SegmentLength
	// sample is how many viewers it takes to show where a crowd begins. Any that it lacks are taken to have begun together.
	sample = 4
	// sampleWithin is the longest that a viewer waits for that. Behind a CDN, those who begin together are never seen.
	sampleWithin = ExpectFor / 2
)

// A crowd is the viewers who come to one title.
type crowd struct {
	came, together, apart tally
	// cacheable says that its opening is saved or being made, so that a CDN can hide those who begin there.
	cacheable bool
}

// cohesion is the share of the viewers who begin where others do. The first at any place is alone there.
func (c crowd) cohesion(now time.Time) float64 {
	apart := max(0, c.apart.read(now, freshFor)-1)
	return 1 - apart/max(sample, apart+c.together.read(now, freshFor))
}

// sharing is how far a viewer who has just come will share its encodes.
type sharing struct {
	cohesion float64
	others   float64 // who fetch what it does, unless it begins at a place of its own
}

func (c *Controller) sharingOf(now time.Time, title media.TitleID) sharing {
	crowd, _ := c.crowds.Get(now, title.Base())
	cohesion := crowd.cohesion(now)
	return sharing{cohesion, cohesion * max(0, crowd.came.read(now, crowdFor)-1)}
}

// borne is the part of a price that falls to the viewer, in a rung that some share of the crowd takes.
func (s sharing) borne(share float64) float64 { return 1 - s.cohesion + s.cohesion/(1+s.others*share) }

// noteDiscount remembers a title whose viewer is let in at under half of its price, since others came with it.
func (c *Controller) noteDiscount(now time.Time, title media.TitleID) {
	if c.sharingOf(now, title).borne(1) < 0.5 {
		c.discounted.Put(now, title.Base(), struct{}{})
	}
}

// Overrun reports whether a viewer may not begin at an unsaved place of its own just now.
//
// A crowd goes in without room, on the guess that it stays together. But a page that preloads looks just like a premiere
// behind a CDN, and any viewer may seek. If so many go apart that the slots are booked out, one more would stall those
// who are watching. A viewer that has a booking of its own only moves it.
//
// Slots that a fault has lately taken count as present. Their loss is nobody's habit, and quality gives way for it.
func (c *Controller) Overrun(now time.Time, key media.Key, id wire.ViewerID) bool {
	_, discounted := c.discounted.Get(now, key.Title.Base())
	if !discounted || key.Index == 0 || c.Load.Slots < 1 {
		return false
	}
	bound := max(1, c.budget.most) * max(1, c.budget.usualSlots/c.Load.Slots)
	v, known := c.viewers.byID.Get(now, id)
	hasBooking := known && c.alone(v) && v.stream.Price > 0 && v.stream.In == 0
	if hasBooking || c.share(c.streams.price[0]+c.budget.seeking) < bound {
		return false
	}
	if c.overdrafts.read(now, freshFor) < sample-1 { // it may stand for a whole crowd that has skipped to one place
		c.overdrafts = c.overdrafts.plus(now, freshFor)
		return false
	}
	c.budget.overflow.renew(now)
	return true
}

// awaitsSample reports whether a viewer should wait until those before it have shown where they begin.
func (c *Controller) awaitsSample(now time.Time, a inLine) bool {
	unseen := c.expected.unseen[a.Title.Base()]
	if unseen < sample || now.Sub(a.At) >= min(sampleWithin, Patience(a.Waits)) {
		return false
	}
	crowd, _ := c.crowds.Get(now, a.Title.Base())
	isProven := crowd.together.read(now, freshFor) > sample-1
	harmless := min(c.room(), scale(keptBusy, c.Load.Slots))
	return !isProven && time.Duration(unseen)*a.Prices[a.rungs-1] >= harmless
}

// beginUnseen notes a viewer who was admitted and has asked for nothing. A cache has served it, if one can have the
// title's opening. Otherwise it has only loaded the manifest, which makes nobody else cheaper.
func (c *Controller) beginUnseen(now time.Time, title media.TitleID) {
	if crowd, _ := c.crowds.Get(now, title); crowd.cacheable {
		c.begin(now, media.Key{Title: title}, true)
	}
}

// begin notes the first segment of a viewer who was admitted. Nothing is known of who else is playing saved segments.
func (c *Controller) begin(now time.Time, key media.Key, warm bool) {
	crowd, _ := c.crowds.Get(now, key.Title.Base())
	_, behind := c.Awaits(key)
	_, beside := c.Awaits(key.At(key.Index + 1))
	crowd.cacheable = crowd.cacheable || key.Index == 0
	if key.Index == 0 || behind || beside {
		crowd.together = crowd.together.plus(now, freshFor)
	} else if !warm {
		crowd.apart = crowd.apart.plus(now, freshFor)
	}
	c.crowds.Put(now, key.Title.Base(), crowd)
}
