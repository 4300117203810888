//go:build libav

package probe

import (
	"time"

	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/engine/reel"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// combPixels is how many pixels a search for combs decodes: five minutes of 576i, or one of 1080i.
const combPixels = 3e9

// findComb reports whether any picture that is marked as interlaced has fields from two moments, if
// only in a corner. It sees all of a short film, and a few pictures at many points of a long one.
func findComb(pictures *reel.Reel, t *demux.Track, p *recipe.Picture, pixels int) (bool, error) {
	budget := p.Step * time.Duration(combPixels/pixels)
	starts, each := []time.Duration{p.First}, p.Last-p.First
	if each > budget {
		each = motionPictures * p.Step
		starts = glimpseTimes(t, p, int(budget/each))
	}
	var grey greyer
	defer grey.close()
	for _, at := range starts {
		if err := pictures.Cue(reel.Stretch{From: at, To: at + each}, reel.Careful); err != nil {
			return false, err
		}
		for end := at + each; at <= end; {
			_, current, next, err := pictures.At(at)
			if err != nil {
				return false, err
			}
			if marked, _ := current.Fields(); marked {
				narrow, err := grey.of(current.Frame, 360)
				if err != nil {
					return false, err
				}
				found := hasComb(narrow)
				if narrow.Free(); found {
					return true, nil
				}
			}
			if next == nil {
				break
			}
			at = next.At
		}
	}
	return false, nil
}

// hasComb reports whether, in some block, lines fit those of the other field far worse than those of their own.
func hasComb(f *libav.Frame) bool {
	const block, visible = 16, 2 // levels between the fields
	g := f.Geometry()
	for top := 2; top+block+2 <= g.Height; top += block {
		for left := 0; left+block <= g.Width; left += block {
			row := func(y int) []byte { return f.Row(0, y)[left:][:block] }
			var other, own float64
			for y := top; y < top+block; y++ {
				other += misfit(row(y-1), row(y), row(y+1))
			}
			if other < block*block*4*visible*visible {
				continue
			}
			for y := top; y < top+block; y++ {
				own += misfit(row(y-2), row(y), row(y+2))
			}
			if other > 8*own {
				return true
			}
		}
	}
	return false
}
