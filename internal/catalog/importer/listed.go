package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// Nobody chose the id of a listed row: it comes from the file's path. So only its content says which film it is. If a
// title has or had that content, the row makes neither a title nor a revision. It is passed over, and its file
// becomes a location of that title. Otherwise a renamed folder would put every restricted film in it on air.

// passedOver says whose file a listed row has.
type passedOver struct {
	owner owners.Owner
	seen  map[media.TitleID]sightings // where the row has shown each title's files to be
	notes []ledger.Relocation         // and those of deleted titles
	lacks error                       // what of the owner's is not beside the file

	wasKnown  bool // the owner has that location already
	isChanged bool // the file only lies where the owner's does or did
	isComing  bool // the owner is to get the file from another row of this import, so only its id is known
	// revises says that the row would give the owner a new revision, if it had the owner's id.
	revises bool
	// otherAccount says why the owner's keys are not known to be those of the import's account.
	otherAccount error
}

// mayBeAnothers reports whether the row is listed, and its file is not known to be any title's master.
func (f *finding) mayBeAnothers() bool { return f.Listed && f.same == nil && f.passed == nil }

// passOverKnown passes over a row whose file is still what some title has at that location. Unless the store shows a
// change, that takes no reading.
func (r *Import) passOverKnown(ctx context.Context, f *finding) error {
	titles, err := r.Owners.Of(media.PlaceID(f.location))
	if err != nil {
		return ownError{err}
	}
	for _, title := range titles {
		for _, file := range filesOf(title.Revisions) {
			if !file.isMaster() || !file.LiesAt(f.location) {
				continue
			}
			if there, err := r.Sources.Recognize(ctx, file.Source, f.location, false); err == nil && !there.Unknown {
				err := r.passOver(ctx, f, &there.Record)
				if f.passed != nil {
					f.sample, f.passed.wasKnown = there.Record.FileID(), f.passed.owner.ID != f.ID
				}
				return err
			}
		}
	}
	return nil
}

// ownersOf gives the titles for whose sake a listed row with some content is passed over.
func (r *Import) ownersOf(f *finding, file media.FileID) ([]owners.Owner, error) {
	file.Place = 0
	titles, err := r.Owners.Of(file)
	if err != nil {
		return nil, ownError{err}
	}
	wasItsOwn := slices.ContainsFunc(titles, func(o owners.Owner) bool { return o.ID == f.ID })
	return slices.DeleteFunc(titles, func(o owners.Owner) bool {
		if o.ID == f.ID { // a folder that still holds an earlier master does not bring that back
			return f.seen == nil || f.seen.Location == f.location
		}
		return wasItsOwn && len(o.Revisions) == 0 // or two deleted copies would each bar the other
	}), nil
}

// passOver sets the finding's passed, if its file has a title's content.
func (r *Import) passOver(ctx context.Context, f *finding, file *media.Source) error {
	titles, err := r.ownersOf(f, file.FileID())
	if len(titles) == 0 {
		return err
	}
	f.passed = &passedOver{owner: titles[0], seen: map[media.TitleID]sightings{}}
	for _, title := range slices.Backward(titles) {
		if err := r.addLocation(ctx, f, file, title); err != nil {
			return err
		}
	}
	return nil
}

// passOverForgotten passes over a file that the row's own id once had, if the ledger has nothing else that would keep
// it off the air. A lost ledger leaves a title that was once restricted so: with notes, but with no decision.
func (r *Import) passOverForgotten(f *finding, file *media.Source) error {
	state, err := r.Ledger.TitleState(f.ID)
	if err != nil {
		return ownError{err}
	}
	if state.Deleted || state.Next != f.ID || state.Availability != (media.Availability{}) {
		return nil
	}
	files, err := r.Ledger.FilesOf(f.ID)
	if err != nil {
		return ownError{err}
	}
	if owner := (owners.Owner{TitleFiles: files}); len(owner.Revisions) == 0 && owner.Had(file.FileID().SameContent) {
		f.passed = &passedOver{owner: owner}
	}
	return nil
}

// addLocation makes a listed file a location of a title that has or had its content.
func (r *Import) addLocation(ctx context.Context, f *finding, file *media.Source, title owners.Owner) error {
	if note := file.Whereabouts(); len(title.Revisions) == 0 && !slices.Contains(title.Restricted, note) {
		f.passed.notes = append(f.passed.notes, ledger.Relocation{ID: title.ID, Note: &note})
	}
	at := slices.IndexFunc(title.Revisions, func(revision *media.Title) bool {
		return revision.Plan.Source != nil && revision.Plan.Source.SameContent(file)
	})
	if at < 0 {
		return nil
	}
	base := title.Revisions[at]
	if base.Plan.Undigested() { // only samples have matched, so it must not get this file's digest
		there, err := r.Sources.Recognize(ctx, base.Plan.Source, f.location, false)
		if err != nil {
			return fromSources(err)
		}
		file = &there.Record
	}
	seen, lacks := search{r, base, f.location, file, f.plan}.run(ctx, title.Revisions)
	if errors.As(lacks, new(ownError)) {
		return lacks
	}
	f.passed.seen[title.ID] = seen
	if len(f.passed.seen) == 1 || !f.isReadBy(f.passed.owner.Live) { // of several, name one that reads this very file
		f.passed.owner, f.passed.lacks = title, lacks
	}
	return nil
}

