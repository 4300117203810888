//go:build libav

package probe

import (
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// A dub starts with the first picture, unless it was timed to a master's audio that leads the picture. A file with no
// video does not say which. It is taken to be timed to that audio if it is as long. Silence at its end can make any
// dub that long, but so can a quiet ending. So only both ends of its sound together overrule its length, and a note
// tells the operator of either guess.

// sameLength is how far two lengths may differ, and count as the same.
const sameLength = 200 * time.Millisecond

// placeDub says when in a film's whole master a dub starts, and how long it should be. Its sound is the part of it
// between any silence at its ends. If the start is a guess, the note says so, in words that follow the file's name.
func placeDub(film *media.Plan, length time.Duration, sound recipe.TimeRange, hasVideo bool) (start, wanted time.Duration, note string) {
	whole, lead := recipe.MasterLength(film), recipe.AudioLead(film)
	pictured := whole - lead
	if hasVideo || lead < time.Millisecond {
		return lead, pictured, ""
	}
	own, ownSound := ownAudio(film)
	early := (lead - own.From).Round(time.Millisecond)
	for _, ownLength := range []time.Duration{own.To - own.From, whole} {
		if (length - ownLength).Abs() >= min((length-pictured).Abs(), sameLength) {
			continue
		}
		if coincide(sound, since(lead, ownSound)) && !coincide(sound, since(own.From, ownSound)) {
			return lead, pictured, fmt.Sprintf("starts with the picture, since its sound then begins and ends with the master's. "+
				"If it was timed to the master's audio, cut off its first %s.", early)
		}
		return own.From, ownLength, fmt.Sprintf("starts with the master's audio, %s before the picture, since it is as long. "+
			"If it was timed to the picture, cut it to its first %s.", early, pictured.Round(time.Millisecond))
	}
	return lead, pictured, ""
}

// coincide reports whether two sounds begin together and end together. An empty one matches nothing.
func coincide(a, b recipe.TimeRange) bool {
	const near = 50 * time.Millisecond
	return a.From < a.To && b.From < b.To && (a.From-b.From).Abs() < near && (a.To-b.To).Abs() < near
}

// ownAudio is when a film's whole master plays its main audio, and when that has sound. Each is empty if the recipe
// does not say.
func ownAudio(film *media.Plan) (all, sound recipe.TimeRange) {
	r, err := recipe.Of(film)
	if err != nil || len(r.AudioTracks) == 0 || r.AudioTracks[0].Feeds[0].End == 0 {
		return all, sound
	}
	feed, origin := r.AudioTracks[0].Feeds[0], r.Origin-r.Master.Skipped
	all = recipe.TimeRange{From: feed.Start, To: feed.End - recipe.Slack}
	return since(origin, all), since(origin, r.Master.Sound)
}

func since(origin time.Duration, times recipe.TimeRange) recipe.TimeRange {
	return recipe.TimeRange{From: times.From - origin, To: times.To - origin}
}
