package importer

import (
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// A machine that starts with a catalogue can't know how old that is, and a restart must undo nothing that an
// operator has decided. So its import has only defaults: it adds unknown ids, adds locations to known
// files, and sets a date that a title never had. It counts the titles that differ in other ways, so that the operator
// hears of them.

// keepDefaults takes out of a row's edit all that would change a value which the title has.
func (c *change) keepDefaults(edit *ledger.Edit, titleState *ledger.TitleState) {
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
	if wanted.Name != kept.Name || wanted.Popularity != kept.Popularity || wanted.Availability != kept.Availability {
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
