package pool

import (
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// processMemory is what a process holds before it has any pictures.
const processMemory = 32 << 20

// Cost implements encode.Encoder. The price is that of a part whose decoder is at hand.
func (e *Encoder) Cost(p encode.Part) (c encode.Cost) {
	span := p.Plan.Part(p.Key, p.Number)
	r, n, err := recipeForCost(p.Plan, p.Key.Rendition)
	switch {
	case err != nil: // the part fails at once
	case p.Key.Rendition.Kind() == media.Video && !r.Rungs[n].Method.Copied:
		c = videoCost(&r.Video, &r.Rungs[n], p.Plan.Time(span.First))
		if p.Key.Rendition.IsPrepared() {
			return preparedCost(c, p, &r.Rungs[n], span)
		}
	default:
		c = encode.Cost{Serial: 1, Memory: processMemory}
	}
	c.Price = p.Plan.Price(p.Key.Rendition, span)
	return c
}

// videoCost is that of a part that starts at some time, but for its price.
func videoCost(picture *recipe.Video, rung *recipe.Rung, at time.Duration) encode.Cost {
	// A decoder holds about so many pictures, and x264 so many bytes for each pixel, with the threads of one slot.
	const pictures, x264 = 20, 40
	// The keyframe may be a whole GOP away, but about half of the pictures on the way are passed over.
	leadIn := time.Duration(min(at, picture.GOP).Seconds() / 2 * float64(picture.Decode))
	return encode.Cost{LeadIn: leadIn, Serial: 0.1, Memory: int64(processMemory + pictures*picture.Bytes + x264*rung.Width*rung.Height)}
}
