//go:build libav

package picture

import (
	"io"

	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/engine/reel"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// SelfTest gives a test that puts fixed pictures through the deinterlacer, the scaler, the tone map
// and x264, and writes what comes out.
func SelfTest(tuning recipe.Tuning) func(io.Writer) error {
	return func(w io.Writer) error { return selfTest(w, tuning) }
}

func selfTest(w io.Writer, tuning recipe.Tuning) error {
	const width, height, pictures, pq = 176, 240, 4, 16
	var shots [pictures + 2]*reel.Shot // with nothing before the first, or after the last
	for n := range pictures {
		f, err := libav.NewPicture(libav.Geometry{Width: width, Height: height, Format: libav.YUV420})
		if err != nil {
			return err
		}
		defer f.Free()
		for plane := range 3 {
			for y := range height >> min(plane, 1) {
				for x, row := 0, f.Row(plane, y); x < len(row); x++ {
					moved := x + 3*(2*n+y%2)
					row[x] = byte(moved*moved/64 + y*(plane+1) + moved/16*(y/16)*37)
				}
			}
		}
		shots[n+1] = &reel.Shot{Frame: f}
	}
	standard := recipe.Colour{Matrix: 1, Primaries: 1, Transfer: 1}
	j := &Job{
		Plan: &media.Plan{Timescale: 50, FrameTicks: 1}, Width: 1,
		Recipe: &recipe.Recipe{Picture: recipe.Picture{
			Scan: recipe.FramePerField, Order: recipe.TopFirst, Shape: [2]int{width, height}, Output: standard, Tuning: tuning,
		}},
	}
	j.Recipe.Rungs[0] = recipe.Rung{Width: 144, Height: 196, Quantizer: 24}
	g := newGOP(j, Part{Span: media.Span{Count: 2 * pictures}})
	l, encoded := newLane(j, g.rendition), make(chan error)
	go func() { encoded <- g.encode(l) }()
	d := deinterlacer{p: &j.Recipe.Picture, threads: 1}
	defer d.close()
	var err error
	for n := 0; n < 2*pictures && err == nil; n++ {
		v := &view{Look: Look{Width: width, Height: height, System: standard}}
		if n >= pictures {
			v.System = recipe.Colour{Matrix: 9, Primaries: 9, Transfer: pq}
		}
		if v.Frame, err = d.field(shots[n/2], shots[n/2+1], shots[n/2+2], n%2 == 1); err == nil {
			l.put(v)
		}
	}
	l.end()
	if encodeErr := <-encoded; err == nil {
		err = encodeErr
	}
	for _, s := range g.samples {
		_, _ = w.Write(s.Data) // it is a hash
	}
	_, _ = w.Write(append(g.sps, g.pps...))
	return err
}
