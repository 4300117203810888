//go:build libav

package subtitles

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
)

// offsetOf finds the time in a file at which the title starts. That is the source's timecode, the file's own start of
// the programme, or the hour or ten at which masters start, if more of the cues then fall within the film. A note says so.
// Only the last is a guess, and not stated.
func offsetOf(t cue.Track, film Film, forced bool) (offset time.Duration, isStated bool, note []string) {
	shown := func(from time.Duration) (count int) {
		for _, c := range t.Cues {
			if min(c.End, from+film.Length) > max(c.Start, from) {
				count++
			}
		}
		return count
	}
	timeOf := func(c cue.Timecode) time.Duration {
		seconds := float64(c.Seconds) + float64(c.Frames)/cmp.Or(math.Round(film.FrameRate), 25)
		return time.Duration(seconds * cmp.Or(t.Pace, 1) * float64(time.Second)).Round(time.Millisecond)
	}
	own, known := cue.ParseTimecode(film.Timecode)
	stated := timeOf(own)
	// Many files count from zero whatever the timecode, so they must fit worse without it.
	late, gains := opensLate(t.Cues, film, 0), shown(stated) > shown(0)
	fitsAsWell := late && shown(stated) > 0 && shown(stated) == shown(0)
	fits := gains || fitsAsWell
	if t.Pace == 0 { // plain times seldom follow a timecode
		clearlyOffset := late || 4*shown(0) < 3*shown(stated)
		fits = gains && clearlyOffset &&
			!slices.ContainsFunc(t.Cues, func(c cue.Cue) bool { return c.End > time.Second/2 && c.End < stated })
	}
	if known && stated > 0 && fits {
		return stated, true, []string{"is taken to count from the source's timecode, " + film.Timecode}
	}
	if t.Origin > 0 && shown(t.Origin) > 0 && shown(t.Origin) >= shown(0) {
		return t.Origin, true, []string{fmt.Sprintf("is taken to count from the start of the programme that it gives, at %s", t.Origin)}
	}
	// A film's only signs may well come after its first hour, so they can fit either way.
	if others := film.othersOffset; forced && late && others >= recipe.Opening(film.Length) && shown(others) >= max(1, shown(0)) {
		return others, false, []string{fmt.Sprintf("is taken to count from %s, as another file beside it does", others)}
	}
	if late {
		for _, hours := range []int{1, 10} {
			if usual := timeOf(cue.Timecode{Seconds: 3600 * hours}); shown(usual) > shown(0) {
				return usual, false, []string{fmt.Sprintf("is taken to count from a timecode of %02d:00:00:00", hours)}
			}
		}
	}
	return 0, false, nil
}
