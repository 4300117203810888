package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// A row that says nothing new of its title's media keeps that, and no file is read for it. Such a row has no column
// for media, or comes from an export and still has the title's source, which the export wrote without its password.

var errNoMedia = errors.New(`there is no such title, and the row has no "source" to make one from`)

// noteKeptMedia turns an export's rows into ones that keep their media, where they can.
func (r *Import) noteKeptMedia(ctx context.Context) error {
	if !slices.ContainsFunc(r.Rows, func(row catalog.Row) bool { return row.State != "" }) {
		return nil
	}
	if err := r.Current(ctx); err != nil {
		return err
	}
	for rows := range slices.Chunk(r.Rows, batch) {
		states, err := r.statesOf(rows)
		if err != nil {
			return err
		}
		for i := range rows {
			row, title := &rows[i], states[i].Current
			if row.State == "" || title == nil || title.Plan.Source == nil || row.Source != source.Redact(title.Plan.Source.Location) {
				continue
			}
			row.Source = title.Plan.Source.Location
			if !r.Replace && asksNothingOfMedia(row, title) {
				row.Source, row.KeepsMedia = "", true
			}
		}
	}
	return nil
}

func asksNothingOfMedia(row *catalog.Row, title *media.Title) bool {
	was := optionsOf(title)
	prepared, err := prepare(was.Preparation, row.Preparation)
	keeps := func(cell, present string) bool { return cell == "" || cell == present }
	return err == nil && prepared == was.Preparation && keeps(row.Layout, was.Layout) && keeps(row.Profile, was.Profile.Name)
}

// checkKept says why a row can't keep its title's media.
func (r *Import) checkKept(row *catalog.Row, title *media.Title) error {
	switch {
	case !row.KeepsMedia:
		return nil
	case title == nil:
		return errNoMedia
	case r.Reencode:
		return errors.New(`--reencode needs its "source"`)
	}
	return nil
}

// checkOutdated refuses an export's row that would widen dates which its editor has not seen.
func checkOutdated(row *catalog.Row, now media.Availability) error {
	next := now
	next.From, next.Until = *cmp.Or(row.From, &now.From), *cmp.Or(row.Until, &now.Until)
	if Loosening(row.ID, now, next) != "" && row.IsOutdated(now) {
		return errors.New("its dates have changed since this export, and the row would widen them: export the catalogue again, or empty the row's wick_dates if you mean that")
	}
	return nil
}

// checkExportedDates refuses an export's row if its title would lack a date that only the row's wick_dates still has.
func checkExportedDates(row *catalog.Row, now media.Availability) error {
	ask := func(column string) error {
		return fmt.Errorf(`its wick_dates has an %s, which this import would not give it: put a date in that column, or "none"`, column)
	}
	switch hasEmbargo, hasEnd := row.ExportedLimits(time.Now()); {
	case hasEmbargo && row.From == nil && now.From == 0:
		return ask("available_from")
	case hasEnd && row.Until == nil && now.Until == 0:
		return ask("available_until")
	}
	return nil
}

// checkState refuses an export's row if its title would lack a restriction that the row names.
func (r *Import) checkState(row *catalog.Row, state *ledger.TitleState) error {
	if row.State == "" {
		return nil
	}
	now, isKnown := state.Availability, state.Current != nil
	for _, restriction := range []struct {
		word  string
		holds bool
	}{
		{catalog.Withdrawn, now.Withdrawn},
		{catalog.Staged, now.Held != "" || r.Stage},
		{catalog.Protected, now.Protection != "" || r.Protect != nil},
		{catalog.TracksRemoved, isKnown && revise.RemovedKinds(state.Current) != 0},
		{api.Embargoed, now.From != 0 || row.From != nil}, // a row that gives a date, or "none", means it
		{api.Expired, now.Until != 0 || row.Until != nil},
	} {
		if row.Restricts(restriction.word) && !restriction.holds {
			return fmt.Errorf("its wick_state is %s, which this import would not make it: remove the row, or that word if the title may play so", restriction.word)
		}
	}
	return nil
}
