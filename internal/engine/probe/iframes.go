//go:build libav

package probe

import (
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

// A playlist must declare the peak of its I-frames to within a tenth, and long before they are made. So the import
// makes a few, and declares the largest. Any later one that would be larger is made coarser, so that is the peak.

const iFrameSamples = 8

// measureIFrames does so for the ladder's lowest rung, whose I-frames a playlist lists. It does so for every rung up to
// 360p too: lite may be offered alone, and the others then have the same name in any ladder.
func (v *videoStream) measureIFrames() {
	pictures := decode.New(v.scan.Source, v.recipe)
	defer pictures.Close()
	lasts, whole := v.plan.Time(v.plan.PartFrames), max(1, v.plan.Frames/v.plan.PartFrames)
	samples := min(iFrameSamples, whole)
	var frames []uint32
	for n := range samples {
		frames = append(frames, (2*n+1)*whole/(2*samples)*v.plan.PartFrames)
	}
	for i, track := range v.tracks {
		isLow := i == 0 || track.Rendition.Height() <= media.R360.Height()
		if !isLow || track.Copied {
			continue
		}
		rung := &v.recipe.Rungs[track.InRecipe()]
		wanted := wire.Stills{Frames: frames, Rendition: track.InRecipe(), MaxBytes: recipe.IFrameBytes(recipe.MostIFramePeak(rung.Peak), lasts)}
		// More threads would only decode further pictures, which nobody wants.
		made, err := video.Stills(pictures, video.Job{Plan: v.plan, Recipe: v.recipe, Width: 1}, &wanted)
		if err != nil { // damage that costs a still need not cost the title, and the bound holds without a measure
			continue
		}
		// An entry beside an ad break may last half as long, and must still hold any picture at the worst quantizer.
		peak := recipe.IFramePeak(video.LeastKeyframe(rung), lasts/2)
		for _, picture := range made {
			peak = max(peak, recipe.IFramePeak(len(picture.Data), lasts))
		}
		rung.Method.IFramePeak = peak
	}
}
