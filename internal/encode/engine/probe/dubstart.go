//go:build libav

package probe

import (
	"cmp"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// A dub starts with the first picture, unless it was timed to a master's audio that leads the picture. A file with no
// video does not say which. It is taken to be timed to that audio if it is as long. But silence at its end can make
// any dub that long, so the times at which its sound begins and ends overrule its length.

// sameLength is how far two lengths may differ, and count as the same.
const sameLength = 200 * time.Millisecond

// placeDub says when in a film's whole master a dub starts, and how long it should be. Its sound is the part of it
// between any silence at its ends.
func placeDub(film *media.Plan, length time.Duration, sound recipe.TimeRange, hasVideo bool) (start, wanted time.Duration) {
	whole, lead := recipe.MasterLength(film), recipe.AudioLead(film)
	if hasVideo || lead < time.Millisecond {
		return lead, whole - lead
	}
	own, ownSound := ownAudio(film)
	// misfit is by how much the better of the sound's ends misses the master's, if the dub starts at a time.
	misfit := func(start time.Duration) time.Duration {
		least := min((start + sound.To - ownSound.To).Abs(), (start + sound.To - whole).Abs())
		if ownSound.From-own.From > overhang { // where both begin at once, that would seem to fit any dub
			least = min(least, (start + sound.From - ownSound.From).Abs())
		}
		return least
	}
	const rounding, near = 20 * time.Millisecond, 50 * time.Millisecond
	if misfit(lead) < min(misfit(own.From)-rounding, near) {
		return lead, whole - lead
	}
	fromPicture := (length - (whole - lead)).Abs()
	for _, ownLength := range []time.Duration{own.To - own.From, whole} {
		if (length - ownLength).Abs() < min(fromPicture, sameLength) {
			return own.From, ownLength
		}
	}
	return lead, whole - lead
}

// ownAudio is when a film's whole master plays its main audio, and when that has sound. Both are zero if the recipe
// does not say.
func ownAudio(film *media.Plan) (all, sound recipe.TimeRange) {
	r, err := recipe.Of(film)
	if err != nil || len(r.AudioTracks) == 0 || r.AudioTracks[0].Feeds[0].End == 0 {
		return all, sound
	}
	feed, origin := r.AudioTracks[0].Feeds[0], r.Origin-r.Master.Skipped
	all = recipe.TimeRange{From: feed.Start, To: feed.End - recipe.Slack}
	return since(origin, all), since(origin, cmp.Or(r.Master.Sound, all))
}

func since(origin time.Duration, times recipe.TimeRange) recipe.TimeRange {
	return recipe.TimeRange{From: times.From - origin, To: times.To - origin}
}
