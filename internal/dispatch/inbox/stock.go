package inbox

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	// stockEvery is how many of a viewer's segments pass between two looks at the other rungs.
	stockEvery = 4
	// stockAhead is how many segments of a rung must be saved for a switch to it to pay.
	stockAhead = 2 * stockEvery
)

// readStock finds the rungs that are saved ahead of a viewer, to which it could be steered at no cost.
// Only some requests call for a look, and the others get nil.
func (in *Inbox) readStock(plan *media.Plan, asked media.Key) *media.RungSet {
	if asked.Rendition.Kind() != media.Video || asked.Index%stockEvery != 0 || !in.slotsAreShort() {
		return nil
	}
	first := min(asked.Index+1, plan.Segments())
	var stock media.RungSet
	for key := range plan.InEachRung(asked.At(first)) {
		saved, err := in.ledger.Saved(key, min(stockAhead, plan.Segments()-first))
		stock[key.Rendition] = err == nil && !slices.Contains(saved, false)
	}
	return &stock
}

func (in *Inbox) slotsAreShort() bool {
	view := in.pulse.Load().View
	return view != nil && view.BitrateCap != nil
}
