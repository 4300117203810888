package cue

import (
	"regexp"
	"strings"
)

var (
	subViewerTimes = regexp.MustCompile(`^(\w+:\w+:\w+\.\w+)\s*,\s*(\S+)$|^(\S+),(\w+:\w+:\w+\.\w+)$`)
	// subViewerStyle may come between cues too. Any other line in brackets is text, such as [MUSIC].
	subViewerStyle = regexp.MustCompile(`^\[(COLF|STYLE|SIZE|FONT)\]\S`)
	subViewerBreak = strings.NewReplacer("[br]", "\n", "[BR]", "\n")
)

// ParseSubViewer reads SubViewer 2 and YouTube's SBV. A file of any other kind has no cues.
func ParseSubViewer(text string) Track {
	t := Track{TimesLike: "0:01:02.500,0:01:04.000"}
	var bodies [][]string
	for i, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if m := subViewerTimes.FindStringSubmatch(line); m != nil {
			start, hasStart := looseClock(m[1] + m[3])
			end, hasEnd := looseClock(m[2] + m[4])
			if !hasStart || !hasEnd {
				t.Unread, end = append(t.Unread, i+1), start
			}
			t.Cues, bodies = append(t.Cues, Cue{Start: start, End: end}), append(bodies, nil)
		} else if last := len(bodies) - 1; last >= 0 && !subViewerStyle.MatchString(line) {
			bodies[last] = append(bodies[last], subViewerBreak.Replace(line))
		}
	}
	for i, body := range bodies {
		c := SubRip(strings.Join(body, "\n"))
		t.Cues[i].Settings, t.Cues[i].Payload = c.Settings, c.Payload
	}
	t.Cues = Visible(t.Cues)
	return t
}
