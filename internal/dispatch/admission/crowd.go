package admission

import (
	"time"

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
	// sample is how many viewers it takes to show where a crowd begins. Any that it lacks are taken to have begun together.
	sample = 4
	// sampleWithin is the longest that a viewer waits for that. Behind a CDN, those who begin together are never seen.
	sampleWithin = ExpectFor / 2
)

// A crowd is the viewers who come to one title.
type crowd struct{ came, together, apart tally }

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

// beginUnseen notes a viewer who was admitted and has asked for nothing. A cache has served it, or it has left.
func (c *Controller) beginUnseen(now time.Time, title media.TitleID) {
	c.begin(now, media.Key{Title: title}, true)
}

// begin notes the first segment of a viewer who was admitted. Nothing is known of who else is playing saved segments.
func (c *Controller) begin(now time.Time, key media.Key, warm bool) {
	crowd, _ := c.crowds.Get(now, key.Title.Base())
	_, behind := c.Awaits(key)
	_, beside := c.Awaits(key.At(key.Index + 1))
	if key.Index == 0 || behind || beside {
		crowd.together = crowd.together.plus(now, freshFor)
	} else if !warm {
		crowd.apart = crowd.apart.plus(now, freshFor)
	}
	c.crowds.Put(now, key.Title.Base(), crowd)
}
