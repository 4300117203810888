//go:build libav

package probe

import (
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// A dub starts with the first picture, unless it was timed to a master's audio that leads the picture. A file with no
// video does not say which. One that is as long as that audio may be timed to it, but silence at its end can make any
// dub that long. So its sound must show which it is, and otherwise the operator is asked.

const (
	// sameLength is how far two lengths may differ, and count as the same.
	sameLength = 200 * time.Millisecond
	// unnoticed is how early sound may be before a viewer can tell, by ITU-R BT.1359.
	unnoticed = 45 * time.Millisecond
)

// dubTiming says when in a film's whole master a dub starts, and how long it should be.
type dubTiming struct {
	start, length time.Duration
	note          string // says how the start was chosen, in words that follow the file's name
}

// placeDub times a dub, whose sound is the part of it between any silence at its ends.
func placeDub(film *media.Plan, length time.Duration, sound recipe.TimeRange, hasVideo bool) (dubTiming, error) {
	whole, lead := recipe.MasterLength(film), recipe.AudioLead(film)
	byPicture := dubTiming{start: lead, length: whole - lead}
	if hasVideo || lead < time.Millisecond {
		return byPicture, nil
	}
	own, ownSound := ownAudio(film)
	early := (lead - own.From).Round(time.Millisecond)
	for _, ownLength := range []time.Duration{own.To - own.From, whole} {
		if (length - ownLength).Abs() >= min((length-byPicture.length).Abs(), sameLength) {
			continue
		}
		byAudio := dubTiming{start: own.From, length: ownLength}
		matchesPicture, matchesAudio := coincide(sound, since(lead, ownSound)), coincide(sound, since(own.From, ownSound))
		switch {
		case early <= unnoticed:
			return byAudio, nil
		case matchesPicture && !matchesAudio:
			byPicture.note = fmt.Sprintf("starts with the picture, since its sound then begins and ends with the master's. "+
				"If it was timed to the master's audio, cut off its first %s.", early)
			return byPicture, nil
		case matchesAudio, sound.To > byPicture.length+sameLength:
			byAudio.note = fmt.Sprintf("starts with the master's audio, %s before the picture, since its sound fits only there. "+
				"If it was timed to the picture, cut it to its first %s.", early, byPicture.length.Round(time.Millisecond))
			return byAudio, nil
		}
		return dubTiming{}, askForTiming(early, byPicture.length)
	}
	return byPicture, nil
}

// askForTiming refuses the import, and not just the dub. Either command gives a file that is just as long as the picture.
func askForTiming(early, pictured time.Duration) error {
	return encode.UnmetFault("the master's audio begins %s before its picture, and nothing says which of the two this file starts with. "+
		"Put one of these in its place: for the picture, ffmpeg -i FILE -map 0:a -af apad -t %.3f -c:a flac NEW.mka; "+
		"for the audio, ffmpeg -i FILE -map 0:a -af apad -ss %.3f -t %.3[2]f -c:a flac NEW.mka", early, pictured.Seconds(), early.Seconds())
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
