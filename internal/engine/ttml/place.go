package ttml

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/wick-cluster/wick/internal/engine/cue"
)

// letterWidth is about how much of the picture's width a letter takes, in percent.
const letterWidth = 2

// The axes of the picture.
const (
	across = iota
	down
)

// screen is the root container, by which lengths are measured. Each field has a value for each axis.
type screen struct{ pixels, cells [2]float64 }

func newScreen(root *node, film cue.Film) screen {
	s := screen{pixels: [2]float64{cmp.Or(float64(film.Width), 1920), cmp.Or(float64(film.Height), 1080)}, cells: [2]float64{32, 15}}
	s.pixels = pairOr(strings.ReplaceAll(root.attributes["extent"], "px", ""), s.pixels)
	s.cells = pairOr(root.attributes["cellResolution"], s.cells)
	return s
}

func pairOr(text string, usual [2]float64) [2]float64 {
	words := strings.Fields(text)
	if len(words) != 2 || positive(words[0]) == 0 || positive(words[1]) == 0 {
		return usual
	}
	return [2]float64{positive(words[0]), positive(words[1])}
}

var length = regexp.MustCompile(`^([+-]?\d{0,9}\.?\d{1,20})(%|px|c|em|rw|rh|)$`)

// percent reads a length along an axis, as a share of the picture.
func (s screen) percent(text string, axis int) (_ float64, ok bool) {
	m := length.FindStringSubmatch(text)
	if m == nil {
		return 0, false
	}
	n, _ := strconv.ParseFloat(m[1], 64) // the pattern admits only numbers
	switch m[2] {
	case "%":
		return n, true
	case "c":
		return 100 * n / s.cells[axis], true
	case "em": // a font is one cell high, unless the document says otherwise
		n *= s.pixels[down] / s.cells[down]
	case "rw":
		n *= s.pixels[across] / 100
	case "rh":
		n *= s.pixels[down] / 100
	}
	return 100 * n / s.pixels[axis], true
}

// pair reads an origin or an extent.
func (s screen) pair(text string) (lengths [2]float64, ok bool) {
	words := strings.Fields(text)
	if len(words) != 2 {
		return lengths, false
	}
	for axis, word := range words {
		lengths[axis], ok = s.percent(word, axis)
		if !ok {
			return [2]float64{}, false
		}
	}
	return lengths, true
}

// edges gives the axis of each word for an edge, and whether that edge is the far one.
var edges = map[string]struct {
	axis  int
	isFar bool
}{"left": {across, false}, "right": {across, true}, "top": {down, false}, "bottom": {down, true}}

// position gives the origin of a region of some size, from a value like CSS's background-position:
// "center bottom", "25% 75%" or "right 10% top 5rh". A percentage is a share of the room beside the region.
func (s screen) position(text string, size [2]float64) (at [2]float64) {
	room := [2]float64{100 - size[across], 100 - size[down]}
	offset := func(word string, axis int) (float64, bool) {
		n, ok := s.percent(word, axis)
		if strings.HasSuffix(word, "%") {
			n *= room[axis] / 100
		}
		return n, ok
	}
	at = [2]float64{room[across] / 2, room[down] / 2}
	words := strings.Fields(text)
	for i, word := range words {
		edge, isEdge := edges[word]
		switch {
		case isEdge:
			var distance float64
			if len(words) > 2 && i+1 < len(words) {
				distance, _ = offset(words[i+1], edge.axis) // 0 if another edge follows
			}
			at[edge.axis] = distance
			if edge.isFar {
				at[edge.axis] = room[edge.axis] - distance
			}
		case len(words) <= 2: // a bare length is across if it comes first
			if n, ok := offset(word, i); ok {
				at[i] = n
			}
		}
	}
	return at
}

// placing gives those of an element's styles that move or size a region.
func (s styles) placing() (only styles) {
	for _, p := range []property{origin, extent, position, displayAlign} {
		if s[p] != "" && s[p] != "auto" {
			only = only.with(styles{p: s[p]})
		}
	}
	return only
}

// moving gives the styles by which content moves its region. A size alone moves nothing: TTML 1 ignores it on
// content, and its tools put one into styles that paragraphs share with regions.
func (s styles) moving() styles {
	placing := s.placing()
	if len(placing) == 1 && placing[extent] != "" {
		return nil
	}
	return placing
}

// region gives the part of the picture that a region covers.
func (s screen) region(area styles) cue.Box {
	size, hasSize := s.pair(area[extent])
	if !hasSize {
		size = [2]float64{100, 100}
	}
	at, hasOrigin := s.pair(area[origin])
	if !hasOrigin && area[position] != "" {
		at = s.position(area[position], size)
	}
	onScreen := func(n float64) float64 { return min(max(n, 0), 100) }
	return cue.Box{
		Left: onScreen(at[across]), Right: onScreen(at[across] + size[across]),
		Top: onScreen(at[down]), Bottom: onScreen(at[down] + size[down]),
	}
}

// place estimates where a paragraph's text lies within its region. The block has no times or text yet.
//
// TTML's own defaults are the top left corner, which no author of subtitles means. So text goes to the bottom
// if nothing places its region, and to the middle of its region if nothing aligns it.
func (s screen) place(area styles, paragraph look, spans []cue.Span) cue.Block {
	region, text := s.region(area), measure(spans)
	downward := map[string]float64{"center": 0.5, "after": 1}[area[displayAlign]]
	if len(area.placing()) == 0 {
		downward = 1
	}
	rightward := paragraph.rightward()
	if mode := area[writingMode]; strings.HasPrefix(mode, "tb") { // its rows are columns, which follow each other sideways
		rightward, downward = 1-downward, 0
		if mode == "tblr" {
			rightward = 1 - rightward
		}
	}

	width := min(text.letters*letterWidth, region.Right-region.Left)
	left := between(region.Left, region.Right-width, rightward)
	height := (text.above + text.rows + text.below) * cue.RowHeight
	top := between(region.Top, region.Bottom-height, downward) + text.above*cue.RowHeight
	return cue.Block{
		Box: cue.Box{Left: left, Right: left + width, Top: top, Bottom: top + text.rows*cue.RowHeight},
		// These depend on the region alone, so that its paragraphs stay in the document's order.
		Row: between(region.Top, region.Bottom-cue.RowHeight, downward), Column: region.Left,
	}
}

func between(from, to, share float64) float64 {
	return from + float64((to-from)*share) // the conversion stops arm64 from fusing the two steps, and rounding differently
}

// rightward is the share of a row's spare room that lies to the left of its text.
func (l look) rightward() float64 {
	switch l.align {
	case "left":
		return 0
	case "right":
		return 1
	case "start", "end":
		if l.rightToLeft == (l.align == "start") {
			return 1
		}
		return 0
	}
	return 0.5
}

// size is that of a paragraph. Conversions from teletext move text up the screen by empty rows below it.
type size struct{ above, rows, below, letters float64 }

func measure(spans []cue.Span) (s size) {
	var text strings.Builder
	for _, span := range spans {
		text.WriteString(span.Text)
	}
	for row := range strings.SplitSeq(text.String(), "\n") {
		letters := utf8.RuneCountInString(strings.Join(strings.Fields(row), " "))
		switch {
		case letters > 0:
			s.rows += s.below + 1
			s.below = 0
			s.letters = max(s.letters, float64(letters))
		case s.rows == 0:
			s.above++
		default:
			s.below++
		}
	}
	return s
}
