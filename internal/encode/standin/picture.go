package standin

import (
	"fmt"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
)

// picture is a frame as macroblocks, each 0 for paper or 1 for ink.
type picture struct {
	shades  []byte
	columns int
	second  uint32 // on its clock
}

func (p picture) row(y int) []byte { return p.shades[y*p.columns : (y+1)*p.columns] }

// The card is three centred lines in a font of 3×5 cells: the id on up to two, then the clock.
// It is laid out for 360p, where a cell is one macroblock, and magnified for larger pictures.
const (
	lineLength  = 9
	glyphWidth  = 3
	glyphHeight = 5
	cardColumns = 40
	cardRows    = 22
)

func (f *format) card(id media.TitleID, second uint32) picture {
	p := picture{shades: make([]byte, f.columns()*f.rows()), columns: f.columns(), second: second}
	lines := append(wrap(strings.ToUpper(string(id))), fmt.Sprintf("%d:%02d:%02d", second/3600%1000, second/60%60, second%60))
	scale := min(f.columns()/cardColumns, f.rows()/cardRows)
	pitch := glyphHeight + 1
	if len(lines) == 2 {
		pitch += 2
	}
	top := (f.rows() - scale*(pitch*(len(lines)-1)+glyphHeight)) / 2
	for i, line := range lines {
		left := (f.columns() - scale*((glyphWidth+1)*len(line)-1)) / 2
		for j := range len(line) {
			p.stamp(glyph(line[j]), left+j*(glyphWidth+1)*scale, top+i*pitch*scale, scale)
		}
	}
	return p
}

// caption is the id that a track's pictures show.
func caption(name media.TitleID) media.TitleID {
	if name.Hashed() {
		return name.Base()
	}
	return name
}

// wrap fits text on two lines, dropping its middle if it must.
func wrap(text string) []string {
	switch {
	case len(text) <= lineLength:
		return []string{text}
	case len(text) <= 2*lineLength:
		return []string{text[:lineLength], text[lineLength:]}
	}
	return []string{text[:lineLength-1] + ".", "." + text[len(text)-lineLength+1:]}
}

func (p picture) stamp(glyph uint16, left, top, scale int) {
	for y := range glyphHeight {
		cells := glyph >> (glyphWidth * (glyphHeight - 1 - y))
		first := p.row(top + y*scale)[left : left+glyphWidth*scale]
		for x := range glyphWidth {
			for i := range scale {
				first[x*scale+i] = byte(cells >> (glyphWidth - 1 - x) & 1)
			}
		}
		for i := 1; i < scale; i++ {
			copy(p.row(top + y*scale + i)[left:], first)
		}
	}
}

// glyph gives a character's cells, one octal digit a row.
func glyph(c byte) uint16 {
	if int(c) < len(font) && font[c] != 0 {
		return font[c]
	}
	return font['?']
}

var font = [...]uint16{
	'0': 0o75557, '1': 0o26227, '2': 0o71747, '3': 0o71717, '4': 0o55711,
	'5': 0o74717, '6': 0o74757, '7': 0o71111, '8': 0o75757, '9': 0o75717,
	'A': 0o25755, 'B': 0o65656, 'C': 0o34443, 'D': 0o65556, 'E': 0o74647, 'F': 0o74644,
	'G': 0o34553, 'H': 0o55755, 'I': 0o72227, 'J': 0o11152, 'K': 0o55655, 'L': 0o44447,
	'M': 0o57755, 'N': 0o65555, 'O': 0o25552, 'P': 0o65644, 'Q': 0o25563, 'R': 0o65655,
	'S': 0o34216, 'T': 0o72222, 'U': 0o55557, 'V': 0o55552, 'W': 0o55775, 'X': 0o55255,
	'Y': 0o55222, 'Z': 0o71247,
	':': 0o02020, '-': 0o00700, '_': 0o00007, '.': 0o00002, '?': 0o61202,
}
