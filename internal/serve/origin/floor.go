package origin

import (
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// floor is the lowest rung that meets the URL's least height, or else the highest that the URL allows. It is nil if
// the URL has no floor.
func (x *exchange) floor() (floor *media.Track) {
	if x.terms.MinHeight == 0 {
		return nil
	}
	ladder := x.title.Plan.Ladder()
	for i := range ladder {
		isAboveCap := x.terms.MaxHeight > 0 && ladder[i].Rendition.Height() > x.terms.MaxHeight
		if i > 0 && isAboveCap {
			break
		}
		floor = &ladder[i]
		if floor.Rendition.Height() >= x.terms.MinHeight {
			break
		}
	}
	return floor
}

// leastTiers is the shortest ladder that has the floor, or 0 if even the lite rung will do.
func (x *exchange) leastTiers() int {
	switch floor := x.floor(); {
	case floor == nil:
		return 0
	case floor.Copied: // which every ladder has
		return 1
	default:
		return floor.Rendition.Tier() + 1
	}
}

// withRank adds to a poll what the URL says of its viewer.
func (x *exchange) withRank(present wire.Cap) wire.Cap {
	present.LowPriority = x.terms.LowPriority
	if floor := x.floor(); floor != nil {
		present.Floor = floor.Rendition.Height()
	}
	return present
}
