//go:build libav

package video

import (
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/scale"
)

// scaling is a change of a picture's size and layout. The result has limited range.
type scaling struct {
	by          recipe.Scaler
	from, to    libav.Geometry
	fullRange   bool
	limitedGrey bool
	matrix      int
}

// scaler keeps its filters for as long as the pictures are alike.
type scaler struct {
	scaling scaling
	// One of these is set.
	planes  []*scale.Scaler
	swscale *libav.Scaler
}

func (s *scaler) close() {
	if s.swscale != nil {
		s.swscale.Close()
	}
	*s = scaler{}
}

// scale makes a new picture.
func (s *scaler) scale(in *libav.Frame, how scaling) (*libav.Frame, error) {
	if s.scaling != how {
		s.close()
		if err := s.open(how); err != nil {
			return nil, encode.Fault("%w", err)
		}
		s.scaling = how
	}
	if s.swscale != nil {
		return s.swscale.Scale(in)
	}
	out, err := libav.NewPicture(how.to)
	if err != nil {
		return nil, err
	}
	for n, plane := range s.planes {
		plane.Scale(planeOf(out, n), planeOf(in, n))
	}
	return out, nil
}

func planeOf(f *libav.Frame, n int) scale.Plane {
	data, stride := f.Plane(n)
	return scale.Plane{Data: data, Stride: stride}
}

func (s *scaler) open(how scaling) (err error) {
	if how.by == recipe.OwnScaler {
		s.planes = planeScalers(how)
	}
	switch {
	case s.planes != nil:
	case how.limitedGrey:
		s.swscale, err = libav.NewLimitedGreyScaler(how.from, how.to)
	default:
		s.swscale, err = libav.NewScaler(how.from, how.fullRange, how.matrix, how.to)
	}
	return err
}

// planeScalers gives those of Y, Cb and Cr, or nil if package scale can't do the work.
func planeScalers(how scaling) []*scale.Scaler {
	fromLuma, fromChroma := shapesOf(how.from)
	toLuma, toChroma := shapesOf(how.to)
	if !scale.Possible(fromLuma, toLuma) || !scale.Possible(fromChroma, toChroma) {
		return nil
	}
	lumaLevels, chromaLevels := scale.Limited, scale.Limited
	if how.fullRange || how.from.Format.FullRange() {
		lumaLevels, chromaLevels = scale.FullLuma, scale.FullChroma
	}
	chroma := scale.New(fromChroma, toChroma, chromaLevels)
	return []*scale.Scaler{scale.New(fromLuma, toLuma, lumaLevels), chroma, chroma}
}

func shapesOf(g libav.Geometry) (luma, chroma scale.Shape) {
	luma = scale.Shape{Width: g.Width, Height: g.Height, Depth: g.Format.PlanarDepth()}
	chroma = luma
	chroma.Width, chroma.Height = g.ChromaSize()
	return luma, chroma
}
