//go:build libav

package subtitles

import (
	"slices"

	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
)

// A forced cue, such as the translation of a sign, must show even if the viewer has subtitles off. IMSC and MP4's
// timed text mark such cues among the others, but HLS and DASH can mark only a whole track. So those cues are read
// as a second track, whose part is cue.ForcedPart, and which directly follows the whole one.

// settleForced labels each such track after its whole one, and drops those that would add nothing.
func settleForced(candidates []candidate) (settled []candidate) {
	for _, c := range candidates {
		if c.recipe.Part != cue.ForcedPart {
			settled = append(settled, c)
			continue
		}
		whole := &settled[len(settled)-1]
		if whole.cause != "" || whole.track.Forced {
			continue
		}
		c.track, c.flaws = forcedOf(whole.track), nil
		isTwin := func(other candidate) bool {
			return other.track.Forced && other.track.Language == c.track.Language && other.sum == c.sum
		}
		switch {
		case c.sum == whole.sum: // every cue is forced
			whole.track = c.track
		case !slices.ContainsFunc(candidates, isTwin) && !slices.ContainsFunc(settled, isTwin):
			settled = append(settled, c)
		}
	}
	return settled
}

func forcedOf(whole media.Track) media.Track {
	forced := media.Track{Forced: true}
	label.Complete(&forced, media.Subtitles, whole.Language, "")
	return forced
}
