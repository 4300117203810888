package cue

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Track is the cues of one language in a file.
type Track struct {
	Part     string // tells it from the file's other tracks
	Language string // as the file gives it, if it does
	Cues     []Cue
	// Pace, if the file's times are timecodes, is how many seconds one of theirs lasts.
	Pace float64
	// Unread lists the lines whose times can't be read, and whose cues are therefore missing.
	Unread []int
}

var (
	assEvents = regexp.MustCompile(`(?im)^\s*\[events\]`)
	root      = regexp.MustCompile(`(?i)<(sami|(?:\w+:)?tt)[\s>]`)
	lineEnds  = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n", "\uFEFF", "")
)

// Text turns a file into UTF-8 with plain line ends.
func Text(data []byte) (string, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil || !utf8.Valid(data) {
		return "", errors.New("it is not UTF-8 text: save it as UTF-8")
	}
	return strings.TrimRight(strings.TrimSpace(lineEnds.Replace(string(data))), "\x00\x1a"), nil
}

func isASS(text string) bool { return strings.HasPrefix(text, "[") && assEvents.MatchString(text) }

// Parse reads a file of SRT, WebVTT, ASS, SSA, SAMI or TTML. Its content says which. A file of any other
// kind has no tracks.
func Parse(text string) (tracks []Track, err error) {
	var markup []string
	if strings.HasPrefix(text, "<") {
		markup = root.FindStringSubmatch(text)
	}
	tracks = make([]Track, 1)
	switch {
	case markup != nil && strings.EqualFold(markup[1], "sami"):
		tracks = parseSAMI(text)
	case markup != nil:
		tracks[0], err = ParseTTML(text)
	case isASS(strings.TrimSpace(assComments.ReplaceAllString(text, ""))):
		tracks[0].Cues, err = parseASS(text)
	default:
		tracks[0] = parseTimed(text)
	}
	for i := range tracks {
		tracks[i].Cues = Visible(tracks[i].Cues)
	}
	return slices.DeleteFunc(tracks, func(t Track) bool { return len(t.Cues)+len(t.Unread) == 0 }), err
}

// Visible drops the cues that have no text or no time.
func Visible(cues []Cue) []Cue {
	return slices.DeleteFunc(cues, func(c Cue) bool { return c.Payload == "" || c.End <= c.Start })
}
