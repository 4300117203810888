//go:build libav

package audio

import (
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/media"
)

// maxMeasured is the most segments that an import makes to learn a title's bitrates. A longer title declares
// the encoder's limit, which some segment of any but the plainest sound comes near.
const maxMeasured = 8

// Measure makes all the audio of a short title, and notes its bitrates in the recipe.
func Measure(source demux.Source, plan *media.Plan, r *recipe.Recipe) error {
	if plan.Segments() > maxMeasured {
		return nil
	}
	files := &demux.Files{Source: source}
	defer files.Close()
	for n := range r.AudioTracks {
		if r.AudioTracks[n].Measured != nil {
			continue
		}
		sizes := make([]int, plan.Segments())
		for index := range plan.Segments() {
			frames, _, err := Encode(files, plan, r, media.Key{Rendition: media.Audio.Track(n), Index: index})
			if err != nil {
				return err
			}
			sizes[index] = len(fmp4.Fragment(index+1, fmp4.Run{Track: fmp4.SoleTrack, Samples: frames}))
		}
		r.AudioTracks[n].Measured = bitratesOf(plan, sizes)
	}
	return nil
}

// bitratesOf takes the bytes of each segment.
func bitratesOf(plan *media.Plan, sizes []int) *recipe.Bitrates {
	total := 0
	for _, size := range sizes {
		total += size
	}
	peak := plan.Peak(func(index uint32) int { return sizes[index] })
	return &recipe.Bitrates{Peak: peak, Average: min(peak, int(float64(8*total)/plan.Length().Seconds()))}
}
