package cue

import (
	"fmt"
	"html"
	"regexp"
	"strings"
)

// This file is how titles of recipe 2 read text, faults and all. Their bytes depend on it, and on all
// that it calls, so what it gives must never change. TestRecipe2IsFrozen holds it to that.

var (
	timing2       = regexp.MustCompile(`^(?P<start>` + clockForm + `)\s*(?:-+|[–—]) ?>\s*(?P<end>` + clockForm + `)(?P<settings>\s.*)?$`)
	nearTiming2   = regexp.MustCompile(`^[\d:,. -]{5,}-->[\d:,. -]*$`)
	subRipMarkup2 = regexp.MustCompile(`(?i)<(/?)(b|i|u|s|br|font)\s*/?>|<font\s[^<>]*>|\{(\\[a-z][^{}]*)\}`)
	webVTTMarkup2 = regexp.MustCompile(`<(/?)(b|i|u|c|v|lang|ruby|rt)([. \t][^<>]*)?>|<[\d:]+\.\d+>`)
)

// Parse2 reads a file of SRT, WebVTT, ASS or SSA.
func Parse2(data []byte) (cues []Cue, _ error) {
	text, err := Text(data)
	switch {
	case err != nil:
	case isASS(text):
		styles := StylesIn(text)
		for r := range rows(text, "dialogue", eventColumns) {
			c := styles.write(r["style"], r["text"]).cue()
			c.Start, c.End = parseClock(r["start"]), parseClock(r["end"])
			cues = append(cues, c)
		}
	default:
		cues, err = parseTimed2(text)
	}
	return Visible(cues), err
}

func parseTimed2(text string) (cues []Cue, _ error) {
	lines, web := strings.Split(text, "\n"), strings.HasPrefix(text, "WEBVTT")
	var starts []int
	for i := range lines {
		lines[i] = strings.TrimSpace(lines[i])
		if !strings.Contains(lines[i], ">") {
			continue
		}
		if m := timing2.FindStringSubmatch(lines[i]); m != nil {
			start, end := parseClock(m[timing2.SubexpIndex("start")]), parseClock(m[timing2.SubexpIndex("end")])
			starts, cues = append(starts, i), append(cues, Cue{Start: start, End: end, Settings: m[timing2.SubexpIndex("settings")]})
		} else if nearTiming2.MatchString(lines[i]) {
			return nil, fmt.Errorf("the times on line %d can't be read", i+1)
		}
	}
	starts = append(starts, len(lines))
	for n, timed := range cues {
		if body := lines[starts[n]+1 : starts[n+1]]; web {
			own, _, _ := strings.Cut("\n"+strings.Join(body, "\n"), "\n\n")
			cues[n] = WebVTT2(own, timed.Settings)
		} else {
			cues[n] = SubRip2(strings.Join(withoutCounter(body, n+1 == len(cues)), "\n"))
		}
		cues[n].Start, cues[n].End = timed.Start, timed.End
	}
	return cues, nil
}

// SubRip2 reads the text of a cue of SRT.
func SubRip2(text string) Cue {
	var w writer
	scan(text, subRipMarkup2, w.text, func(m []string) {
		name := strings.ToLower(m[2])
		if name == "br" {
			w.text("\n")
		}
		w.face.set(name, m[1] == "")
		w.override(m[3])
	})
	return w.cue()
}

// WebVTT2 reads the text and the settings of a cue of WebVTT.
func WebVTT2(text, settings string) Cue {
	var w writer
	scan(text, webVTTMarkup2, func(s string) { w.text(html.UnescapeString(s)) }, func(m []string) { w.face.set(m[2], m[1] == "") })
	c := w.cue()
	c.Settings = settingsIn(settings)
	return c
}

// Packet2 reads a cue of ASS as Matroska holds it.
func (s Styles) Packet2(data string) Cue { return s.write(packetCells(data)).cue() }
