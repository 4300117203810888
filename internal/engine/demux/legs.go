//go:build libav

package demux

import (
	"io"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// A File reads each leg of a stream as if that were a file of its own. So a demuxer meets the leg's
// tables first, and gives up the packets that it holds at the leg's end.

// legsOf lists a stream's legs. Most have one, which is the whole file.
func legsOf(c *recipe.Container, s recipe.Stream) []recipe.PIDRange {
	if legs := slices.DeleteFunc(slices.Clone(c.PIDRanges), func(l recipe.PIDRange) bool { return l.Of != s.ID }); len(legs) > 0 {
		return legs
	}
	return []recipe.PIDRange{{Of: s.ID, ID: s.ID}}
}

// carries reports whether a PID is that of a stream, in the leg that is open.
func (f *File) carries(id int, s recipe.Stream) bool {
	if leg := f.legs[f.leg]; leg.Of == s.ID {
		return id == leg.ID
	}
	movesItToID := func(l recipe.PIDRange) bool { return l.Of == s.ID && l.ID == id }
	return id == s.ID || slices.ContainsFunc(f.container.PIDRanges, movesItToID)
}

// Leg counts the changes of PID before the last packet. A new leg may need a new decoder.
func (f *File) Leg() int { return f.leg }

// NextLeg goes to the start of the next leg, or gives io.EOF.
func (f *File) NextLeg() error {
	if f.leg+1 == len(f.legs) {
		return io.EOF
	}
	near := f.near
	err := f.open(f.leg+1, 0)
	f.near = near
	return err
}

// seekByte goes to a position in a stream's leg.
func (f *File) seekByte(position int64) error {
	if leg := slices.IndexFunc(f.legs, func(l recipe.PIDRange) bool { return l.To == 0 || position < l.To }); leg != f.leg {
		if err := f.open(leg, 0); err != nil {
			return err
		}
	}
	return f.SeekByte(position - f.legs[f.leg].From)
}
