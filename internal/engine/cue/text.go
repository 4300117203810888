package cue

import (
	"html"
	"regexp"
	"strings"
	"unicode"
)

// face is a set of styles: bit n stands for letter n of faceTags.
type face uint8

const faceTags = "biu"

// set turns the style with the given letter on or off. Any other letter means nothing.
func (f *face) set(letter string, on bool) {
	if n := strings.Index(faceTags, letter); n >= 0 && len(letter) == 1 {
		*f &^= 1 << n
		if on {
			*f |= 1 << n
		}
	}
}

// writer builds a payload whose tags are balanced, whatever those of its input are.
type writer struct {
	style         // for what is written next
	base    style // what \r goes back to
	hidden  bool  // text is not for reading, such as the path of a drawing
	reading bool  // text is ruby

	out    strings.Builder
	open   face
	spaces string // are written only if text follows
}

type style struct {
	face  face
	place int // as on a numeric keypad, or 0
}

var escapes = map[rune]string{'&': "&amp;", '<': "&lt;", '>': "&gt;"}

func (w *writer) text(s string) {
	if w.hidden {
		return
	}
	for _, r := range s {
		switch {
		case r == '\n' || r == '\r' || r == '\u2028' || r == '\u2029':
			w.spaces = "\n"
		case r == ' ' || r == '\t':
			if w.spaces == "" {
				w.spaces = " "
			}
		case unicode.IsControl(r) || r == '\uFEFF':
		default:
			if w.open != w.face {
				w.close()
			}
			if w.out.Len() > 0 {
				w.out.WriteString(w.spaces)
			}
			w.spaces = ""
			w.reopen()
			if escape, ok := escapes[r]; ok {
				w.out.WriteString(escape)
			} else {
				w.out.WriteRune(r)
			}
		}
	}
}

func (w *writer) reopen() {
	for n := range faceTags {
		if w.face&^w.open&(1<<n) != 0 {
			w.out.WriteString("<" + faceTags[n:n+1] + ">")
		}
	}
	w.open = w.face
}

func (w *writer) close() {
	for n := len(faceTags) - 1; n >= 0; n-- {
		if w.open&(1<<n) != 0 {
			w.out.WriteString("</" + faceTags[n:n+1] + ">")
		}
	}
	w.open = 0
}

func (w *writer) cue() Cue {
	w.hidden = false
	w.setReading(false)
	w.close()
	return Cue{Settings: settingsAt(w.place), Payload: w.out.String()}
}

// settingsAt gives WebVTT's settings for a place, which is numbered as on a keypad.
func settingsAt(place int) string {
	if place < 1 || place > 9 {
		return ""
	}
	row, column := [...]string{"", "line:50%", "line:0"}, [...]string{" align:left", "", " align:right"}
	return strings.TrimSpace(row[(place-1)/3] + column[(place-1)%3])
}

// scan passes each match of markup in s, with its groups, to tag, and what lies between to text.
func scan(s string, markup *regexp.Regexp, text func(string), tag func(groups []string)) {
	at := 0
	if strings.ContainsAny(s, `<{\`) { // most cues have no markup, and a search for it is slow
		for _, span := range markup.FindAllStringIndex(s, -1) {
			text(s[at:span[0]])
			tag(markup.FindStringSubmatch(s[span[0]:span[1]]))
			at = span[1]
		}
	}
	text(s[at:])
}

var (
	// Other words in angle brackets, such as a speaker's name, are text.
	subRipMarkup = regexp.MustCompile(`(?i)< ?(/?) ?(b|i|u|s|br|em|strong|ruby|rt|rp|rb|c|v|font|span)\s*/?>|<(?:font\s|span\s|c\.|v\s)[^<>]*>|` +
		`\{(\\\d?[a-z][^{}]*)\}|\{[cfosy]:[^{}\s]*\}`)
	webVTTMarkup = regexp.MustCompile(`(?i)<(/?)(b|i|u|br|em|strong|ruby|rt|rp|rb|c|v|lang|font|span)(?:[. \t][^<>]*|/)?>|<[\d:]+\.\d+>`)
	// entity needs its semicolon, or else "R&D&copy" would not stay as it is.
	entity = regexp.MustCompile(`&#?\w+;`)
)

// setReading puts ruby in brackets after its word. With ruby's own tags, Shaka and ffmpeg run the two together.
func (w *writer) setReading(on bool) {
	if on != w.reading {
		w.text(map[bool]string{true: "(", false: ")"}[on])
	}
	w.reading = on
}

// tag follows a tag of HTML, whose name is in lower case.
func (w *writer) tag(name string, opens bool) {
	switch name {
	case "br":
		w.text("\n")
	case "em":
		w.face.set("i", opens)
	case "strong":
		w.face.set("b", opens)
	case "rp":
		w.hidden = opens
	case "ruby", "rt":
		w.hidden = false
		w.setReading(name == "rt" && opens)
	default:
		w.face.set(name, opens)
	}
}

// SubRip reads the text of a cue of SRT, which borrows tags and entities from HTML, and some codes from ASS and MicroDVD.
func SubRip(text string) Cue {
	var w writer
	scan(text, subRipMarkup, func(s string) {
		s = subRipCodes.Replace(s)
		if strings.Contains(s, "&") {
			s = entity.ReplaceAllStringFunc(s, html.UnescapeString)
		}
		w.text(s)
	}, func(m []string) {
		w.tag(strings.ToLower(m[2]), m[1] == "")
		w.override(m[3])
	})
	return w.cue()
}

var subRipCodes = strings.NewReplacer(`\N`, "\n", `\h`, "\u00a0")

// WebVTT reads the text and the settings of a cue of WebVTT.
func WebVTT(text, settings string) Cue {
	var w writer
	scan(text, webVTTMarkup, func(s string) { w.text(html.UnescapeString(s)) }, func(m []string) { w.tag(strings.ToLower(m[2]), m[1] == "") })
	c := w.cue()
	c.Settings = settingsIn(settings)
	return c
}
