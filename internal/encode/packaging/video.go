package packaging

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// video is a rung of the ladder.
type video struct {
	plan    *media.Plan
	rung    *recipe.Rung
	edition media.Edition
	rules   recipe.Rules
}

func (v video) header() fmp4.Video {
	return fmp4.Video{Width: v.rung.Width, Height: v.rung.Height, SPS: v.rung.SPS, PPS: v.rung.PPS, Timescale: v.plan.Timescale}
}

func (v video) init() []byte { return v.header().CMAF() }

func (v video) variant() media.Variant {
	return media.Variant{
		Codecs: v.header().Codec(), Bandwidth: v.rung.Peak, AverageBandwidth: v.rung.Average, Timescale: v.plan.Timescale,
		Width: v.rung.Width, Height: v.rung.Height, FrameRate: v.plan.FrameRate() / float64(v.rung.Stride()),
		Edition: v.edition, Stitchable: v.rules.Stitchable, ExactPlaylists: v.rules.ExactPlaylists, IFramePeak: v.rung.Method.IFramePeak,
	}
}

func (v video) join(key media.Key, parts []wire.Output) ([]byte, error) {
	run := fmp4.Run{Track: fmp4.SoleTrack, Start: uint64(v.plan.Segment(key.Index).First) * uint64(v.plan.FrameTicks)}
	for _, part := range parts {
		run.Samples = append(run.Samples, part.Samples...)
	}
	var ticks uint64
	for _, sample := range run.Samples {
		ticks += uint64(sample.Duration)
	}
	if ticks != uint64(v.plan.Segment(key.Index).Count)*uint64(v.plan.FrameTicks) {
		return nil, fmt.Errorf("%s lacks frames", key)
	}
	return fmp4.Fragment(key.Index+1, run), nil
}
