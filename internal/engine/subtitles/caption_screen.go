//go:build libav

package subtitles

import (
	"cmp"
	"fmt"
	"strings"
)

// FFmpeg's decoder of CEA-608 has no backspace, and blanks a row on both sides of whatever it writes. So from
// recipe.PaintedCues on, wick keeps the screen itself, as a television does: a grid of cells, and a cursor.
//
// But many files never erase a row before they load or roll another caption into it. So unless it is painted, a
// phrase that runs into an older caption replaces that whole row. caption_edits.go has what recipe.CorrectedCues adds.

// A television has 32 columns, but files that were converted from subtitles have longer rows.
const screenRows, screenColumns = 15, 64

// cell is a place on the screen. It is empty if it has no letter.
type cell struct {
	letter             rune
	italic, underlined bool
	// These two are zero if it was painted, or if the screen does not correct.
	mayReturn bool  // it was loaded, and no flip has yet brought it back beside a later caption
	begun     int32 // the pair that began its caption
}

type memory [screenRows][screenColumns]cell

// captionScreen follows the codes of one channel.
type captionScreen struct {
	shown, hidden memory
	isLoaded      [screenRows]bool // the hidden rows that have been written since the last flip
	mode          byte
	row, column   int
	pen           cell                   // the style of the next letter
	phrase        struct{ from, to int } // the columns that have been written since the cursor was set
	last          [2]byte                // the pair before, since a code that follows itself is only a repeat

	corrects bool // it follows recipe.CorrectedCues
	base     int  // the lowest row of a roll-up
	// The pairs are counted from 1. These are the latest, and the last that began a caption: a flip or a mode's command.
	heard, begun int32
}

func newCaptionScreen(corrects bool) *captionScreen {
	return &captionScreen{mode: load, row: screenRows - 1, base: screenRows - 1, corrects: corrects}
}

// The letters that differ from ASCII, and those that follow a first byte of 0x11, 0x12 and 0x13.
var (
	basicLetters = map[byte]rune{
		'\'': '’', '*': 'á', '\\': 'é', '^': 'í', '_': 'ó', '`': 'ú', '{': 'ç', '|': '÷', '}': 'Ñ', '~': 'ñ', 0x7f: '█',
	}
	signs           = []rune("®°½¿™¢£♪à\u00a0èâêîôû")
	extendedLetters = [2][]rune{[]rune("ÁÉÓÚÜü´¡*‘-©℠·“”ÀÂÇÈÊËëÎÏïÔÙùÛ«»"), []rune(`ÃãÍÌìÒòÕõ{}\^_|~ÄäÖöß¥¤¦ÅåØø┌┐└┘`)}
)

// send follows one pair. If that may change what shows, it gives all of it, as an event like FFmpeg's.
func (s *captionScreen) send(hi, lo byte) (event string, changed bool) {
	p, isText := pair{hi: hi, lo: lo}, hi >= 0x20
	isRepeat := !isText && s.last == [2]byte{hi, lo}
	s.last = [2]byte{hi, lo}
	s.heard++
	before := s.shown
	switch {
	case isRepeat:
		return "", false
	case isText:
		s.writeBasic(hi)
		s.writeBasic(lo)
	case p.isPreamble():
		s.place(p)
	case p.isTab():
		s.column = min(screenColumns, s.column+p.columns())
		if s.phrase.from == s.phrase.to {
			s.beginPhrase(s.column)
		}
	case p.command() != 0:
		s.obey(p)
	case lo >= 0x20:
		s.writeCoded(hi, lo)
	}
	// The row that a carriage return rolls off can still be read until the next begins, unless it was the last.
	lingers := p.command() == carriageReturn && s.shown != memory{}
	isDrawn := s.shown != before && !lingers
	if isDrawn || p.command() == flip || p.command() == erase {
		return s.shown.event(), true
	}
	return "", false
}

// place follows a preamble, which sets the cursor and the style.
func (s *captionScreen) place(p pair) {
	const italics = 0x0e
	row := [...]int{11, 0, 1, 2, 3, 4, 12, 13, 14, 15, 5, 6, 7, 8, 9, 10}[p.codedRow()]
	if row == 0 {
		return
	}
	s.row = row - 1
	s.beginPhrase(p.columns())
	if s.corrects && rolls(s.mode) {
		s.placeWindow()
	}
	s.pen = cell{italic: p.lo&0x1e == italics, underlined: p.lo&1 != 0}
}

func (s *captionScreen) beginPhrase(column int) {
	s.column, s.phrase.from, s.phrase.to = column, column, column
}

