package recipe

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// madeTrack is one of a title's tracks, with the recipe of its file.
type madeTrack struct {
	media.Track
	recipe *Recipe
	title  *media.Plan
}

// audio is zero for a track of another kind.
func (t madeTrack) audio() Audio {
	if t.Rendition.Kind() != media.Audio {
		return Audio{}
	}
	return t.recipe.AudioTracks[t.InRecipe().Number()]
}

// faults are those of earlier recipes whose conditions show in a stored plan. Others show only in the source.
var faults = []struct {
	mendedIn int
	words    string
	affects  func(madeTrack) bool
}{
	{7, "lost frames, since its telecine does not start with the title", func(t madeTrack) bool {
		video := &t.recipe.Video
		return t.Rendition.Kind() == media.Video && video.Scan == Telecine && t.recipe.SinceFirstPicture().Abs() > video.Step/2
	}},
	{7, "a dub out of step, since the master's audio begins before its video", func(t madeTrack) bool {
		return t.Rendition.Kind() == media.Audio && t.File > 0 && AudioLead(t.title) > time.Millisecond
	}},
	{7, "lost frames of AC-3 that is passed through from a program stream", func(t madeTrack) bool {
		return t.audio().Dolby != nil && t.recipe.Container.Format == "mpeg"
	}},
	{7, "a missed loudness, or clipping", func(t madeTrack) bool {
		const loud, lowBitrate = -20, 64_000
		audio := t.audio()
		overshoots := audio.ChosenBitrate > 0 && audio.ChosenBitrate <= lowBitrate
		needsLimiter := overshoots || t.recipe.Options.Preparation.Loudness > loud
		return audio.Gain != 0 && needsLimiter
	}},
	{7, "a commentary or a description as its default audio", func(t madeTrack) bool {
		isUnchosenDefault := t.Rendition.Kind() == media.Audio && t.Default && !t.Labelled
		return isUnchosenDefault && !IsWholeProgramme(t.title, t.Track) && !LacksProgramme(t.title)
	}},
	{7, "wrong pictures in its lite rung", func(t madeTrack) bool {
		isUneven := t.recipe.Master.Skipped > 0 || len(t.title.Cues) > 0 || !t.recipe.Video.Regular
		return t.Rendition == media.RLite && isUneven
	}},
	{10, "subtitles and thumbnails out of step after a stitched advertisement", func(t madeTrack) bool {
		return t.Rendition.Kind() != media.Audio && len(t.title.Cues) > 0
	}},
}

// Faults names what is likely to be wrong with a title, because an earlier recipe made it.
func Faults(plan *media.Plan) (found []string) {
	for n := range plan.Sources() {
		r, err := Of(plan.OfFile(uint8(n)))
		if err != nil { // it is of release 0.1
			continue
		}
		for _, fault := range faults {
			isAffected := func(t media.Track) bool { return int(t.File) == n && fault.affects(madeTrack{t, r, plan}) }
			if r.Version < fault.mendedIn && !slices.Contains(found, fault.words) && slices.ContainsFunc(plan.Tracks(), isAffected) {
				found = append(found, fault.words)
			}
		}
	}
	return found
}
