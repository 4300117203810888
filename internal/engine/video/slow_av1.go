//go:build libav

package video

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/av1"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

var slowAV1 = slowEncoder{
	encode:   encodeAV1,
	guess:    func(quantizer int, stillness score) int { return 3*quantizer - 59 + int(stillness*12/10/decibel) },
	coarsest: 63, step: decibel * 17 / 100, halving: 12,
	refinedStep: decibel * 10 / 100, mostRefined: 20,
	handicap: decibel * 10 / 100,
}

const (
	// SVT-AV1 has no cap, since its bytes then differ from run to run. Its temporal filter is off, since that takes the
	// grain out of some pictures only, which are then by far the worst.
	av1Settings = "preset=8:keyint=-1:irefresh-type=2:enable-tf=0:chroma-sample-position=1"
	// av1Threads is the most for which its bytes have been compared.
	av1Threads = 4
	// After the keyframe, pictures come in groups. Each is a pyramid with so many layers above its last picture.
	av1Layers = 4
	av1Group  = 1 << av1Layers
)

func encodeAV1(s *segment, shown pictures, with setting) (stream, error) {
	plan, g := s.job.Plan, shown[0].Geometry()
	format := s.job.Recipe.AV1(plan, s.rung)
	if times := format.Width / g.Width; times > 1 {
		g.Width, g.Height = times*g.Width, times*g.Height
		var enlarged pictures
		defer enlarged.free()
		for _, small := range shown {
			large, err := resample(small, g)
			if err != nil {
				return stream{}, err
			}
			enlarged = append(enlarged, large)
		}
		shown = enlarged
	}
	format.Height = g.Height

	// SVT-AV1 codes the pictures of an unfinished group far worse. So the last is repeated to finish it, and the
	// repeats are then left out.
	quantizers := av1Quantizers(with)
	padded := slices.Concat(shown, slices.Repeat(shown[len(shown)-1:], len(quantizers)-len(shown)))
	// The rate only guides it, and it refuses one of under a picture a second.
	rate := max(1, int(plan.Timescale)/(int(plan.FrameTicks)*s.rung.Stride()))
	units, err := libav.EncodeAV1(padded, quantizers, fmt.Sprintf(
		"%s:hierarchical-levels=%d:crf=%d:fps-num=%d:fps-denom=1:lp=%d:level=%d:color-primaries=%d:transfer-characteristics=%d:matrix-coefficients=%d",
		av1Settings, av1Layers, with.crf, rate, min(max(1, s.job.Width), runtime.NumCPU(), av1Threads),
		format.Level.Number(), format.Primaries, format.Transfer, format.Matrix))
	if err != nil {
		return stream{}, err
	}
	if !bytes.HasPrefix(av1.Sample(units[0]), format.Header()) {
		return stream{}, errors.New("SVT-AV1 wrote another sequence header than that of the track's init segment")
	}
	samples, parser := make([]fmp4.Sample, len(shown)), av1.Stream{}
	for n := range samples {
		samples[n] = fmp4.Sample{Data: av1.Sample(units[n]), Duration: s.quick[n].Duration, Sync: n == 0}
		if _, err := parser.Tiles(samples[n].Data); err != nil { // better now than when a viewer asks for it
			return stream{}, fmt.Errorf("SVT-AV1 wrote a picture that could not be encrypted: %w", err)
		}
	}
	return stream{samples: samples, decoder: "libdav1d"}, nil
}

// av1Quantizers gives one for each picture, up to the end of the last group. The CRF is that of a pyramid's top layer.
// Lower layers are finer, but by less than SVT-AV1 would make them, since the worst picture counts too.
func av1Quantizers(with setting) []int {
	const keyframeBoost, baseBoost = 50, 38 // percent of the CRF
	last := len(with.finer) - 1
	finer := make([]int, (last+av1Group-1)/av1Group*av1Group+1)
	copy(finer, with.finer)
	finer[len(finer)-1] = with.finer[last]
	// Much of a picture is copied from the two that it lies between, so they get half of its refinement.
	for span := 1; span < av1Group; span *= 2 {
		for n := span; n < len(finer); n += 2 * span {
			finer[n-span], finer[n+span] = max(finer[n-span], finer[n]/2), max(finer[n+span], finer[n]/2)
		}
	}
	quantizers := make([]int, len(finer))
	for n := range quantizers {
		boost := 0
		if n == 0 {
			boost = with.crf * keyframeBoost
		} else if n%2 == 0 {
			boost = with.crf * baseBoost >> max(0, av1Layers-bits.TrailingZeros(uint(n)))
		}
		own := with.crf - (boost+50)/100
		quantizers[n] = max(2, own-(finer[n]*own+with.crf/2)/with.crf)
	}
	return quantizers
}
