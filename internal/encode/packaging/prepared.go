package packaging

import (
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// prepared is a rung in a prepared form. It has the quick rung's times, so it is joined in the same way.
type prepared struct {
	video
	form          media.Form
	width, height int
	format        interface {
		CMAF() []byte
		Codec() string
	}
}

func preparedOf(quick video, r *recipe.Recipe, form media.Form) prepared {
	plan, rung := quick.plan, quick.rung
	if form == media.AV1 {
		s := r.AV1(plan, rung)
		return prepared{quick, form, s.Width, s.Height, fmp4.AV1{Sequence: s, Timescale: plan.Timescale}}
	}
	s, header := r.SlowH264(plan, rung), quick.header()
	header.SPS, header.PPS, header.Delay = s.SPS(), s.PPS(), recipe.ReorderDelay(plan, rung)
	return prepared{quick, form, s.Width, s.Height, header}
}

func (p prepared) init() []byte { return p.format.CMAF() }

// variant has a bound for its peak, and an estimate for its average. The sizes of the saved segments tell better.
func (p prepared) variant() media.Variant {
	v := p.video.variant()
	v.Codecs, v.Width, v.Height, v.IFramePeak = p.format.Codec(), p.width, p.height, 0
	v.Bandwidth, v.AverageBandwidth = recipe.PreparedPeak(p.rung), int(float64(v.AverageBandwidth)*p.form.Bits())
	return v
}
