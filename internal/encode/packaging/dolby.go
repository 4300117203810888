package packaging

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// dolby is a track of the source's own AC-3 or E-AC-3.
type dolby struct {
	plan *media.Plan
	*recipe.Dolby
}

func (d dolby) header() fmp4.Dolby {
	return fmp4.Dolby{Enhanced: d.Enhanced, Rate: recipe.AudioRate, Channels: uint16(d.Channels), Config: d.Config}
}

func (d dolby) init() []byte { return d.header().CMAF() }

func (d dolby) variant() media.Variant {
	peak := d.plan.Peak(func(index uint32) int {
		_, count := d.Frames(d.plan, index)
		return int(count)*len(d.Silence) + fmp4.Overhead(int(count))
	})
	return media.Variant{
		Codecs: d.header().Codec(), Bandwidth: peak, AverageBandwidth: peak, Timescale: recipe.AudioRate, Channels: d.Channels, Objects: d.Objects,
		Grid: media.Grid{Frame: recipe.DolbyFrame, Phase: d.Phase},
	}
}

func (d dolby) join(key media.Key, parts []wire.Output) ([]byte, error) {
	first, count := d.Frames(d.plan, key.Index)
	if int64(len(parts[0].Samples)) != count {
		return nil, fmt.Errorf("%s lacks some of its sound", key)
	}
	start := uint64(d.Phase + first*recipe.DolbyFrame)
	return fmp4.Fragment(key.Index+1, fmp4.Run{Track: fmp4.SoleTrack, Start: start, Samples: parts[0].Samples}), nil
}
