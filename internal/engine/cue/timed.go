package cue

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const clockForm = `(?:(\d{1,4}):)?(\d{1,2}):(\d{1,2})(?:[,.:](\d{1,9}))?`

var (
	clockParts = regexp.MustCompile(`^` + clockForm + `$`)
	timing     = regexp.MustCompile(`^(-?\d[\d:,.\s-]*?)([-–—](?: ?[-–—])* ?>|→)\s*(-?\d+(?:\s*[:,.]\s*-?\d+)*)(\s.*)?$`)
	// nearTiming is a line that was meant to give a cue's times.
	nearTiming = regexp.MustCompile(`^\s*(\S+:\S+:\S+\s*-->|\S*\s*-->\s*\S+:\S+:)`)
	// nearShortTiming is one whose times may lack their hours.
	nearShortTiming = regexp.MustCompile(`^\s*(\w+:\w+[.,]\w+\s*-->|\S*\s*-->\s*\w+:\w+[.,]\w)`)
	// joinedCounter is a cue's number on the line of its times.
	joinedCounter = regexp.MustCompile(`^\s*\d+\s+(\d\d:\S+:\S+\s*-->)`)
	// aside starts a block of WebVTT that is no cue.
	aside = regexp.MustCompile(`^(NOTE|STYLE|REGION)(\s|$)`)
)

// parseTimed reads SRT and WebVTT, in both of which a line of times starts a cue.
func parseTimed(text string, checksTimes bool) (t Track) {
	lines, web := strings.Split(text, "\n"), strings.HasPrefix(text, "WEBVTT")
	var starts []int
	for i, line := range lines {
		if !strings.ContainsAny(line, ">→") {
			continue
		}
		if checksTimes {
			line = joinedCounter.ReplaceAllString(line, "$1")
		}
		c, ok := timesIn(strings.Join(strings.Fields(line), " "))
		if checksTimes && c.End < c.Start && t.Notes == nil {
			t.Notes = []string{fmt.Sprintf("lacks any cue that ends before it starts, first on line %d", i+1)}
		}
		if !ok && meantAsTimes(line, checksTimes) {
			ok, t.Unread = true, append(t.Unread, i+1)
		}
		if ok {
			starts, t.Cues = append(starts, i), append(t.Cues, c)
		}
	}
	starts = append(starts, len(lines))
	for n, timed := range t.Cues {
		body, last := lines[starts[n]+1:starts[n+1]], n+1 == len(t.Cues)
		if web {
			t.Cues[n] = WebVTT(strings.Join(ownLines(body, last), "\n"), timed.Settings)
		} else {
			for i := range body {
				body[i] = strings.TrimSpace(body[i])
			}
			t.Cues[n] = SubRip(strings.Join(withoutCounter(body, last), "\n"))
		}
		t.Cues[n].Start, t.Cues[n].End = timed.Start, timed.End
	}
	return t
}

func meantAsTimes(line string, evenShort bool) bool {
	if evenShort && nearShortTiming.MatchString(line) {
		return true
	}
	return nearTiming.MatchString(line)
}

// timesIn reads a line of times, with the settings after them.
func timesIn(line string) (Cue, bool) {
	m := timing.FindStringSubmatch(line)
	if m == nil {
		return Cue{}, false
	}
	shortArrow := m[2] == "→" || strings.Count(m[2], "-") == 1
	if shortArrow && strings.Count(m[1], ":") < 2 { // text such as "10:15 -> 11:30" in a timetable
		return Cue{}, false
	}
	start, hasStart := looseClock(m[1])
	end, hasEnd := looseClock(m[3])
	if !hasStart || !hasEnd {
		return Cue{}, false
	}
	return Cue{Start: start, End: end, Settings: m[4]}, true
}

// ownLines gives the text of a cue of WebVTT, of the lines that follow its times. An empty line ends it. A
// line of spaces is part of it, unless what follows is a comment or the next cue's name.
func ownLines(body []string, last bool) []string {
	for i, line := range body {
		if strings.TrimSpace(line) != "" {
			continue
		}
		rest := body[i+1:]
		beforeNextID := len(rest) == 1 && !last
		beforeAside := len(rest) > 0 && aside.MatchString(strings.TrimSpace(rest[0]))
		if line == "" || beforeNextID || beforeAside {
			return body[:i]
		}
	}
	return body
}

// withoutCounter drops the next cue's number from the lines that follow a cue's times. A number that is
// said has an empty line after it, and none before.
func withoutCounter(body []string, last bool) []string {
	end := len(body) - 1
	for end >= 0 && body[end] == "" {
		end--
	}
	if last || end < 0 || strings.Trim(body[end], "0123456789") != "" {
		return body
	}
	afterBlankLine := end > 0 && body[end-1] == ""
	if end == len(body)-1 || afterBlankLine {
		return body[:end]
	}
	return body
}

// looseClock reads a time that may have spaces in it. A tool that shifts a cue to before the start puts
// a minus on the whole or on its parts.
func looseClock(text string) (time.Duration, bool) {
	bare := strings.Join(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || r == '\t' || r == '-' }), "")
	d := parseClock(bare)
	valid := d > 0 || clockParts.MatchString(bare)
	if strings.Contains(text, "-") {
		d = 0
	}
	return d, valid
}

// parseClock gives 0 for what is no time.
func parseClock(text string) (d time.Duration) {
	m := clockParts.FindStringSubmatch(text)
	if m == nil {
		return 0
	}
	m[4] = (m[4] + "000")[:3]
	for i, unit := range []time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond} {
		n, _ := strconv.Atoi(m[i+1]) // the hours may be missing
		d += time.Duration(n) * unit
	}
	return d
}
