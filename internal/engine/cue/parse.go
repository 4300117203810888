package cue

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"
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
	// TimesLike shows how such a line should give them, unless that is as in SRT.
	TimesLike string
	// Origin is the time at which the file says that the programme starts, or 0.
	Origin time.Duration
	// Notes tell an operator what was assumed or left out. Each continues a sentence that starts with the file's name.
	Notes []string
}

// ForcedPart is the Part of a track that repeats those cues of a file that are marked as forced.
const ForcedPart = "forced"

// Film is what a subtitle file may leave to the video that it is for. A field is 0 if it is unknown.
type Film struct {
	FrameRate     float64
	Width, Height int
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

// rootOf gives the name of the first element of SAMI or TTML, or "" for a file of another kind.
func rootOf(text string) string {
	if !strings.HasPrefix(text, "<") {
		return ""
	}
	markup := root.FindStringSubmatch(text)
	if markup == nil {
		return ""
	}
	return strings.ToLower(markup[1])
}

// IsTTML reports whether a file's content is TTML.
func IsTTML(text string) bool { return strings.HasSuffix(rootOf(text), "tt") }

// Parse reads a file of SRT, WebVTT, ASS, SSA, SAMI or TTML. Its content says which. A file of any other
// kind has no tracks.
func Parse(text string) ([]Track, error) {
	if rootOf(text) == "sami" {
		text = selfClosing.ReplaceAllString(text, "$1>")
	}
	return Parse7(text)
}

// selfClosing is a tag such as <SYNC Start=5000/>, whose slash HTML takes for a part of the value.
var selfClosing = regexp.MustCompile(`(?i)(<(?:sync|p)\s[^<>]*)/>`)

// Parse7 is Parse for recipe 7, which can't read such a tag.
func Parse7(text string) ([]Track, error) { return parse(text, true) }

// Parse6 is Parse for recipes up to 6, which take some mistyped times for 0, or for text.
func Parse6(text string) ([]Track, error) { return parse(text, false) }

func parse(text string, checksTimes bool) (tracks []Track, err error) {
	tracks = make([]Track, 1)
	switch {
	case rootOf(text) == "sami":
		tracks = parseSAMI(text, checksTimes)
	case IsTTML(text):
		tracks[0], err = ParseTTML4(text)
	case isASS(strings.TrimSpace(assComments.ReplaceAllString(text, ""))):
		tracks[0], err = parseASS(text, checksTimes)
	default:
		tracks[0] = parseTimed(text, checksTimes)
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
