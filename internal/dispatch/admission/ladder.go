package admission

import (
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Whole stands for the whole ladder. Admission counts a ladder's rungs by their tiers, so it need not know a title's own.
const Whole = media.Tiers

// SlightShare is the most of a ladder's price that a viewer may add for even a full cluster to give it.
const SlightShare = 0.1

// Slight reports whether so much of a title is saved that any viewer gets the whole ladder.
func Slight(a *wire.Arrival) bool { return !a.Cold && slices.Max(a.Unsaved[:]) <= SlightShare }

// The standard mix weighs the rungs of each ladder. The mix that viewers really want ranks titles hardly better.
var (
	shares = func() (shares [Whole][Whole]float64) {
		for top := range shares {
			shares[top] = audience.Assumed().Shares(top + 1)
		}
		return shares
	}()
	// bitPrice is what the standard list asks for a bit a second, in the top rung.
	bitPrice = float64(media.R1080.Price()-media.R720.Price()) / float64(media.R1080.Bitrate()-media.R720.Bitrate())
)

// cost is what one more viewer costs with each ladder, from the shortest. A segment costs nothing if it
// is saved, and otherwise its title's own price is divided among the crowd that will fetch it.
type cost struct {
	adds    [Whole]time.Duration // for each segment that it fetches
	alone   [Whole]time.Duration // likewise, if nothing were saved or shared
	opening [Whole]time.Duration // at most, for its first segment, which may be anywhere and in any rung
	lite    time.Duration        // what the lite rung adds, or 0 if the title has none
	floor   int                  // the lowest top rung that the viewer takes

	bitPrice float64
}

func (c *Controller) costOf(now time.Time, a *Arrival) (cost cost) {
	sharing := c.sharingOf(now, a.Title)
	cost.floor = a.leastRungs() - 1
	if a.LeastRungs == 0 {
		cost.lite = scale(a.LitePrice, sharing.borne(1))
	}
	cost.bitPrice = c.bitPrice()
	for top := range Whole {
		for r, share := range shares[top][:top+1] {
			price := float64(a.Prices[r]) * sharing.borne(share)
			cost.adds[top] += time.Duration(share * price * a.Unsaved[r])
			cost.alone[top] += time.Duration(share * float64(a.Prices[r]))
			if a.Cold || a.Unsaved[r] > SlightShare {
				cost.opening[top] = max(cost.opening[top], time.Duration(price))
			}
		}
	}
	return cost
}

// bitPrice scales the standard one to the titles that viewers come for. So where most of a segment's price is its
// decoding, and a lower rung saves little, quality gives way late, however fast the machines are.
func (c *Controller) bitPrice() float64 { return bitPrice * c.budget.dearness }

// noteDearness averages the price of arrivals' lowest rungs, over the standard one's and over that of their highest.
func (c *Controller) noteDearness(a *Arrival) {
	const memory = 64
	c.budget.arrivals = min(c.budget.arrivals+1, memory)
	seen := float64(a.Prices[0]) / float64(media.R360.Price())
	c.budget.dearness += (seen - c.budget.dearness) / float64(c.budget.arrivals)
	seen = float64(a.Prices[0]) / float64(max(1, a.Prices[Whole-1]))
	c.budget.flatness += (seen - c.budget.flatness) / float64(c.budget.arrivals)
}

// rungs is the ladder whose bits are worth the most over their cost, if they are worth limit times their standard
// price. At a limit of 1 it is the longest. It must add no more than there is room for, or next to nothing.
func (c cost) rungs(limit float64, room time.Duration) (best int) {
	gain := math.Inf(-1)
	for top := Whole - 1; top >= c.floor; top-- {
		slight := float64(c.adds[top]) <= SlightShare*float64(c.alone[top])
		fits := c.adds[top] < room
		switch {
		case !fits && !slight:
			continue
		case !fits, limit >= 1, slight && top == Whole-1:
			return top + 1
		}
		worth := 0.0
		for r, share := range shares[top] {
			worth += limit * c.bitPrice * share * float64(media.Ladder[r].Bitrate())
		}
		if g := worth - float64(c.adds[top]); g > gain {
			best, gain = top+1, g
		}
	}
	return best
}
