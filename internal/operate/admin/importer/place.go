package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// Loosening says how a change of a title's availability would let it play where it did not, or is empty.
// Such a change needs a place.
func Loosening(id media.TitleID, was, next media.Availability) string {
	startsSooner := next.From < was.From
	endLifted := was.Until != 0 && next.Until == 0
	endsLater := was.Until != 0 && next.Until > was.Until
	switch {
	case was.Withdrawn && !next.Withdrawn:
		return fmt.Sprintf("release %q", id)
	case startsSooner || endLifted || endsLater:
		return fmt.Sprintf("widen the dates of %q", id)
	case was.Protection != "" && next.Protection != was.Protection:
		return fmt.Sprintf("replace the keys of %q", id)
	}
	return ""
}

// checkPlaceEarly refuses, before hours of reading, a bare import that will need a place whatever its sources hold.
func (r *Import) checkPlaceEarly(ctx context.Context) error {
	if !r.hasSources() || r.DryRun || r.Defaults || r.NeedPlace(ctx, "") == nil {
		return nil
	}
	for rows := range slices.Chunk(r.Rows, batch) {
		ids := make([]media.TitleID, len(rows))
		for i := range rows {
			ids[i] = rows[i].ID
		}
		standings, err := r.Ledger.Standings(ids)
		if err != nil {
			return err
		}
		for i, standing := range standings {
			title, edit := media.Title{Availability: standing.Availability}, r.editOf(&rows[i])
			edit.Yield(&title, standing.Decided, r.unseen)
			edit.Apply(&title)
			deed := Loosening(ids[i], standing.Availability, title.Availability)
			switch known := standing.Current != nil; {
			case known && r.Reencode:
				deed = fmt.Sprintf("replace the media of %q", ids[i])
			case !known && standing.Next != ids[i] && r.Undelete:
				deed = fmt.Sprintf("undelete %q", ids[i])
			}
			if deed != "" {
				return r.NeedPlace(ctx, deed)
			}
		}
	}
	return nil
}
