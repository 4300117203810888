//go:build libav

package subtitles

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// FFmpeg departs from CEA-608 in ways that lose text, and a segment's decoder hears only part of a stream.
// This file changes the codes that it is sent, so that it draws what a television would.

// mode is the pair's command if that chooses pop-on, roll-up or paint-on captions, and otherwise 0.
func (p pair) mode() byte {
	c := p.command()
	if rolls(c) || c == load || c == paint {
		return c
	}
	return 0
}

// longModes lists where a mode holds for so long that a segment's decoder may start after its command.
func longModes(pairs []pair) (modes []recipe.CaptionMode) {
	current := recipe.CaptionMode{Command: load}
	lastSet, isListed := 0, false
	for i, p := range pairs {
		if mode := p.mode(); mode != 0 {
			lastSet = i
			if mode != current.Command {
				current, isListed = recipe.CaptionMode{From: p.at, Command: mode}, false
			}
		}
		if !isListed && current.Command != load && i-lastSet > mostPairs/2 {
			modes, isListed = append(modes, current), true
		}
		if isListed {
			modes[len(modes)-1].To = p.at
		}
	}
	return modes
}

// firstMode is the one in which a decoder must start, to follow some pairs.
func (d *captions) firstMode(pairs []pair) byte {
	for _, mode := range d.modes {
		if len(pairs) > 0 && pairs[0].at >= mode.From && pairs[0].at <= mode.To {
			return mode.Command
		}
	}
	return load
}

// keepLateCommands makes a flip or a carriage return count, if it follows itself far too late to be a repeat.
func keepLateCommands(pairs []pair) (kept []pair) {
	const late = time.Second / 2
	for i, p := range pairs {
		actsAgain := p.command() == flip || p.command() == carriageReturn
		if actsAgain && i > 0 && pairs[i-1].is(p.hi, p.lo) && p.at-pairs[i-1].at >= late {
			idle := p
			idle.hi, idle.lo = idleHi, idleLo
			kept = append(kept, idle)
		}
		kept = append(kept, p)
	}
	return kept
}

// phrase is text after the codes that move the cursor to its place: a preamble, and any tab.
type phrase struct {
	moves, text []pair
	row         byte // as the preamble codes it
	from, to    int  // columns
}

func (p pair) isPreamble() bool { return p.hi >= 0x10 && p.hi <= 0x17 && p.lo >= 0x40 }
func (p pair) isTab() bool      { return p.hi == 0x17 && p.lo >= 0x21 && p.lo <= 0x23 }

// codedRow is a preamble's number for its row. These are not in the order of the screen.
func (p pair) codedRow() byte { return p.hi&7<<1 | p.lo>>5&1 }

// columns is how far a pair moves the cursor. A preamble counts from the left edge.
func (p pair) columns() int {
	const indents = 0x10
	switch {
	case p.isPreamble() && p.lo&indents != 0:
		return int(p.lo&0x0e) * 2
	case p.isPreamble():
		return 0
	case p.isTab():
		return int(p.lo & 3)
	case p.hi >= 0x20 && p.lo != 0:
		return 2
	case p.hi >= 0x20, p.hi == 0x11:
		return 1
	}
	return 0
}

// shareRows keeps both of two phrases on one row, such as two speakers' words. FFmpeg blanks all
// of a row for each. The pairs are changed in place, and each place keeps its time.
func shareRows(pairs []pair, mode byte) []pair {
	start := 0
	for i, p := range pairs {
		goesOnLoading := p.command() == load && mode == load
		if p.command() != 0 && !goesOnLoading {
			joinPhrases(pairs[start:i], mode == load)
			start, mode = i+1, cmp.Or(p.mode(), mode)
		}
	}
	joinPhrases(pairs[start:], mode == load)
	return pairs
}

// joinPhrases puts a space in the place of each move to the right within a row. A caption that is still hidden
// is first put in order from the left.
func joinPhrases(pairs []pair, hidden bool) {
	first := slices.IndexFunc(pairs, pair.isPreamble)
	if first < 0 {
		return
	}
	phrases := phrasesIn(pairs[first:])
	if hidden {
		sortWithinRows(phrases)
	}
	var codes []pair
	for i, f := range phrases {
		if i > 0 && phrases[i-1].isLeftOf(f) {
			const midRowHi, plainSpace, underlined = 0x11, 0x20, 1
			gap := pair{hi: midRowHi, lo: plainSpace | f.moves[0].lo&underlined}
			if phrases[i-1].to == f.from {
				gap = pair{hi: idleHi, lo: idleLo}
			}
			f.moves = slices.Repeat([]pair{gap}, len(f.moves))
		}
		codes = append(append(codes, f.moves...), f.text...)
	}
	for i, code := range codes {
		pairs[first+i].hi, pairs[first+i].lo = code.hi, code.lo
	}
}

func (f phrase) isLeftOf(other phrase) bool {
	return f.row == other.row && f.to > f.from && f.to <= other.from
}

// sortWithinRows brings each row's phrases together, from the left. It leaves them if any overwrites another.
func sortWithinRows(phrases []phrase) {
	lastOn := map[byte]int{}
	for i, f := range phrases {
		lastOn[f.row] = i
	}
	sorted := slices.Clone(phrases)
	slices.SortStableFunc(sorted, func(a, b phrase) int { return cmp.Or(lastOn[a.row]-lastOn[b.row], a.from-b.from) })
	for i, f := range sorted[1:] {
		if f.row == sorted[i].row && f.from < sorted[i].to {
			return
		}
	}
	copy(phrases, sorted)
}

// phrasesIn parts pairs, of which the first is a preamble.
func phrasesIn(pairs []pair) (phrases []phrase) {
	for i, p := range pairs {
		isRepeat := i > 0 && p.hi < 0x20 && pairs[i-1].is(p.hi, p.lo)
		if p.isPreamble() && !isRepeat {
			phrases = append(phrases, phrase{row: p.codedRow()})
		}
		f := &phrases[len(phrases)-1]
		if !isRepeat {
			f.to += p.columns()
		}
		if isMove := p.isPreamble() || p.isTab(); isMove && len(f.text) == 0 {
			f.moves, f.from = append(f.moves, p), f.to
		} else {
			f.text = append(f.text, p)
		}
	}
	return phrases
}
