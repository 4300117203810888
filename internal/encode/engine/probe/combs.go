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

// mayHaveCombs reports whether any picture that is marked as interlaced may have fields from two moments.
// If there are too many to search, it may. Only MPEG-2 marks each picture by itself.
func mayHaveCombs(pictures *reel.Reel, scan *demux.Scan, p *recipe.Picture, pixels int, marked bool) (bool, error) {
	t, budget := scan.Picture, p.Step*time.Duration(combPixels/pixels)
	suspects := []recipe.Stretch{{From: p.First, To: p.Last}}
	switch {
	case t.Codec == "mpeg2video":
		suspects = nil
		for _, s := range t.Interlaced { // the times are those of decoding
			suspects = append(suspects, recipe.Stretch{From: max(p.First, s.From), To: s.To + motionPictures*p.Step})
		}
	case !marked:
		return false, nil
	}
	for _, s := range suspects {
		if budget -= min(s.To, p.Last) - s.From; budget < 0 {
			return true, nil
		}
	}
	return findComb(pictures, suspects)
}

// findComb reports whether any marked picture in some stretches has fields from two moments, if only in a corner.
func findComb(pictures *reel.Reel, stretches []recipe.Stretch) (bool, error) {
	var grey greyer
	defer grey.close()
	for _, s := range stretches {
		if err := pictures.Cue(reel.Stretch{From: s.From, To: s.To}, reel.Careful); err != nil {
			return false, err
		}
		for at := s.From; at <= s.To; {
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
