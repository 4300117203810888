//go:build libav

package video

import "github.com/wick-cluster/wick/internal/engine/libav"

// Transparent reports whether any of a picture would let a background show.
func Transparent(f *libav.Frame) bool {
	if !f.Geometry().Format.Alpha() {
		return false
	}
	// Some codecs widen 8 bits of alpha by a shift, which leaves it just short of the highest value.
	const opaque = 0.995
	lowest, _ := f.Opacity()
	return lowest < opaque
}

// overBlack lays a picture over black, as a player would. What lies under a transparent pixel is often
// a green screen, or anything else that was not meant to be seen. The result has limited range.
func (f *fitter) overBlack(in *libav.Frame, fullRange bool) (*libav.Frame, error) {
	const alphaPlane, opaque = 3, 1020
	from := in.Geometry()
	to := libav.Geometry{Width: from.Width, Height: from.Height, Format: libav.YUVA444Deep}
	out, err := f.alpha.scale(in, scaling{from: from, to: to, fullRange: fullRange, matrix: f.p.Output.Matrix})
	if err != nil {
		return nil, err
	}
	for plane, black := range blackIn10Bits {
		for y := range to.Height {
			row := out.DeepRow(plane, y)
			for x, alpha := range out.DeepRow(alphaPlane, y)[:to.Width] {
				row[x] = uint16(black + (int32(row[x])-black)*int32(min(alpha, opaque))/opaque)
			}
		}
	}
	return out, nil
}
