//go:build libav

package video

import "github.com/wick-cluster/wick/internal/engine/libav"

// blackIn10Bits is Y, Cb and Cr of black, in limited range.
var blackIn10Bits = [3]int32{64, 512, 512}

// fromLimitedRGB converts RGB of limited range to YCbCr. The scaler takes all RGB for full range, so it
// narrows the range a second time, and that is undone here.
func (f *fitter) fromLimitedRGB(in *libav.Frame) (*libav.Frame, error) {
	const darkGrey = 119 // the luma that the scaler makes of black
	from := in.Geometry()
	to := libav.Geometry{Width: from.Width, Height: from.Height, Format: libav.YUVA444Deep}
	out, err := f.rgb.scale(in, scaling{from: from, to: to, matrix: f.p.Output.Matrix})
	if err != nil {
		return nil, err
	}
	for plane, was := range [3]int32{darkGrey, 512, 512} {
		for y := range to.Height {
			row := out.DeepRow(plane, y)[:to.Width]
			for x, sample := range row {
				widened := blackIn10Bits[plane] + (int32(sample)-was)*255/219
				row[x] = uint16(min(max(0, widened), 1023))
			}
		}
	}
	return out, nil
}
