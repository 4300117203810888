//go:build libav

package subtitles

import "slices"

// A caption can be edited after it is sent: its letters can be corrected, a roll-up can move, and a flip can bring its
// rows back. A captionScreen follows these edits from recipe.CorrectedCues on. A segment's decoder hears only part
// of a stream, so each cell says from which pair on it must have listened.

func (s *captionScreen) cellOf(letter rune) cell {
	c := cell{letter: letter, italic: s.pen.italic, underlined: s.pen.underlined}
	if s.corrects && s.mode != paint {
		c.mayReturn, c.begun = s.mode == load, s.begun
	}
	return c
}

// age is how many pairs ago the oldest caption that shows was begun.
func (s *captionScreen) age() int {
	oldest := s.heard
	for row := range s.shown {
		for _, c := range &s.shown[row] {
			if c.begun != 0 {
				oldest = min(oldest, c.begun)
			}
		}
	}
	return int(s.heard - oldest)
}

// isCorrecting reports whether the letter at the cursor is of the very caption that is being sent. In a roll-up,
// a phrase with no text on its left begins another.
func (s *captionScreen) isCorrecting() bool {
	row := s.cursorRow()
	isWithinRow := s.mode == load || hasText(row[:s.phrase.from])
	return s.corrects && isWithinRow && row[s.column].begun == s.begun
}

func hasText(cells []cell) bool {
	return slices.ContainsFunc(cells, func(c cell) bool { return c.letter > ' ' })
}

// placeWindow follows a preamble in a roll-up, which takes all of its rows along. But some files begin the next row
// with a preamble alone, so a move to just below the text waits for a carriage return.
func (s *captionScreen) placeWindow() {
	rowsAbove := 1 + int(s.mode-rollUp2)
	s.row = max(s.row, rowsAbove)
	if beginsNextRow := s.row == s.base+1 && hasText(s.shown[s.base][:]); !beginsNextRow {
		s.moveWindow()
	}
}

// moveWindow brings the lowest row of a roll-up to the cursor's.
func (s *captionScreen) moveWindow() {
	var moved memory
	shift := s.row - s.base
	copy(moved[max(0, shift):], s.shown[max(0, -shift):])
	s.shown, s.base = moved, s.row
}

// dropLeftovers comes before a flip. A row that was not erased comes back once beside a new caption, since a caption
// may be built up so. A television would show it at every second flip, for which a segment would have to read the
// stream from its start.
func (s *captionScreen) dropLeftovers() {
	if !slices.Contains(s.isLoaded[:], true) {
		return
	}
	for row, isLoaded := range s.isLoaded {
		if isLoaded {
			continue
		}
		for column := range s.hidden[row] {
			if c := &s.hidden[row][column]; c.mayReturn {
				c.mayReturn = false
			} else {
				*c = cell{}
			}
		}
	}
}
