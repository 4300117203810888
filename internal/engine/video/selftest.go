//go:build libav

package video

import (
	"errors"
	"fmt"
	"io"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/likeness"
	"github.com/wick-cluster/wick/internal/media"
)

const testPictures, testWidth, testHeight = 4, 144, 196

var standard = recipe.Colour{Matrix: 1, Primaries: 1, Transfer: 1}

// SelfTest puts fixed pictures through the deinterlacer, the scaler, the tone map and x264, and
// writes what comes out.
func SelfTest(w io.Writer) error {
	const width, height, pq = 176, 240, 16
	p := recipe.Video{Scan: recipe.FramePerField, Order: recipe.TopFirst, Shape: [2]int{width, height}, Output: standard}
	d := deinterlacer{p: &p, threads: 1}
	defer d.close()
	return selfTest(w, recipe.Recipe{Video: p}, 2*testPictures, func(shots []*decode.Picture, n int, v *view) (err error) {
		if n >= testPictures {
			v.System = recipe.Colour{Matrix: 9, Primaries: 9, Transfer: pq}
		}
		v.Frame, err = d.field(shots[n/2], shots[n/2+1], shots[n/2+2], n%2 == 1)
		return err
	})
}

// TuningTest is SelfTest for x264 alone, in the tunings of recipe 3. Flat uses nothing that Scrolling does not.
func TuningTest(w io.Writer) (err error) {
	for _, tuning := range []recipe.Tuning{recipe.Even, recipe.Scrolling} {
		p := recipe.Video{Shape: [2]int{testWidth, testHeight}, Output: standard, Tuning: tuning}
		err = errors.Join(err, selfTest(w, recipe.Recipe{Video: p}, testPictures, showEach))
	}
	return err
}

// ScalerTest is SelfTest for the scaler of recipe 5.
func ScalerTest(w io.Writer) error {
	p := recipe.Video{Shape: [2]int{176, 240}, Output: standard}
	return selfTest(w, recipe.Recipe{Version: 5, Video: p}, 1, showEach)
}

// QuickTest is SelfTest for x264 alone, as recipe 6 sets it for large rungs.
func QuickTest(w io.Writer) error {
	p := recipe.Video{Shape: [2]int{testWidth, testHeight}, Output: standard, Tuning: recipe.Even}
	return selfTest(w, recipe.Recipe{Video: p, Rungs: testRungs(recipe.Method{Quick: true})}, testPictures, showEach)
}

func testRungs(method recipe.Method) []recipe.Rung {
	return []recipe.Rung{{Width: testWidth, Height: testHeight, Quantizer: 24, Method: method}}
}

func showEach(shots []*decode.Picture, n int, v *view) error {
	v.Frame = shots[n+1].Frame
	return nil
}

// selfTest encodes so many frames, each of which show makes of some pictures of the recipe's shape.
func selfTest(w io.Writer, r recipe.Recipe, frames int, show func(shots []*decode.Picture, n int, v *view) error) error {
	width, height := r.Video.Shape[0], r.Video.Shape[1]
	shots := make([]*decode.Picture, testPictures+2) // with nothing before the first, or after the last
	for n := range testPictures {
		f, err := testPicture(width, height, n)
		if err != nil {
			return err
		}
		defer f.Free()
		shots[n+1] = &decode.Picture{Frame: f}
	}
	j := &Job{Plan: &media.Plan{Timescale: 50, FrameTicks: 1}, Width: 1, Recipe: &r}
	if r.Rungs == nil {
		r.Rungs = testRungs(recipe.Method{})
	}
	g := newGOP(j, Part{Span: media.Span{Count: uint32(frames)}})
	l := newLane(g)
	var err error
	for n := 0; n < frames && err == nil; n++ {
		v := &view{Look: Look{Width: float64(width), Height: float64(height), System: standard}}
		err = show(shots, n, v)
		if err == nil {
			l.put(v)
		}
	}
	err = errors.Join(err, l.finish())
	for _, s := range g.samples {
		_, _ = w.Write(s.Data) // it is a hash
	}
	_, _ = w.Write(append(g.sps, g.pps...))
	return err
}

// testPicture is the nth of a pattern that moves, and whose two fields differ.
func testPicture(width, height, n int) (*libav.Frame, error) {
	f, err := libav.NewPicture(libav.Geometry{Width: width, Height: height, Format: libav.YUV420})
	if err != nil {
		return nil, err
	}
	for plane := range 3 {
		for y := range height >> min(plane, 1) {
			for x, row := 0, f.Row(plane, y); x < len(row); x++ {
				moved := x + 3*(2*n+y%2)
				row[x] = byte(moved*moved/64 + y*(plane+1) + moved/16*(y/16)*37)
			}
		}
	}
	return f, nil
}

// FormTest puts enough fixed pictures for a pyramid of references through a prepared form's encoder, and writes what
// comes out, and its scores.
func FormTest(w io.Writer, form media.Form) error {
	const count, width, level = 11, 64, 30
	rung := &recipe.Rung{Width: width, Height: testHeight, SPS: []byte{3: level}}
	s := &segment{rung: rung, job: &Job{Plan: &media.Plan{Timescale: 25, FrameTicks: 1}, Recipe: &recipe.Recipe{Video: recipe.Video{Output: standard}}}}
	defer s.pictures.free()
	for n := range count {
		f, err := testPicture(rung.Width, rung.Height, n)
		if err != nil {
			return err
		}
		s.pictures, s.quick = append(s.pictures, f), append(s.quick, fmp4.Sample{Duration: 1})
	}
	e := slowEncoders[form]
	samples, got, err := e.try(s, s.pictures, setting{e.coarsest / 2, []int{2: 3, 5: 4, count - 1: 1}})
	for _, sample := range samples {
		fmt.Fprintf(w, "%d %d\n", sample.Data, sample.Offset)
	}
	fmt.Fprintln(w, got, likeness.Masking(s.pictures))
	return err
}
