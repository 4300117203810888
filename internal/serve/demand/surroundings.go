package demand

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// Surroundings is what this node's ledger says of the segments around a request's.
type Surroundings struct {
	Ahead uint8 // has bit n set if the segment n+1 places on is not saved
	// In is how many saved segments of video come before the next unsaved one, if any do and that is within sight.
	In int
	// Follows says that the segment before is saved in some rung. It is read only for a segment that must be encoded.
	Follows bool
	// SavedBack is otherwise how many places back the nearest such segment lies, or 0 if none does within lookBack.
	SavedBack int
	// SavedSinceAdmission says that the nearest one was saved after the request's ticket was issued.
	SavedSinceAdmission bool
	// Leaps says that neither the segment nor the one before is saved in this rung, as after a seek.
	Leaps bool
}

// nearestSaved is how many places back the nearest saved segment lies, or 0 if none does within lookBack.
func (s Surroundings) nearestSaved() int {
	if s.Follows {
		return 1
	}
	return s.SavedBack
}

// Around reads the surroundings of a request.
func Around(l Ledger, r Request, cold bool) (s Surroundings) {
	if cold {
		before, _ := l.Saved(r.Key.At(max(1, r.Key.Index)-1), 1) // unreadable is not saved
		s.Leaps = !slices.Contains(before, true)
	}
	s.Follows = cold && inbox.Follows(l, &r.Title.Plan, r.Key)
	if cold && !s.Follows {
		s.SavedBack = savedBack(l, r)
	}
	sight := uint32(wire.MaxLookahead)
	if r.Key.Rendition.Kind() == media.Video {
		sight = wire.Horizon
	}
	saved, _ := l.Saved(r.Key.At(r.Key.Index+1), min(sight, r.Title.Plan.Segments()-1-r.Key.Index)) // looking ahead is only a saving
	for n, is := range saved[:min(len(saved), wire.MaxLookahead)] {
		if !is {
			s.Ahead |= 1 << n
		}
	}
	if sight == wire.Horizon {
		s.In = max(0, slices.Index(saved, false))
	}
	return s
}

// lookBack covers the segments that a viewer plays through the longest outage, with a buffer's worth more.
const lookBack = 16

func savedBack(l Ledger, r Request) (nearest int) {
	count := min(lookBack, r.Key.Index)
	for first := range r.Title.Plan.InEachRung(r.Key.At(r.Key.Index - count)) {
		saved, _ := l.Saved(first, count) // unreadable is not saved
		slices.Reverse(saved)
		if back := slices.Index(saved, true) + 1; back > 0 {
			nearest = min(back, cmp.Or(nearest, back))
		}
	}
	return nearest
}

// ArrivalAt describes a new viewer of a title, by what this node's ledger has of it.
func ArrivalAt(l Ledger, title *media.Title, habits *audience.Habits) wire.Arrival {
	a := wire.Arrival{Title: title.ID, Waits: true}
	source := title.Plan.Track(media.RSource)
	a.HasSource = source != nil && source.Standby
	if lite := title.Plan.Track(media.RLite); lite != nil {
		a.LiteShare = float64(lite.Price) / float64(title.Plan.Track(title.Plan.RungFor(0)).Price)
		saved, _ := l.Saved(title.Key(media.RLite, 0), title.Plan.Segments()) // unreadable is not saved
		if slices.Contains(saved, true) {
			const least = 0.01 // 0 would say that there is no such rung
			a.LiteShare *= max(least, habits.Unsaved(saved))
		}
	}
	for tier := range a.Unsaved {
		saved, err := l.Saved(title.Key(title.Plan.RungFor(tier), 0), title.Plan.Segments())
		if err != nil || !slices.Contains(saved, true) { // unreadable is not saved
			a.Unsaved[tier], a.Cold = 1, true
			continue
		}
		a.Waits, a.Cold = false, a.Cold || !saved[0]
		if slices.Contains(saved, false) {
			a.Unsaved[tier] = habits.Unsaved(saved)
		}
	}
	return a
}
