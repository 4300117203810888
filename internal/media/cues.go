package media

import (
	"fmt"
	"slices"
	"time"
)

// A cue is a frame before which an advertisement may be stitched in, so a segment must begin there in every track.
// The boundary that is nearest to a cue moves onto it. The two segments beside it then last from 2 to 6 s, and
// every other keeps its place and its index. So an index still tells a segment's time, to within 2 s.

// MaxCues bounds a title's cues.
const MaxCues = 100

// cueSpacing keeps two cues from moving both ends of one segment, and one cue from moving the last segment.
const cueSpacing = 10 * time.Second

// CheckCues says why the plan's cues, which must be in order, can't all be boundaries.
func (p *Plan) CheckCues() error {
	for i, cue := range p.Cues {
		at := p.Time(cue).Round(time.Millisecond)
		switch {
		case cue == 0:
		case p.movedBy(cue) == 0:
			return fmt.Errorf("its cue at %s must be at its very start, or 2 s or more after that", at)
		case p.movedBy(cue)+1 >= p.Segments():
			return fmt.Errorf("its cue at %s is too near its end: keep cues %s before that", at, cueSpacing)
		case i > 0 && p.Cues[i-1] > 0 && p.movedBy(cue) <= p.movedBy(p.Cues[i-1])+1:
			return fmt.Errorf("its cue at %s is too near the one before: keep cues %s apart", at, cueSpacing)
		}
	}
	return nil
}

// movedBy is the index of the segment that begins at a cue.
func (p *Plan) movedBy(cue uint32) uint32 { return (cue + p.SegmentFrames/2) / p.SegmentFrames }

// boundary is the first frame of a segment, or the title's end for the index after the last.
func (p *Plan) boundary(index uint32) uint32 {
	for _, cue := range p.Cues {
		if p.movedBy(cue) == index {
			return cue
		}
	}
	return min(index*p.SegmentFrames, p.Frames)
}

// HasCue reports whether a segment begins at a cue.
func (p *Plan) HasCue(index uint32) bool { return slices.Contains(p.Cues, p.boundary(index)) }
