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
		titleStates, err := r.statesOf(rows)
		if err != nil {
			return err
		}
		for i, titleState := range titleStates {
			title, edit := media.Title{Availability: titleState.Availability}, r.editOf(&rows[i])
			edit.Yield(&title, titleState.Decided, r.unseen)
			edit.Apply(&title)
			action := Loosening(rows[i].ID, titleState.Availability, title.Availability)
			switch known := titleState.Current != nil; {
			case known && r.Reencode:
				action = fmt.Sprintf("replace the media of %q", rows[i].ID)
			case known && r.Replace:
				r.mayLackPlace = true
			case titleState.Deleted && r.Undelete:
				action = fmt.Sprintf("undelete %q", rows[i].ID)
			}
			if action != "" {
				return r.NeedPlace(ctx, action)
			}
		}
	}
	return nil
}
