package cue

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// TTML and EBU STL put each piece of text at a place of its own, and often give every row of one sentence its own.
// Players of WebVTT disagree about cues that show together: a browser draws the second above the first, and Shaka
// turns them round again. So Compose never lets two cues share a part of the screen. Whatever shows together in the
// top, middle or bottom third becomes one cue, with its rows in order.

// Span is text in one style. A line feed in it starts a row.
type Span struct {
	Text                    string
	Bold, Italic, Underline bool
	Ruby                    bool // it is the reading of the text before it
}

// Payload writes spans as the text of a cue.
func Payload(spans []Span) string {
	var w writer
	for _, s := range spans {
		if !s.Ruby {
			w.setReading(false)
		}
		w.face.set("b", s.Bold)
		w.face.set("i", s.Italic)
		w.face.set("u", s.Underline)
		w.setReading(s.Ruby)
		w.text(s.Text)
	}
	return w.cue().Payload
}

// RowHeight is about how much of the picture's height a row of text takes, in percent.
const RowHeight = 5

// Box is a part of the picture, in percent from its top left corner.
type Box struct{ Left, Top, Right, Bottom float64 }

func (a Box) union(b Box) Box {
	return Box{min(a.Left, b.Left), min(a.Top, b.Top), max(a.Right, b.Right), max(a.Bottom, b.Bottom)}
}

// Block is text that stays in one place for some time.
type Block struct {
	Start, End time.Duration
	Payload    string
	Box        Box // about where the text is
	// Row and Column put the blocks that show together in order. Blocks that tie keep the order of their list.
	Row, Column float64
}

// maxComposed bounds the cues of one file. Blocks that pile up are repeated in each cue, so a small file can ask for far more.
const maxComposed = 32 << 20

// Compose makes cues of blocks, in the order of their starts.
func Compose(blocks []Block) ([]Cue, error) {
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(b Block) bool { return b.Payload == "" || b.End <= b.Start })
	slices.SortStableFunc(blocks, func(a, b Block) int { return cmp.Or(cmp.Compare(a.Row, b.Row), cmp.Compare(a.Column, b.Column)) })
	var times []time.Duration
	starting := map[time.Duration][]int{}
	for i, b := range blocks {
		times = append(times, b.Start, b.End)
		starting[b.Start] = append(starting[b.Start], i)
	}
	slices.Sort(times)
	times = slices.Compact(times)

	var cues []Cue
	var showing []int
	latest := map[int]int{} // the index of each third's last cue
	written := 0
	for n := 0; n+1 < len(times); n++ {
		start, end := times[n], times[n+1]
		showing = slices.DeleteFunc(showing, func(i int) bool { return blocks[i].End <= start })
		showing = append(showing, starting[start]...)
		slices.Sort(showing)
		for part, stack := range inThirds(blocks, showing) {
			if len(stack.rows) == 0 {
				continue
			}
			c := Cue{Start: start, End: end, Settings: stack.settings(part), Payload: strings.Join(stack.rows, "\n")}
			written += len(c.Payload)
			if written > maxComposed {
				return nil, fmt.Errorf("so much of its text shows at once that its cues come to more than %d MiB: give each an end", maxComposed>>20)
			}
			if last, ok := latest[part]; ok && c.continues(cues[last]) {
				cues[last].End = end
				continue
			}
			latest[part] = len(cues)
			cues = append(cues, c)
		}
	}
	return cues, nil
}

func (c Cue) continues(before Cue) bool {
	return before.End == c.Start && before.Settings == c.Settings && before.Payload == c.Payload
}

// stack is the text of some blocks, from the top.
type stack struct {
	rows []string
	box  Box
}

func (s *stack) add(box Box, rows ...string) {
	if len(s.rows) > 0 {
		box = box.union(s.box)
	}
	s.rows = append(s.rows, rows...)
	s.box = box
}

// inThirds sorts the blocks that are showing into the top, middle and bottom of the screen. Blocks that lie close
// together go to the same third, so that a border never splits a sentence.
func inThirds(blocks []Block, showing []int) (thirds [3]stack) {
	var near stack
	for n, i := range showing {
		near.add(blocks[i].Box, blocks[i].Payload)
		nextIsNear := n+1 < len(showing) && blocks[showing[n+1]].Box.Top < near.box.Bottom+2*RowHeight
		if !nextIsNear {
			thirds[third((near.box.Top+near.box.Bottom)/2, 100)].add(near.box, near.rows...)
			near = stack{}
		}
	}
	return thirds
}

func (s *stack) settings(part int) string {
	return settingsAt(7 - 3*part + third((s.box.Left+s.box.Right)/2, 100))
}
