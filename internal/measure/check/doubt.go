package check

import (
	"slices"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// playOnReach is how far past a segment that the viewers know to be saved a node may take a request for playing on: it looks
// back over 16, and may have made 4 ahead.
const playOnReach = 20

// mayHavePlayedOn reports whether a start looked just like a viewer who plays on, to a node that could not save.
// Such a request is neither refused nor given unsaved bytes, so it waits.
func (j *judge) mayHavePlayedOn(s *record.Start, try record.Try) bool {
	couldNotSave := slices.Concat(j.outages(), j.stated(j.node(try.Node), record.CutOff))
	if j.rec.Run.CMCD || !touches(couldNotSave, try.From, try.To) {
		return false
	}
	for back := range min(playOnReach, s.Key.Index) {
		for _, rung := range media.Ladder {
			before := s.Key.At(s.Key.Index - 1 - back)
			before.Rendition = rung
			if j.knownSaved(before) <= try.To {
				return true
			}
		}
	}
	return false
}
