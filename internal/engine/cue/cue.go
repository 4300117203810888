// Package cue reads text subtitles, and writes them as segments of WebVTT.
//
// Of all markup it keeps bold, italics, underlining and the place on the screen. Whatever else a
// cue holds is either markup of its own format, and dropped, or text, and shown as it is.
package cue

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Cue is one subtitle.
type Cue struct {
	Start, End time.Duration
	Settings   string // as in WebVTT
	Payload    string // WebVTT's cue text, with no empty line
}

// MaxSegment is far more than anybody can read. Only animation that is made of text comes near it.
const MaxSegment = 256 << 10

// Segment writes the cues that show at any time in a window. Each keeps its whole length, as far as the window
// allows, so a player knows it again in the next segment.
func Segment(cues []Cue, w Window) []byte {
	var shown []Cue
	seen := map[Cue]bool{} // effects are drawn as several layers of one line
	for _, c := range cues {
		c.Start, c.End = w.bound(c)
		if c.Start < w.To && c.End > max(w.From, c.Start) && c.Payload != "" && !seen[c] {
			shown, seen[c] = append(shown, c), true
		}
	}
	slices.SortStableFunc(shown, func(a, b Cue) int { return cmp.Compare(a.Start, b.Start) })
	text := []byte(w.header())
	for _, c := range shown {
		if len(text)+len(c.Payload) < MaxSegment {
			timing := strings.TrimSpace(clock(c.Start) + " --> " + clock(c.End) + " " + c.Settings)
			text = fmt.Appendf(text, "%s\n%s\n\n", timing, c.Payload)
		}
	}
	return text
}

func clock(d time.Duration) string {
	ms := d.Milliseconds()
	return fmt.Sprintf("%02d:%02d:%02d.%03d", ms/3_600_000, ms/60_000%60, ms/1000%60, ms%1000)
}

var setting = regexp.MustCompile(`^(vertical:(rl|lr)|align:(start|center|end|left|right)|size:[\d.]{1,8}%|` +
	`line:-?[\d.]{1,8}%?(,(start|center|end))?|position:[\d.]{1,8}%(,(line-left|center|line-right))?)$`)

// settingsIn keeps the settings of a WebVTT cue that mean something without its file's regions.
func settingsIn(text string) string {
	const kinds = 5
	kept := slices.DeleteFunc(strings.Fields(text), func(s string) bool { return !setting.MatchString(s) })
	return strings.Join(kept[:min(len(kept), kinds)], " ")
}
