package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A row that is passed over changes no title's values or media. If it asks for such a change it is a bad row, or
// the import would report success for something that it has not done.

// checkUnmet fails if a row that is passed over asks for something that nobody would get, and says how to get it.
func (r *Import) checkUnmet(f *finding, state *ledger.TitleState) error {
	id, file := f.passed.owner.ID, source.Redact(f.location)
	ownerState, err := r.Ledger.TitleState(id)
	hasOtherMaster := f.seen != nil && !f.passed.wasKnown // the row's id is a title's, and the file may be meant for that
	changesOwnTitle := r.restricts(f.Row, state) || r.givesOtherKeys(f.ID, state)
	switch {
	case err != nil:
		return err
	case hasOtherMaster && r.Replace:
		return fmt.Errorf("%q is or was a file of title %s, so a listing replaces nothing with it: to make it the master, %s",
			file, id, howToReplace(f.ID, true, file))
	case hasOtherMaster && changesOwnTitle:
		return fmt.Errorf("%q is not its master: to withdraw it, or give it dates or keys, import a row with its present source", file)
	case r.dropsRestriction(f, ownerState):
		return fmt.Errorf("%q is a file of title %s: to withdraw that, or give it dates or keys, import a row with that id and its present source", file, id)
	case len(f.passed.owner.Revisions) == 0:
		return nil
	case f.passed.otherAccount != nil:
		return fmt.Errorf("%q is a file of title %s, and %w, in a row with that id", file, id, f.passed.otherAccount)
	case f.passed.revises:
		return fmt.Errorf("%q is the file of title %s: to change its media, %s, or with --stage", file, id, howToReplace(id, true, file))
	case !r.Defaults && !f.passed.relocates() && f.dropsLabels(): // which are not worth leaving a title without its file
		return fmt.Errorf(`%q is a file of title %s: to edit that, give the row its id, or to make a second title, empty the row's "scanned_as"`, file, id)
	}
	return nil
}

// dropsRestriction looks at a withdrawn or staged owner too, since dates and keys outlast both states.
func (r *Import) dropsRestriction(f *finding, state ledger.TitleState) bool {
	owner := f.passed.owner
	if own := r.rowOf(owner.ID); own != nil { // which may give it the same
		state.Availability = r.availabilityAfter(own, &state)
	}
	lacksKeys := r.rowOf(owner.ID) == nil && r.givesOtherKeys(owner.ID, &state)
	isUnmet := lacksKeys || r.restricts(f.Row, &state)
	isItsMaster := f.passed.isComing || slices.ContainsFunc(owner.Revisions, f.isMasterOf)
	return isUnmet && isItsMaster
}

// givesOtherKeys reports whether the import would change a title's keys, if it took a row with that id.
func (r *Import) givesOtherKeys(id media.TitleID, state *ledger.TitleState) bool {
	return r.Protect != nil && !r.Defaults && !r.HasKeys(r.Protect, id, state.Availability.Protection)
}

// rowOf gives nil if the import has no row with an id.
func (r *Import) rowOf(id media.TitleID) *catalog.Row {
	if r.byID == nil {
		r.byID = make(map[media.TitleID]*catalog.Row, len(r.Rows))
		for i := range r.Rows {
			r.byID[r.Rows[i].ID] = &r.Rows[i]
		}
	}
	return r.byID[id]
}

// restricts reports whether a row would keep a title from playing, or from playing in clear, at some time.
func (r *Import) restricts(row *catalog.Row, state *ledger.TitleState) bool {
	wanted := r.availabilityAfter(row, state)
	wanted.Protection = cmp.Or(state.Availability.Protection, wanted.Protection)
	return Loosening(row.ID, wanted, state.Availability) != ""
}

func (r *Import) availabilityAfter(row *catalog.Row, state *ledger.TitleState) media.Availability {
	title, edit := media.Title{Availability: state.Availability}, r.editOf(row)
	if r.Defaults {
		new(change).keepDefaults(&edit, state)
	}
	edit.Apply(&title)
	return title.Availability
}

// dropsLabels reports whether an operator gave the row a name or a popularity that the file's title does not have.
func (f *finding) dropsLabels() bool {
	title := f.passed.owner.Revisions[0]
	renames := f.HasOwnName() && f.Name != title.Name
	reweighs := f.HasPopularity && f.Popularity != title.Popularity
	return renames || reweighs
}

// confirmAccount asks the key server what getKeys would, if the row had the id of the file's title.
func (r *Import) confirmAccount(ctx context.Context, f *finding) error {
	owner := f.passed.owner
	if r.Protect == nil || !slices.ContainsFunc(owner.Revisions, f.isMasterOf) || !r.HasKeys(r.Protect, owner.ID, owner.Revisions[0].Protection) {
		return nil
	}
	_, err := r.KeysFor(ctx, r.Protect, []media.TitleID{owner.ID}, r.DryRun)
	return err
}

// compareWithOwner finds what a row that is passed over would do to the media of the file's title, if it had that id.
func (r *Import) compareWithOwner(ctx context.Context, f *finding) error {
	owner := f.passed.owner
	asksForMedia := r.Replace || f.Profile != "" || f.Layout != "" || f.Preparation != catalog.Preparation{}
	if r.Defaults || !asksForMedia || len(owner.Revisions) == 0 || owner.ID == f.ID {
		return nil
	}
	hasTwins := r.survey.sizes[r.survey.members[f.ID]] > 1 // of which only the one that nodes try first speaks for the title
	isOnlyCopy := !hasTwins && slices.ContainsFunc(owner.Masters(), f.mayBe)
	if !isOnlyCopy && !f.isReadBy(owner.Revisions[0]) && !f.isReadBy(owner.Live) {
		return nil
	}
	row := *f.Row
	row.ID, row.Listed = owner.ID, false
	own := finding{Row: &row, location: f.location}
	if err := r.lookAtFile(ctx, &own); err != nil {
		return err
	}
	base, err := r.baseOf(&own, owner.Revisions[0])
	if err != nil {
		return ownError{err}
	}
	difference, err := own.difference(base)
	f.passed.revises = difference != "" || r.Reencode
	return err
}

// isReadBy reports whether a revision has its master at the row's place, once the row's moves are made.
func (f *finding) isReadBy(revision *media.Title) bool {
	if revision == nil || revision.Plan.Source == nil || f.passed.lacks != nil {
		return false
	}
	return f.passed.seen[revision.ID.Base()].after(revision.Plan.Source, false).Location == f.location
}

func (f *finding) isMasterOf(revision *media.Title) bool {
	return revision.Plan.Source != nil && f.mayBe(revision.Plan.Source)
}

// mayBe reports whether the row has a file's content, or lies in its place.
func (f *finding) mayBe(file *media.Source) bool {
	return file.LiesAt(f.location) || f.content().SameContent(file.FileID())
}