func (s *captionScreen) obey(p pair) {
	switch p.command() {
	case p.mode():
		if rolls(p.mode()) && !rolls(s.mode) {
			s.beginRollUp()
		}
		s.mode, s.begun = p.mode(), s.heard
	case backspace:
		if s.column > 0 {
			s.column--
			s.cursorRow()[s.column] = cell{}
		}
	case deleteToEnd:
		clear(s.cursorRow()[s.column:])
	case erase:
		s.shown = memory{}
	case eraseHidden:
		s.hidden = memory{}
	case carriageReturn:
		s.roll()
	case flip:
		if s.corrects {
			s.dropLeftovers()
		}
		s.shown, s.hidden = s.hidden, s.shown
		clear(s.isLoaded[:])
		s.beginPhrase(0)
		s.begun = s.heard
	}
}

func (s *captionScreen) beginRollUp() {
	s.shown, s.base = memory{}, s.row
	if s.corrects {
		s.hidden = memory{}
	}
}

func rolls(mode byte) bool { return mode >= rollUp2 && mode <= rollUp4 }

// roll moves the rows that end at the cursor's up by one, and drops all others.
func (s *captionScreen) roll() {
	kept := 1
	if rolls(s.mode) {
		kept += int(s.mode - rollUp2)
	}
	if s.corrects && rolls(s.mode) {
		s.moveWindow()
	}
	top := max(0, s.row-kept)
	var rolled memory
	copy(rolled[top:s.row], s.written()[top+1:])
	*s.written() = rolled
	s.beginPhrase(0)
}

// written is the memory that text goes to.
func (s *captionScreen) written() *memory {
	if s.mode == load {
		return &s.hidden
	}
	return &s.shown
}

func (s *captionScreen) cursorRow() []cell { return s.written()[s.row][:] }

func (s *captionScreen) writeBasic(code byte) {
	if letter, ok := basicLetters[code]; ok {
		s.write(letter)
	} else if code >= 0x20 {
		s.write(rune(code))
	}
}

// writeCoded follows a code that fills one cell. Any other, such as that of a background, does nothing.
func (s *captionScreen) writeCoded(hi, lo byte) {
	const italics, black = 0x2e, 0x2e
	switch {
	case hi == 0x11 && lo >= 0x30:
		s.write(signs[lo-0x30])
	case hi == 0x11, hi == 0x17 && lo&^1 == black: // a change of style takes up a space
		s.pen = cell{italic: hi == 0x11 && lo&^1 == italics, underlined: lo&1 != 0}
		s.write(0)
	case hi == 0x12, hi == 0x13: // it replaces a plainer letter, which is sent first for older sets
		s.column = max(0, s.column-1)
		s.write(extendedLetters[hi-0x12][lo-0x20])
	}
}

func (s *captionScreen) write(letter rune) {
	if s.column == screenColumns {
		return
	}
	row := s.cursorRow()
	isStale := s.mode == load && !s.isLoaded[s.row]
	replaces := s.mode != paint && s.column >= s.phrase.to && row[s.column].letter > ' ' && !s.isCorrecting()
	if isStale {
		clear(row)
	} else if replaces {
		clear(row[:s.phrase.from])
		clear(row[s.column:])
	}
	row[s.column] = cell{}
	if letter != 0 {
		row[s.column] = s.cellOf(letter)
	}
	s.base = s.row
	s.isLoaded[s.row] = s.isLoaded[s.row] || s.mode == load
	s.column++
	s.phrase.to = max(s.phrase.to, s.column)
}

// escapedLetters would be markup in an event. An invisible mark parts a backslash from the letter after it.
var escapedLetters = map[rune]string{'{': `\{`, '}': `\}`, '\\': "\\\ufeff"}

// event writes the rows that have text, each after its place on a screen that is 288 high.
func (m *memory) event() string {
	var rows []string
	var style cell
	for n, row := range m {
		if row == [screenColumns]cell{} {
			continue
		}
		text := fmt.Appendf(nil, `{\pos(0,%d)}`, 29+n*46/3)
		for _, c := range row {
			if c.letter == 0 {
				text = append(text, ' ')
				continue
			}
			if c.italic != style.italic || c.underlined != style.underlined {
				text, style = fmt.Appendf(text, `{\i%c\u%c}`, digit(c.italic), digit(c.underlined)), c
			}
			text = append(text, cmp.Or(escapedLetters[c.letter], string(c.letter))...)
		}
		rows = append(rows, string(text))
	}
	return ",,,,,,,," + strings.Join(rows, `\N`)
}

func digit(isOn bool) rune {
	if isOn {
		return '1'
	}
	return '0'
}
