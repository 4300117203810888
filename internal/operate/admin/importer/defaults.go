package importer

import (
	"context"

	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// A machine that starts with a catalogue can't know how old that is, and a restart must undo nothing that an
// operator has decided. So its import has only defaults: it adds unknown ids, finds files that have left their
// place, and sets a date that a title never had. It counts the titles that differ in other ways, so that the operator
// hears of them.

// keepDefaults takes out of a row's edit all that would change a value which the title has.
func (c *change) keepDefaults(edit *ledger.Edit, titleState *ledger.TitleState, sourceDiffers bool) {
	given := *edit
	edit.From = ifNeverSet(edit.From, titleState.Availability.From, titleState.Decided.From != 0)
	edit.Until = ifNeverSet(edit.Until, titleState.Availability.Until, titleState.Decided.Until != 0)
	if titleState.Current == nil {
		return
	}
	edit.Name, edit.Popularity = nil, nil

	wanted, kept := *titleState.Current, *titleState.Current
	given.Apply(&wanted)
	edit.Apply(&kept)
	if sourceDiffers || wanted.Name != kept.Name || wanted.Popularity != kept.Popularity || wanted.Availability != kept.Availability {
		c.Differing++
		c.DifferingIDs = append(c.DifferingIDs, string(edit.ID))
	}
}

func ifNeverSet(given *media.Date, present media.Date, decided bool) *media.Date {
	if present != 0 || decided {
		return nil
	}
	return given
}

// isSpareCopy reports whether a row has its title's source at another place, while the recorded one is not gone. An
// operator may then have moved the title away from the row's place.
func (r *Import) isSpareCopy(ctx context.Context, f *finding) bool {
	if f.location == f.seen.Location || r.Sources.Glance(ctx, f.location, f.seen) != nil {
		return false
	}
	if source.Redact(f.location) == source.Redact(f.seen.Location) { // any failure may be that of an expired signature
		return r.Sources.Glance(ctx, f.seen.Location, f.seen) == nil
	}
	return !r.isGone(ctx, f.seen)
}
