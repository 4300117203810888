package admission

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// crowdFor is about how close in time viewers must come to a title to share their encodes.
const crowdFor = 2 * time.Second

// freshFor is about how long it is remembered where viewers began.
const freshFor = 90 * time.Second

// A crowd is the viewers who come to one title. They share encodes only as far as they begin at the same place, which
// shows once they are in. So those who come now are taken to be like those who were admitted lately.
type crowd struct{ came, together, apart tally }

// others is how many viewers will fetch what one who has just come does.
func (c crowd) others(now time.Time) float64 {
	together := 1 + c.together.read(now, freshFor)
	return max(0, c.came.read(now, crowdFor)-1) * together / (together + c.apart.read(now, freshFor))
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
