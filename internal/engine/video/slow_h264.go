//go:build libav

package video

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/h264"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// perCRF is the steps into which one of x264's is divided.
const perCRF = 4

var slowH264 = slowEncoder{
	encode:   encodeSlowH264,
	guess:    func(quantizer int, stillness score) int { return perCRF*quantizer - 12 + int(stillness*6/10/decibel) },
	coarsest: 51 * perCRF, step: decibel * 12 / 100, halving: 5 * perCRF,
	refinedStep: decibel * 20 / 100, mostRefined: 10, tail: []int{3, 3, 3, 2, 2, 1, 1, 1},
	handicap: decibel * 15 / 100,
}

// The macroblock tree is weaker than usual, or the last pictures of a GOP, which nothing refers to, would be its worst by far.
const slowSettings = "bframes=5:trellis=2:subme=8:me=dia:direct=auto:qcomp=0.7:psy=0:aq-mode=0:keyint=infinite:scenecut=0:" +
	"sync-lookahead=0:lookahead-threads=1:mvrange=256:mvrange-thread=56:cpu-independent=1:stitchable=1:sar=1/1"

func encodeSlowH264(s *segment, shown pictures, with setting) (stream, error) {
	// With rate control, x264's bytes depend on its number of threads. It always has two, which take turns in one slot.
	threads := min(2, max(1, s.job.Width))
	format := s.job.Recipe.SlowH264(s.job.Plan, s.rung)
	format.Height = shown[0].Geometry().Height
	x264, err := libav.NewX264(format.Width, format.Height, threads, "medium", fmt.Sprintf("%s:%s:fps=%d/%d:level=%d:crf=%d.%02d",
		slowSettings, colour.Labels(s.job.Recipe.Video.Output), format.Timescale, format.Ticks, format.Level, with.crf/perCRF, with.crf%perCRF*100/perCRF))
	if err != nil {
		return stream{}, err
	}
	defer x264.Close()
	sps, pps := x264.ParameterSets()
	if !bytes.Equal(sps, format.SPS()) || !bytes.Equal(pps, format.PPS()) {
		return stream{}, errors.New("x264 wrote other parameter sets than those of the track's init segment")
	}
	coded, err := x264.EncodeAll(shown, with.finer)
	if err != nil {
		return stream{}, err
	}
	return h264Stream(s.timed(coded), sps, pps), nil
}

// timed shows each picture when the quick encode does, but for a delay that the init segment takes away. With that
// delay, each sample lasts as long as its picture. Without, each is decoded as late as can be, and lasts at least a third
// of a picture. That always fits, since at most two pictures are decoded ahead.
func (s *segment) timed(coded []libav.Coded) []fmp4.Sample {
	delay := recipe.ReorderDelay(s.job.Plan, s.rung)
	shownAt, next, briefest := make([]uint32, len(s.quick)), uint32(0), s.quick[0].Duration
	for n, quick := range s.quick {
		shownAt[n], next, briefest = next+delay, next+quick.Duration, min(briefest, quick.Duration)
	}
	samples := make([]fmp4.Sample, len(coded))
	for i, picture := range slices.Backward(coded) {
		shortest := s.quick[picture.Number].Duration
		if delay == 0 {
			shortest = briefest / (h264.Reordering + 1)
		}
		shown := shownAt[picture.Number]
		decoded := min(shown, next-shortest)
		samples[i], next = fmp4.Sample{Data: picture.Slices, Duration: next - decoded, Sync: i == 0, Offset: shown - decoded}, decoded
	}
	return samples
}
