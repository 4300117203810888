package cue

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// An event of ASS is a piece of a picture, where a cue is a whole text. An effect draws one text many
// times over, and karaoke may place each syllable by itself. So events that touch in time, and that have
// the same text or stand on the same baseline, are one group, which becomes the cues of what it shows.

const (
	// longestSyllable is in characters. A longer text is a line, or a sign.
	longestSyllable = 16
	// maxLyrics is several songs.
	maxLyrics = 16 << 10
	// maxText bounds the lines that syllables make, which grow with the square of their number.
	maxText = 16 << 20
)

// Script is the header of an ASS or SSA script.
type Script struct {
	styles        Styles
	width, height float64
	// Karaoke that a template made keeps its lines as comments, which alone say where words end.
	lyrics     string // without spaces
	wordStarts map[int]bool
}

// Event is a line of a script.
type Event struct {
	Cue
	group string
	syllable
}

type syllable struct {
	x      int
	text   string
	spaces [2]bool // were typed before it, and after
}

var (
	assComments   = regexp.MustCompile(`\A(\s*;.*\n)+`)
	assResolution = regexp.MustCompile(`(?im)^PlayRes([XY]):\s*(\d+)`)
	assPosition   = regexp.MustCompile(`\\(?:pos|move)\(\s*(-?[\d.]+\s*,\s*-?[\d.]+[^)\\}]*)`)
	assFade       = regexp.MustCompile(`\\fad\(([^)\\}]*)`)
	assBraces     = regexp.MustCompile(`\{[^{}]*\}`)
)

// ScriptIn reads a script's header.
func ScriptIn(text string) *Script {
	s := &Script{styles: StylesIn(text), width: 384, height: 288, wordStarts: map[int]bool{}}
	for _, m := range assResolution.FindAllStringSubmatch(text[:min(len(text), 64<<10)], 2) {
		if size, _ := strconv.ParseFloat(m[2], 64); size > 0 && strings.EqualFold(m[1], "x") {
			s.width = size
		} else if size > 0 {
			s.height = size
		}
	}
	for r := range rows(text, "comment", eventColumns) {
		if !strings.Contains(r["text"], `\k`) && !strings.Contains(r["text"], `\K`) {
			continue
		}
		for word := range strings.FieldsSeq(untagged.Replace(s.styles.write("", r["text"]).cue().Payload)) {
			if len(s.lyrics)+len(word) <= maxLyrics {
				s.wordStarts[len(s.lyrics)], s.lyrics = true, s.lyrics+word
			}
		}
	}
	return s
}

var untagged = strings.NewReplacer("<b>", "", "</b>", "", "<i>", "", "</i>", "", "<u>", "", "</u>", "")

// Packet reads an event as Matroska holds it, and as FFmpeg's decoders give it.
func (s *Script) Packet(data string) Event { return s.event(packetCells(data)) }

func (s *Script) event(style, text string) Event {
	w := s.styles.write(style, text)
	m := assPosition.FindStringSubmatch(text)
	if m == nil {
		c := w.cue()
		return Event{Cue: c, group: c.Settings + "\n" + c.Payload}
	}
	x, y := restingPlace(numbers(m[1]), text)
	w.place = 7 - 3*third(y, s.height) + third(x, s.width) // its alignment says only which corner is at that point
	e := Event{Cue: w.cue()}
	e.group = e.Settings + "\n" + e.Payload
	if plain := untagged.Replace(e.Payload); utf8.RuneCountInString(plain) <= longestSyllable && !strings.Contains(plain, "\n") {
		typed := assBraces.ReplaceAllString(text, "")
		e.group = fmt.Sprintf("%.0f %s", y, style)
		e.syllable = syllable{int(min(max(-1e6, x), 1e6)), plain, [2]bool{strings.HasPrefix(typed, " "), strings.HasSuffix(typed, " ")}}
	}
	return e
}

// restingPlace picks the end of a move at which its text is read, since a syllable flies in to its line
// and out from it. One that is coming fades in, or else moves as soon as it appears and then stops.
func restingPlace(move []float64, text string) (x, y float64) {
	coming := len(move) == 6 && move[4] == 0 && move[5] > 0
	if m := assFade.FindStringSubmatch(text); m != nil {
		if fade := numbers(m[1]); len(fade) == 2 && (fade[0] == 0) != (fade[1] == 0) {
			coming = fade[1] == 0
		}
	}
	if coming && len(move) >= 4 {
		return move[2], move[3]
	}
	return move[0], move[1]
}

func numbers(list string) (all []float64) {
	for cell := range strings.SplitSeq(list, ",") {
		n, _ := strconv.ParseFloat(strings.TrimSpace(cell), 64)
		all = append(all, n)
	}
	return all
}

// third says in which third of a length a point lies.
func third(at, whole float64) int {
	switch {
	case at < whole/3:
		return 0
	case at < whole*2/3:
		return 1
	}
	return 2
}

