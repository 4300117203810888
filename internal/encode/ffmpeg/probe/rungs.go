package probe

import (
	"math"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/picture"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
	"github.com/wick-cluster/wick/internal/media"
)

// planRungs sizes each rendition, and encodes a frame of it to learn its parameter sets.
func planRungs(t tool.Tool, plan *media.Plan, r *recipe.Recipe, shape float64) error {
	for _, rendition := range media.Ladder {
		rung := &r.Rungs[rendition]
		rung.Width, rung.Height = fit(shape, rendition)
		rung.CRF = picture.BestCRF
		gop, err := picture.Fit(t, picture.Job{Plan: plan, Recipe: r, Rendition: rendition, Span: media.Span{Count: 1}})
		if err != nil {
			return err
		}
		rung.SPS, rung.PPS = gop.SPS, gop.PPS
	}
	return nil
}

// fit is the largest picture of a shape that fits in a rendition's 16:9 frame. One that is only
// a little wider than that keeps the full height.
func fit(shape float64, r media.Rendition) (width, height int) {
	const frame = 16.0 / 9
	even := func(x float64) int { return max(16, 2*int(math.Round(x/2))) }
	full := float64(r.Height())
	if shape > frame*1.03 {
		return even(full * frame), even(full * frame / shape)
	}
	return even(full * shape), r.Height()
}
