//go:build libav

package video

import (
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Look is how a picture's samples are to be understood.
type Look struct {
	Hidden        recipe.Crop
	Width, Height float64 // as it is meant to be seen: cropped, upright, and with square pixels
	System        recipe.Colour
	FullRange     bool
}

// Labels are what a decoded picture says of itself.
type Labels struct {
	libav.Geometry
	Colour     libav.Colour
	PixelShape libav.Ratio
	Interlaced bool
}

// LabelsOf reads them.
func LabelsOf(f *libav.Frame) Labels {
	interlaced, _ := f.Fields()
	return Labels{f.Geometry(), f.Colour(), f.PixelShape(), interlaced}
}

// LookOf is the Look of a decoded picture.
func LookOf(f *libav.Frame, p *recipe.Video) Look { return LabelsOf(f).Look(p) }

// Look is what a recipe makes of the labels.
func (labels Labels) Look(p *recipe.Video) Look {
	g, own := labels.Geometry, labels.Colour
	l := Look{FullRange: own.FullRange || p.Levels == recipe.FullRange}
	l.System = colour.Resolve(recipe.Colour{Matrix: own.Matrix, Primaries: own.Primaries, Transfer: own.Transfer}, p.Assumed, g.Width, g.Height)
	if g.Format.RGB() { // the scaler picks the matrix
		l.System.Matrix = max(1, p.Output.Matrix)
	}
	if c := p.Crop; c.Left+c.Right < g.Width && c.Top+c.Bottom < g.Height {
		l.Hidden = c
	}
	l.Hidden = hideOtherEye(l.Hidden, g, p.Eye)
	l.Width, l.Height = float64(g.Width-l.Hidden.Left-l.Hidden.Right), float64(g.Height-l.Hidden.Top-l.Hidden.Bottom)
	pixel := labels.PixelShape
	if p.PixelShape[0] > 0 {
		pixel = libav.Ratio{Num: p.PixelShape[0], Den: p.PixelShape[1]}
	}
	if pixel.Num > 0 {
		l.Width *= pixel.Value()
	}
	// A view that was squeezed to half its height is stretched again, so that it keeps all of its width.
	stacked := p.Eye == recipe.UpperHalf || p.Eye == recipe.LowerHalf
	if stacked && pixel.Num > 0 && pixel.Value() < 0.75 {
		l.Width, l.Height = 2*l.Width, 2*l.Height
	}
	// The shape of the pixels may have been stated for a single field, and no interlaced picture is so narrow.
	const narrowest = 1.2
	if labels.Interlaced && p.Fields != recipe.Together && l.Width < narrowest*l.Height {
		l.Width *= 2
	}
	if p.Orientation&recipe.Transpose != 0 {
		l.Width, l.Height = l.Height, l.Width
	}
	return l
}

// hideOtherEye adds the half that is not shown to a crop.
func hideOtherEye(c recipe.Crop, g libav.Geometry, eye recipe.Eye) recipe.Crop {
	across, down := (g.Width-c.Left-c.Right)/2, (g.Height-c.Top-c.Bottom)/2
	switch eye {
	case recipe.LeftHalf:
		c.Right += across
	case recipe.RightHalf:
		c.Left += across
	case recipe.UpperHalf:
		c.Bottom += down
	case recipe.LowerHalf:
		c.Top += down
	}
	return c
}

// SameShape reports whether two shapes are so near that stretching one to the other would not show.
// Television's 704 and 720 samples a line are.
func SameShape(a, b float64) bool { return max(a/b, b/a) < 1.025 }

// Even is the nearest size that 4:2:0 can have.
func Even(size float64) int { return max(2, 2*int(math.Round(size/2))) }

// view is the picture for one frame of the title.
type view struct {
	*libav.Frame
	Look
}

// fitter makes views into a rung's pictures.
type fitter struct {
	p     *recipe.Video
	rung  *recipe.Rung
	sieve *recipe.Rung // if set, pictures pass through its size on the way
	by    recipe.Scaler

	first, back, alpha, rgb scaler
}

func (f *fitter) close() {
	f.first.close()
	f.back.close()
	f.alpha.close()
	f.rgb.close()
}

// fit crops, scales, converts and turns a view, and gives it bars if it is not of the title's shape.
// It takes over the view's frame.
func (f *fitter) fit(v view) (*libav.Frame, error) {
	frame := v.Frame
	var err error
	step := func(needed bool, change func(*libav.Frame) (*libav.Frame, error)) {
		if needed && err == nil {
			before := frame
			frame, err = change(before)
			before.Free()
		}
	}
	step(v.Hidden != recipe.Crop{}, func(in *libav.Frame) (*libav.Frame, error) {
		out := in.Clone()
		return out, out.Crop(v.Hidden.Left, v.Hidden.Top, v.Hidden.Right, v.Hidden.Bottom)
	})

	step(err == nil && f.p.Levels == recipe.LimitedRGB && frame.LimitedRGB(), f.fromLimitedRGB)
	step(err == nil && f.p.Alpha && Transparent(frame), func(in *libav.Frame) (*libav.Frame, error) {
		out, err := f.overBlack(in, v.FullRange)
		v.FullRange = false
		return out, err
	})

	whole := libav.Geometry{Width: f.rung.Width, Height: f.rung.Height, Format: libav.YUV420}
	to := whole
	if own, title := v.Width/v.Height, float64(f.p.Shape[0])/float64(f.p.Shape[1]); !SameShape(own, title) {
		to.Width, to.Height = min(to.Width, Even(float64(to.Width)*own/title)), min(to.Height, Even(float64(to.Height)*title/own))
	}
	place := to != whole || f.p.Orientation != 0
	if f.p.Orientation&recipe.Transpose != 0 {
		to.Width, to.Height = to.Height, to.Width
	}
	full := to
	if f.sieve != nil {
		to.Width, to.Height = Even(float64(to.Width*f.sieve.Width/f.rung.Width)), Even(float64(to.Height*f.sieve.Width/f.rung.Width))
	}
	convert := !colour.Alike(v.System, f.p.Output)
	if convert {
		to.Format = libav.YUV420Deep
	}
	needsScaling := func() bool { return frame.Geometry() != to || v.FullRange }
	step(err == nil && needsScaling(), func(in *libav.Frame) (*libav.Frame, error) {
		limitedGrey := f.p.Levels == recipe.LimitedGrey && !v.FullRange && in.Geometry().Format.Grey()
		return f.first.scale(in, scaling{f.by, in.Geometry(), to, v.FullRange, limitedGrey, f.p.Output.Matrix})
	})
	step(convert, func(in *libav.Frame) (*libav.Frame, error) { return recolour(in, v.System, f.p.Output) })
	step(f.sieve != nil, func(in *libav.Frame) (*libav.Frame, error) {
		return f.back.scale(in, scaling{by: f.by, from: in.Geometry(), to: full})
	})
	step(place, func(in *libav.Frame) (*libav.Frame, error) { return centre(in, f.p.Orientation, whole) })
	return frame, err
}

func recolour(in *libav.Frame, from, to recipe.Colour) (*libav.Frame, error) {
	if err := colour.Check(from); err != nil {
		return nil, encode.Fault("%w", err)
	}
	g := in.Geometry()
	g.Format = libav.YUV420
	out, err := libav.NewPicture(g)
	if err != nil {
		return nil, err
	}
	converter := colour.NewConverter(from, to)
	for y := range g.Height / 2 {
		converter.Convert(
			colour.Rows[uint8]{Y: [2][]uint8{out.Row(0, 2*y), out.Row(0, 2*y+1)}, Cb: out.Row(1, y), Cr: out.Row(2, y)},
			colour.Rows[uint16]{Y: [2][]uint16{in.DeepRow(0, 2*y), in.DeepRow(0, 2*y+1)}, Cb: in.DeepRow(1, y), Cr: in.DeepRow(2, y)},
			g.Width)
	}
	return out, nil
}

// centre sets a picture upright in the middle of a black one.
func centre(in *libav.Frame, turn recipe.Orientation, whole libav.Geometry) (*libav.Frame, error) {
	out, err := libav.NewPicture(whole)
	if err != nil {
		return nil, err
	}
	g := in.Geometry()
	width, height := g.Width, g.Height
	if turn&recipe.Transpose != 0 {
		width, height = height, width
	}
	left, top := (whole.Width-width)/4*2, (whole.Height-height)/4*2
	for plane, black := range []byte{16, 128, 128} {
		shift := min(plane, 1)
		rows := make([][]byte, g.Height>>shift)
		for y := range rows {
			rows[y] = in.Row(plane, y)
		}
		for y := range whole.Height >> shift {
			row := out.Row(plane, y)
			for x := range row {
				row[x] = black
			}
			y -= top >> shift
			if y >= 0 && y < height>>shift {
				if turn&recipe.MirrorDown != 0 {
					y = height>>shift - 1 - y
				}
				copyLine(row[left>>shift:][:width>>shift], rows, y, turn)
			}
		}
	}
	return out, nil
}

// copyLine fills a line from a picture's nth row, or from its nth column if it is transposed.
func copyLine(line []byte, rows [][]byte, n int, turn recipe.Orientation) {
	if turn&recipe.Transpose == 0 {
		copy(line, rows[n])
	} else {
		for x := range line {
			line[x] = rows[x][n]
		}
	}
	if turn&recipe.MirrorAcross != 0 {
		slices.Reverse(line)
	}
}