// Arrange passes each group to take, in the order of their first events, with the numbers of its events.
func (s *Script) Arrange(events []Event, take func(members []int, cues []Cue)) error {
	var order []int
	for i, e := range events {
		if e.Payload != "" && e.End > e.Start {
			order = append(order, i)
		}
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(strings.Compare(events[a].group, events[b].group), cmp.Compare(events[a].Start, events[b].Start))
	})
	var groups [][]int
	for len(order) > 0 {
		first, n := events[order[0]], 1
		for end := first.End; n < len(order) && events[order[n]].group == first.group && events[order[n]].Start <= end; n++ {
			end = max(end, events[order[n]].End)
		}
		groups, order = append(groups, order[:n]), order[n:]
	}
	slices.SortFunc(groups, func(a, b []int) int { return a[0] - b[0] })
	room := maxText
	for _, members := range groups {
		whole, alike := events[members[0]].Cue, true
		for _, i := range members {
			whole.End, alike = max(whole.End, events[i].End), alike && events[i].syllable == events[members[0]].syllable
		}
		cues := []Cue{whole}
		if !alike {
			cues = s.lines(events, members, &room)
			if room < 0 {
				return fmt.Errorf("its karaoke comes to more than %d MiB of text", maxText>>20)
			}
		}
		take(members, cues)
	}
	return nil
}

// lines gives a cue for each line that some syllables make in turn. It stops once it has used up its room.
func (s *Script) lines(events []Event, members []int, room *int) (cues []Cue) {
	type change struct {
		at time.Duration
		syllable
		by int
	}
	var changes []change
	typed := false
	for _, i := range members {
		typed = typed || events[i].spaces != [2]bool{}
		changes = append(changes, change{events[i].Start, events[i].syllable, 1}, change{events[i].End, events[i].syllable, -1})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	settings, _, _ := strings.Cut(events[members[0]].Settings, "align:")
	showing := map[syllable]int{}
	for i, c := range changes[:len(changes)-1] {
		showing[c.syllable] += c.by
		if showing[c.syllable] == 0 {
			delete(showing, c.syllable)
		}
		if end := changes[i+1].at; end > c.at && *room >= 0 {
			line := s.join(showing, typed)
			*room -= len(line) + len(showing)
			if last := len(cues) - 1; last >= 0 && cues[last].Payload == line {
				cues[last].End = end
			} else {
				cues = append(cues, Cue{Start: c.at, End: end, Settings: strings.TrimSpace(settings), Payload: line})
			}
		}
	}
	return cues
}

// join writes syllables from left to right. Spaces go where the lyrics have them, or else where they were
// typed, or else between all syllables of a script that has spaces.
func (s *Script) join(showing map[syllable]int, typed bool) string {
	row := slices.SortedFunc(maps.Keys(showing), func(a, b syllable) int { return cmp.Or(a.x-b.x, strings.Compare(a.text, b.text)) })
	spaced := make([]bool, len(row)+1) // before each
	var kept []string
	for i, p := range row {
		const shadow = 4 // how far a copy may be offset
		if i == 0 || p.text != row[i-1].text || p.x-row[i-1].x > shadow {
			kept = append(kept, p.text)
		}
		n := len(kept)
		spaced[n-1], spaced[n] = spaced[n-1] || p.spaces[0], spaced[n] || p.spaces[1]
	}
	var line strings.Builder
	at := strings.Index(s.lyrics, strings.Join(kept, ""))
	for i, text := range kept {
		first, _ := utf8.DecodeRuneInString(text)
		impliesSpace := !typed && !unicode.In(first, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lm)
		space := spaced[i] || impliesSpace
		if at >= 0 {
			space, at = s.wordStarts[at], at+len(text)
		}
		if space && i > 0 {
			line.WriteByte(' ')
		}
		line.WriteString(text)
	}
	return line.String()
}

func parseASS(text string, checksTimes bool) (t Track, _ error) {
	s := ScriptIn(text)
	var events []Event
	for r := range rows(text, "dialogue", eventColumns) {
		if strings.HasSuffix(strings.TrimSuffix(r[wholeLine], "\n"), " ") {
			r["text"] += " "
		}
		e := s.event(r["style"], r["text"])
		start, hasStart := looseClock(r["start"])
		end, hasEnd := looseClock(r["end"])
		if isTimed := hasStart && hasEnd; checksTimes && !isTimed {
			line, _ := strconv.Atoi(r[lineNumber]) // rows wrote it
			t.Unread, t.TimesLike = append(t.Unread, line), "0:01:02.50"
			continue
		}
		e.Start, e.End = start, end
		events = append(events, e)
	}
	err := s.Arrange(events, func(_ []int, group []Cue) { t.Cues = append(t.Cues, group...) })
	return t, err
}
