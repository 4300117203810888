//go:build libav

package probe

import (
	"slices"

	"github.com/wick-cluster/wick/internal/engine/fields"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// isFlat reports whether a picture is like a drawing or a page of text: much of it is plain, and the
// rest is sharp edges. Whatever is filmed has more blocks that are neither.
func isFlat(f *libav.Frame) (bool, error) {
	const block, faint, sharp = 8, 2, 40
	g := f.Geometry()
	var grey fields.Greyer
	defer grey.Close()
	f, err := grey.Of(f, g.Width)
	if err != nil {
		return false, err
	}
	defer f.Free()
	var all, plain, soft int
	for y := 0; y+block <= g.Height; y += 2 * block {
		for x := 0; x+block <= g.Width; x += block {
			low, high := byte(255), byte(0)
			for line := range block {
				samples := f.Row(0, y+line)[x:][:block]
				low, high = min(low, slices.Min(samples)), max(high, slices.Max(samples))
			}
			all++
			switch {
			case high-low <= faint:
				plain++
			case high-low < sharp:
				soft++
			}
		}
	}
	return 3*plain > all && 5*soft < all, nil
}
