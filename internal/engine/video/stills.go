//go:build libav

package video

import (
	"bytes"
	"errors"
	"sort"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// Stills makes single pictures, cropped, turned and converted as the title's rungs are.
func Stills(r *decode.Decoder, j Job, wanted *wire.Stills) (samples []fmp4.Sample, _ error) {
	defer libav.Listen(r.NoteLog)()
	defer r.Stop()
	r.DecodeFor(recipe.Method{})
	rung, isBare := &j.Recipe.Rungs[wanted.Rendition], wanted.Width > 0
	if isBare {
		rung = &recipe.Rung{Width: wanted.Width, Height: wanted.Height}
	}
	f := &fitter{p: &j.Recipe.Video, rung: rung, by: j.Recipe.Rules().Scaler}
	defer f.close()
	for _, frame := range wanted.Frames {
		picture, err := j.still(r, f, frame, wanted.Exact)
		if err != nil {
			r.Close()
			return nil, err
		}
		sample := fmp4.Sample{Sync: true}
		if isBare {
			sample.Data = planesOf(picture)
		} else {
			sample.Data, err = j.encodeWithin(picture, rung, wanted.MaxBytes)
		}
		picture.Free()
		if err != nil {
			return nil, err
		}
		samples = append(samples, sample)
	}
	return samples, nil
}

// still decodes and fits one picture. If the source is damaged there, it does so again in the mode that never varies.
func (j *Job) still(r *decode.Decoder, f *fitter, frame uint32, exact bool) (*libav.Frame, error) {
	mode := decode.Mode{Threads: j.threads().decoder}
	if !exact {
		keyframe, err := r.KeyframeBy(j.Due(int(frame)) - j.Recipe.Video.Lag)
		if err != nil {
			return nil, err
		}
		shown := keyframe + j.Recipe.Video.Lag
		frame = uint32(sort.Search(int(frame), func(n int) bool { return j.Due(n) >= shown }))
	}
	r.Stop()
	picture, err := j.fitFrame(r, mode, f, frame)
	if !r.Damaged() {
		return picture, err
	}
	picture.Free()
	r.Forget()
	defer r.Forget()
	return j.fitFrame(r, decode.Careful, f, frame)
}

func (j *Job) fitFrame(r *decode.Decoder, mode decode.Mode, f *fitter, frame uint32) (*libav.Frame, error) {
	var shown view
	err := j.frames(r, mode, media.Span{First: frame, Count: 1}, func(v *view) bool {
		shown = view{v.Clone(), v.Look}
		return false
	})
	if err != nil {
		shown.Free()
		return nil, err
	}
	return f.fit(shown)
}

func planesOf(f *libav.Frame) (data []byte) {
	g := f.Geometry()
	for plane := range 3 {
		shift := min(plane, 1)
		for y := range g.Height >> shift {
			data = append(data, f.Row(plane, y)[:g.Width>>shift]...)
		}
	}
	return data
}

// encodeWithin makes a picture coarser until it fits.
func (j *Job) encodeWithin(f *libav.Frame, rung *recipe.Rung, maxBytes int) ([]byte, error) {
	quantizer := rung.Quantizer
	for {
		data, err := j.encodeAlone(f, rung, quantizer)
		if err != nil || len(data) <= maxBytes || quantizer == WorstQuantizer {
			return data, err
		}
		quantizer = min(WorstQuantizer, quantizer+2+3*len(data)/max(1, maxBytes))
	}
}

func (j *Job) encodeAlone(f *libav.Frame, rung *recipe.Rung, quantizer int) ([]byte, error) {
	x264, err := openX264(j.Plan, &j.Recipe.Video, rung, quantizer, 2)
	if err != nil {
		return nil, err
	}
	defer x264.Close()
	sps, pps := x264.ParameterSets()
	if !bytes.Equal(sps, rung.SPS) || !bytes.Equal(pps, rung.PPS) {
		return nil, errors.New("x264 wrote other parameter sets than those of the title's init segment")
	}
	data, err := x264.Encode(f, quantizer)
	if data != nil || err != nil {
		return data, err
	}
	return x264.Drain()
}
