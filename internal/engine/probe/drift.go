//go:build libav

package probe

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/video"
)

// A decoder that leaves out the loop filter predicts from the wrong pictures, and so drifts until the next keyframe.
// Once scaled down, most sources drift by less than the lite rung's own encode loses, and some by far more. So an
// import measures the first second after a keyframe, and takes the squared error to grow in step with time.

const (
	driftSample = time.Second
	// mostDrift is a mean squared error of brightness. It is 38 dB of PSNR.
	mostDrift = 10
)

// driftsLittle reports whether a rung may do without the source's loop filter.
func (v *videoStream) driftsLittle(rung recipe.Rung) bool {
	t, p := v.scan.Video, &v.recipe.Video
	if !hasLoopFilter(t.Codec) {
		return false
	}
	samples := chooseSamples(v.scan, v.plan, v.recipe)
	hardest := slices.Concat(samples.heavy, samples.even)[0]
	from := max(p.First, keyBefore(t, p, v.recipe.Origin+v.plan.Time(hardest.First+1)))
	// A cut may bring the next keyframe early.
	at := min(p.Last, from+driftSample)
	for _, coded := range t.Pictures {
		if coded.Key && coded.PTS > from {
			at = min(at, coded.PTS-p.Step/2)
		}
	}
	if at <= from {
		return false
	}

	pictures := decode.New(v.scan.Source, v.recipe)
	defer pictures.Close()
	drift, known := video.Drift(pictures, v.recipe, rung, at)
	return known && drift*max(1, p.GOP.Seconds()/(at-from).Seconds()) <= mostDrift
}
