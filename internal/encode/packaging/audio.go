package packaging

import (
	"fmt"
	"math"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// audio is a track of AAC.
type audio struct {
	plan *media.Plan
	*recipe.Audio
	ending recipe.Ending
}

func (s audio) header() fmp4.Audio {
	return fmp4.Audio{Rate: recipe.AudioRate, Channels: uint16(s.Channels()), Config: s.Config()}
}

func (s audio) init() []byte { return s.header().CMAF() }

func (s audio) variant() media.Variant {
	rates := s.Measured
	if rates == nil {
		rates = s.limits()
	}
	return media.Variant{
		Codecs: s.header().Codec(), Bandwidth: rates.Peak, AverageBandwidth: rates.Average, Timescale: recipe.AudioRate, Channels: s.Channels(),
		Grid: media.Grid{Frame: recipe.AudioFrame, Flush: s.ending == recipe.Flush},
	}
}

// limits gives the bitrates that the encoder keeps to, with their boxes.
func (s audio) limits() *recipe.Bitrates {
	const framesInSecond = recipe.AudioRate/recipe.AudioFrame + 1
	boxes := 8 * fmp4.Overhead(framesInSecond)
	_, count := recipe.AudioFrames(s.plan, 0) // the first segment has none before it to be counted with
	first := math.Ceil(8 * float64(s.Budget(count)+fmp4.Overhead(int(count))) / s.plan.Time(s.plan.Segment(0).Count).Seconds())
	return &recipe.Bitrates{Peak: max(s.Peak()+boxes, int(first)), Average: s.Bitrate() + boxes}
}

func (s audio) join(key media.Key, parts []wire.Output) ([]byte, error) {
	first, count := recipe.AudioFrames(s.plan, key.Index)
	if int64(len(parts[0].Samples)) != count {
		return nil, fmt.Errorf("%s lacks some of its sound", key)
	}
	if s.ending == recipe.Flush && key.Index == s.plan.Segments()-1 {
		end := int64(s.plan.Frames) * int64(s.plan.FrameTicks) * recipe.AudioRate / int64(s.plan.Timescale)
		parts[0].Samples[count-1].Duration = uint32(min(max(1, end-(first+count-1)*recipe.AudioFrame), recipe.AudioFrame))
	}
	return fmp4.Fragment(key.Index+1, fmp4.Run{Track: fmp4.SoleTrack, Start: uint64(first) * recipe.AudioFrame, Samples: parts[0].Samples}), nil
}