// notePassed adds a row that is passed over to a change.
func (r *Import) notePassed(c *change, f *finding, state *ledger.TitleState) error {
	owner, file := f.passed.owner, source.Redact(f.location)
	c.notes = append(c.notes, f.passed.notes...)
	for id, seen := range f.passed.seen { // even a row that is skipped as bad shows where a file has gone
		c.found[id] = c.found[id].and(seen)
	}
	if err := r.checkUnmet(f, state); err != nil {
		return err
	}
	note := fmt.Sprintf("%q is passed over: it is a file of title %s.", file, owner.ID)
	switch {
	case f.passed.isChanged:
		note = fmt.Sprintf("%q is passed over: it lies in the place of a file of title %s, and has changed. If it is that film, %s. "+
			"If it is not, import a row with an id of your own.", file, owner.ID, howToReplace(owner.ID, len(owner.Revisions) > 0, file))
	case f.passed.relocates():
		note = fmt.Sprintf("%q is a file of title %s, which keeps its id and now has that location.", file, owner.ID)
		if f.passed.lacks != nil {
			note += " It lacks some of the title's subtitles or dubs, so keep those where they are."
		}
		if f.dropsLabels() {
			note += " To change its name or popularity, give the row that id."
		}
		c.Updated++
		if r.DryRun {
			c.Changes = append(c.Changes, api.Change{ID: string(owner.ID), Outcome: api.Updated})
		}
	case !f.passed.isComing && len(owner.Revisions) == 0:
		note = fmt.Sprintf("%q is passed over: it was a file of title %s, which was deleted, or lost with a ledger.", file, owner.ID)
		if owner.ID == f.ID { // so the id is not deleted, and needs no --undelete
			note += fmt.Sprintf(" To bring it back, %s.", howToImport(f.ID, file))
		}
	case f.passed.wasKnown, f.isReadBy(owner.Live):
		c.Unchanged++
	}
	c.Notes = append(c.Notes, note)
	return nil
}

func howToImport(id media.TitleID, file string) string {
	if strings.ContainsAny(file, `,"`) { // the cell needs quotation marks, so the row gets none
		return fmt.Sprintf(`import the row %s,"%s" under the header "id,source"`, id, strings.ReplaceAll(file, `"`, `""`))
	}
	return fmt.Sprintf(`import the row "%s,%s" under the header "id,source"`, id, file)
}

// howToReplace says what to type to make a file the master of a title, which may have been deleted.
func howToReplace(id media.TitleID, isLiving bool, file string) string {
	row := howToImport(id, file)
	if isLiving {
		return row + " with --replace"
	}
	return "remove the file, or " + row + " with --undelete"
}

// relocates reports whether the row changes what the ledger has of the owner's files.
func (p *passedOver) relocates() bool {
	return len(p.seen[p.owner.ID].relocations(p.owner.Revisions, false)) > 0
}

// commitFound records the locations that listed rows have shown. That is no decision, so it has no place, and makes
// no other request stale. It undoes none either, since each move names the record that it replaces.
func (r *Import) commitFound(ctx context.Context, c *change) error {
	if len(c.found)+len(c.notes) == 0 || r.DryRun {
		return nil
	}
	for range maxAttempts {
		if err := r.Current(ctx); err != nil {
			return err
		}
		moves := slices.Clone(c.notes)
		for _, id := range slices.Sorted(maps.Keys(c.found)) {
			title, err := r.Ledger.FilesOf(id)
			if err != nil {
				return err
			}
			moves = append(moves, c.found[id].relocations(title.Revisions, false)...)
		}
		if lost, err := r.commitMoves(ctx, moves); !lost {
			return err
		}
	}
	return refusal(Conflict, fmt.Errorf("a title whose file was found: %w", errMeanwhile))
}

// commitMoves reports whether some record had changed meanwhile.
func (r *Import) commitMoves(ctx context.Context, moves []ledger.Relocation) (lost bool, _ error) {
	if len(moves) == 0 {
		return false, nil
	}
	slices.SortStableFunc(moves, func(a, b ledger.Relocation) int { return cmp.Compare(a.ID.Base(), b.ID.Base()) })
	subject := sha256.New() // as in subjectOf: a repeat of the request may find the files in other groups
	for _, move := range moves {
		fmt.Fprintln(subject, move.ID, move.From, move.To, move.Note)
	}
	result, err := r.Commit(ctx, ledger.Command{Relocate: moves, Once: subject.Sum(nil)})
	return err == nil && slices.Contains(result.Relocated, ledger.Moved), err
}
