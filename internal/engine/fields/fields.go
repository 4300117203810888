//go:build libav

// Package fields measures how the fields of interlaced pictures lie in time, by their brightness alone.
// Two fields of one moment weave into a smooth picture. Two of different moments show combs where anything moves.
//
// A title's bytes depend on these measures, so they use only integers.
package fields

import (
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Width is enough samples a line to see combs in.
const Width = 360

// block is the side of the squares in which small things are looked for.
const block = 16

// LineMisfit is how far a line is from the mean of two others: four times the sum of the squared differences.
func LineMisfit(above, line, below []byte) (sum int64) {
	for x, sample := range line {
		d := int64(above[x]) + int64(below[x]) - 2*int64(sample)
		sum += d * d
	}
	return sum
}

// Weave is the top field of one picture from a Greyer, with the bottom field of another of the same size.
type Weave struct{ Top, Bottom *libav.Frame }

func (w Weave) row(y int) []byte {
	if y%2 == 0 {
		return w.Top.Row(0, y)
	}
	return w.Bottom.Row(0, y)
}

// Misfit is how badly the two fields fit together.
func (w Weave) Misfit() (sum int64) {
	g := w.Top.Geometry()
	for y := 1; y+1 < g.Height; y++ {
		sum += LineMisfit(w.row(y-1), w.row(y)[:g.Width], w.row(y+1))
	}
	return sum
}

// HasComb reports whether, in some block, lines fit those of the other field far worse than those of their own.
func (w Weave) HasComb() bool {
	const visible = 2 // levels between the fields
	g := w.Top.Geometry()
	for top := 2; top+block+2 <= g.Height; top += block {
		for left := 0; left+block <= g.Width; left += block {
			misfit := func(apart int) (sum int64) {
				for y := top; y < top+block; y++ {
					sum += LineMisfit(w.row(y - apart)[left:], w.row(y)[left:][:block], w.row(y + apart)[left:])
				}
				return sum
			}
			if other := misfit(1); other >= block*block*4*visible*visible && other > 8*misfit(2) {
				return true
			}
		}
	}
	return false
}

// Change compares one field of two pictures from a Greyer. It gives the sum, on the scale of Misfit, and the
// mean squared difference in the block that changes most.
func Change(a, b *libav.Frame, top bool) (sum, worst int64) {
	g := a.Geometry()
	first := 1
	if top {
		first = 0
	}
	for ; first+block <= g.Height+1; first += block {
		for left := 0; left+block <= g.Width; left += block {
			var own int64
			for y := first; y < first+block-1; y += 2 {
				own += LineMisfit(a.Row(0, y)[left:], b.Row(0, y)[left:][:block], a.Row(0, y)[left:])
			}
			sum += own
			worst = max(worst, own/(4*block*block/2))
		}
	}
	return sum, worst
}
