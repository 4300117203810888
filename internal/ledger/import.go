package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// The ledger's own limits are only what its keys and sums need. They are part of the replicated
// rules, so they can't change without a new command version; the catalogue's are tighter.
const (
	maxIDLength   = 128
	maxPopularity = 1e18
	maxParts      = 16
	maxSegments   = 1 << 20
)

// importSize estimates the bytes that an import writes.
func importSize(e *entry) (size int) {
	const overhead = 32
	for i := range e.Titles {
		if row := &e.Titles[i]; int(row.Shape) < len(e.Shapes) {
			size += overhead + 2*len(row.ID) + len(row.Name) + len(e.Shapes[row.Shape])
		}
	}
	return min(size, 64<<20)
}

func (d *catalogTxn) importTitles(e *entry, result *Result) error {
	plans := make([]*media.Plan, len(e.Shapes))
	edited := map[media.TitleID]bool{}
	for i := range e.Edits {
		edited[e.Edits[i].Media] = true
	}
	for i := range e.Titles {
		row := &e.Titles[i]
		err := d.forTitle(row.ID, func() error {
			plan, err := checkRow(e, i, plans)
			if err != nil {
				return refuse(row.ID, err)
			}
			return d.importTitle(row, e.Shapes[row.Shape], plan, edited[row.ID], result)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// importTitle is told whether an edit has the row as its Media.
func (d *catalogTxn) importTitle(row *titleRow, shape []byte, plan *media.Plan, edited bool, result *Result) error {
	was, known, err := storedTitleOf(d, row.ID)
	if err != nil {
		return err
	}
	listed, err := listingOf(d, row.ID)
	if err != nil {
		return err
	}
	if !known {
		result.Added++
		if err := d.addTracks(&media.Title{ID: row.ID, Plan: *plan}); err != nil {
			return err
		}
		return d.addRevision(row.ID, &storedTitle{row.Popularity, row.Frames, row.Name, shape}, plan.Source != nil, edited, listed)
	}
	if edited {
		return refuse(row.ID, errMeanwhile)
	}
	if err := checkSamePlan(&was, shape, row.Frames); err != nil {
		return refuse(row.ID, err)
	}
	if d.describe(row.ID, &was, row.Name, row.Popularity, row.ID.Revision() == listed.Revision) {
		result.Updated++
	}
	return nil
}

// addRevision makes a revision the current one, unless there is a newer, as when a backup is merged in.
func (d *catalogTxn) addRevision(id media.TitleID, t *storedTitle, sourced, edited bool, listed listing) error {
	if d.yieldsAlone(listed.Decided.Media) {
		return refuse(id.Base(), ErrOvertaken)
	}
	if d.deletions > 0 {
		if deleted, err := isDeleted(d, id); err != nil {
			return err
		} else if deleted {
			return refuse(id, errDeleted)
		}
	}
	previous, replaces, err := storedTitleOf(d, id.At(listed.Revision))
	if err != nil {
		return err
	}
	if replaces && id.Revision() > listed.Revision {
		d.unrank(id.At(listed.Revision), previous.popularity)
		if edited || d.unseen(listed.Decided.Name) {
			t.name = previous.name
		}
		if edited || d.unseen(listed.Decided.Popularity) {
			t.popularity = previous.popularity
		}
	}
	returns := !replaces && listed != firstListing && id.Revision() >= listed.Revision
	if returns {
		wasWithdrawn := listed.Availability.Withdrawn
		listed.Availability, err = afterUndeletion(d, id)
		if err != nil {
			return err
		}
		if wasWithdrawn && !listed.Availability.Withdrawn { // only a deletion had withdrawn it
			listed.Decided.Withdrawn = d.applied
		}
		if err := d.decideDescription(id, &listed.Decided); err != nil {
			return err
		}
	}
	d.writeTitle(id, t)
	if id.Revision() < listed.Revision {
		return nil
	}
	d.rank(id, t.popularity)
	d.noteOpened(id)
	// A first stand-in is not worth a listing: there can be very many, and a source may replace one.
	if id.Revision() > listed.Revision || sourced || returns {
		listed.Revision, listed.Decided.Media, listed.HadSource = id.Revision(), d.applied, false
		d.writeListing(id, listed)
	}
	return nil
}

// decideDescription has an undeletion decide the name and the popularity, though its row may give neither. A backup
// would otherwise pass on those of the deleted title, whose decisions no later one follows.
func (d *catalogTxn) decideDescription(id media.TitleID, at *Decisions) error {
	if d.version < member.Version9 {
		return nil
	}
	title, err := readTitle(d, nil, id.Base())
	if err != nil || title.Missing() { // nobody deleted that one
		return err
	}
	// Version 9 decided only what a merge had left. A title that was merely withdrawn in a lost ledger keeps its name.
	always := d.version >= member.Version10 && title.Access.Has(merge.Deleted)
	if always || stillMerged(title.merged.At.Name, at.Name) {
		at.Name = d.applied
	}
	if always || stillMerged(title.merged.At.Popularity, at.Popularity) {
		at.Popularity = d.applied
	}
	return nil
}

func checkID(id media.TitleID) error {
	switch {
	case id.Base() == "" || len(id) > maxIDLength || strings.IndexByte(string(id), 0) >= 0:
		return fmt.Errorf("an id has 1 to %d bytes, none of them zero", maxIDLength)
	case id.Revision() == 0 || id.At(id.Revision()) != id:
		return fmt.Errorf("a later revision has a number from 2 to %d", media.MaxRevision)
	}
	return nil
}

func checkPopularity(popularity float64) error {
	if !(popularity >= 0 && popularity <= maxPopularity) {
		return fmt.Errorf("its popularity must be from 0 to %g", maxPopularity)
	}
	return nil
}

// checkRow judges a row on its own, and gives its plan. plans caches the decoded shapes.
func checkRow(e *entry, i int, plans []*media.Plan) (*media.Plan, error) {
	row := &e.Titles[i]
	if err := cmp.Or(checkID(row.ID), checkPopularity(row.Popularity)); err != nil {
		return nil, err
	}
	switch {
	case i > 0 && row.ID <= e.Titles[i-1].ID:
		return nil, errors.New("it is listed twice")
	case int(row.Shape) >= len(plans):
		return nil, errors.New("it has no plan")
	}
	if plans[row.Shape] == nil {
		plan, err := parsePlan(e.Shapes[row.Shape], 0)
		if err != nil {
			return nil, err
		}
		plans[row.Shape] = &plan
	}
	plan := plans[row.Shape]
	plan.Frames = row.Frames
	if plan.Frames == 0 || plan.Frames > math.MaxUint32-plan.SegmentFrames || plan.Segments() > maxSegments {
		return nil, fmt.Errorf("it must have 1 to %d segments", maxSegments)
	}
	return plan, checkFiles(row.ID, plan)
}

// checkSamePlan is the rule that an import never changes a plan. Only a Relocation does.
func checkSamePlan(was *storedTitle, shape []byte, frames uint32) error {
	if was.frames == frames && bytes.Equal(was.shape, shape) {
		return nil
	}
	// Both shapes have been through parsePlan before.
	old, _ := parsePlan(was.shape, was.frames)
	plan, _ := parsePlan(shape, frames)
	return fmt.Errorf("the import would change %s, but a revision's media never changes", cmp.Or(old.Difference(&plan), "the location of its source"))
}
