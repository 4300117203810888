package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/owners"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Nobody chose the id of a listed row: it comes from the file's path. If a title has or had that file, by its place
// or by its content, the row makes neither a title nor a revision, and is passed over. Otherwise a renamed folder
// would put every withdrawn, deleted, embargoed, protected or staged film in it on air.
//
// All that such a row may do is to show where a file has gone that a title is missing.

// passedOver says whose file a listed row has.
type passedOver struct {
	owner owners.Owner
	moves moves
	// isComing says that the owner is to get the file from another row of this import. Only its id is known then.
	isComing bool
	// revises says that the row would give the owner a new revision, if it had the owner's id.
	revises bool
	// otherAccount says why the owner's keys are not known to be those of the import's account.
	otherAccount error
}

// claimants gives the titles for whose sake a row is passed over. Before a probe, it knows only the file's place.
func (r *Import) claimants(f *finding, state *ledger.TitleState) (all []owners.Owner, err error) {
	if !f.Listed || f.same != nil {
		return nil, nil
	}
	file := media.PlaceID(f.location)
	if f.plan != nil {
		file = f.plan.Source.FileID()
	}
	all, err = r.Owners.Of(file)
	if err != nil {
		return nil, ownError{err}
	}
	title, edit := media.Title{Availability: state.Availability}, r.editOf(f.Row)
	edit.Apply(&title)
	wasItsOwn := slices.ContainsFunc(all, func(o owners.Owner) bool { return o.ID == f.ID && o.Had(file.SameContent) })
	claims := func(o owners.Owner) bool {
		switch {
		case o.ID == f.ID: // a folder that still holds an earlier master does not bring that back
			return !f.rollsBack && f.masterIsElsewhere() && o.Had(file.SameContent)
		case wasItsOwn && len(o.Revisions) == 0: // or two deleted copies would each bar the other
			return false
		case r.chosen[o.ID] != nil && r.chosen[o.ID].Source == f.location && !f.HasListedName(): // an operator wrote both rows, and means both titles
			if r.afterItsRow(o).Bars(file, title.Availability, time.Now()) {
				return true
			}
		case f.isNew && !wasItsOwn: // copies that arrive together each get a title, whichever is read first
			return !r.fresh[o.ID] || o.IsDown()
		}
		return o.Bars(file, title.Availability, time.Now())
	}
	all = slices.DeleteFunc(all, func(o owners.Owner) bool { return !claims(o) })
	if id := r.forgotten[f.ID]; id != "" && len(all) == 0 && f.plan != nil {
		all = append(all, owners.Owner{TitleFiles: ledger.TitleFiles{ID: id}})
	}
	return all, nil
}

// passOverLate is the last look at a probed row before it is committed. A title may have got the file since it was
// read, or be about to get it from another row, which may be committed hours later.
func (r *Import) passOverLate(f *finding, state *ledger.TitleState) error {
	coming, err := r.comingClaimant(f, state)
	if err != nil {
		return err
	}
	claimants, err := r.claimants(f, state)
	if len(claimants) > 0 {
		f.passed = &passedOver{owner: claimants[0]}
	} else if coming != "" {
		f.passed = &passedOver{owner: owners.Owner{TitleFiles: ledger.TitleFiles{ID: coming}}, isComing: true}
	}
	return err
}

// comingClaimant gives a title that another row gives a listed row's file, and that will keep it from viewers
// in some way that the listed row would not. Both titles are meant if the operator has named the listed row too, or if
// they share a master already. So they are if the other has a name of its own, and merely an end that is yet to come.
func (r *Import) comingClaimant(f *finding, state *ledger.TitleState) (media.TitleID, error) {
	others := r.rowsAt[media.PlaceID(f.location)]
	if len(others) == 0 || !f.Listed || !f.HasListedName() || f.same != nil {
		return "", nil
	}
	file, own := f.plan.Source.FileID(), r.availabilityAfter(f.Row, state)
	present, err := r.Owners.Of(file)
	if err != nil {
		return "", ownError{err}
	}
	for _, row := range others {
		hasFile := slices.ContainsFunc(present, func(o owners.Owner) bool { return o.ID == row.ID })
		isClaimantsToJudge := hasFile && !r.fresh[row.ID] // that takes a fresh title for a copy which came with this one
		if row.ID == f.ID || isClaimantsToJudge {
			continue
		}
		files, err := r.Ledger.FilesOf(row.ID)
		if err != nil {
			return "", ownError{err}
		} else if f.sharesMasterWith(files.Live) {
			continue
		}
		other, err := r.Ledger.TitleState(row.ID)
		if err != nil {
			return "", ownError{err}
		}
		next := &media.Title{ID: other.Next, Plan: *f.plan, Availability: r.availabilityAfter(row, &other)}
		if row.HasName && row.Name != f.Name && next.Until > media.DateOf(time.Now()) {
			next.Until = 0
		}
		owner := owners.Owner{TitleFiles: ledger.TitleFiles{ID: row.ID, Revisions: []*media.Title{next}}}
		if next.Held == "" || r.Stage { // with Stage, the listed row's title is held too
			owner.Live = next
		}
		if owner.Bars(file, own, time.Now()) {
			return row.ID, nil
		}
	}
	return "", nil
}

// sharesMasterWith reports whether the row's title, as it is now, has the same film as a revision of another.
func (f *finding) sharesMasterWith(other *media.Title) bool {
	return f.seen != nil && other != nil && other.Plan.Source != nil && f.seen.SameContent(other.Plan.Source)
}

// afterItsRow gives an owner the dates that its chosen row is about to set.
func (r *Import) afterItsRow(o owners.Owner) owners.Owner {
	if o.Live != nil {
		edit := r.editOf(r.chosen[o.ID])
		o.Live = new(*o.Live)
		edit.Apply(o.Live)
	}
	return o
}

// masterIsElsewhere reports whether the row's title has another file for its master, at another place.
func (f *finding) masterIsElsewhere() bool {
	return f.seen != nil && f.same == nil && f.seen.Location != f.location
}

// passOver sets the finding's passed, if its file is claimed.
func (r *Import) passOver(ctx context.Context, f *finding, state *ledger.TitleState) error {
	claimants, err := r.claimants(f, state)
	if len(claimants) == 0 {
		return err
	}
	if f.plan == nil { // another title's lost file may have been renamed to this place, which only a probe would show
		if at := slices.IndexFunc(claimants, func(o owners.Owner) bool { return r.stillHas(ctx, o, f.location) }); at >= 0 {
			f.passed = &passedOver{owner: claimants[at]}
		}
		return nil
	}
	f.passed = &passedOver{}
	readsIt := func(o owners.Owner) bool { return slices.ContainsFunc(o.Revisions, f.isReadBy) }
	f.passed.owner = claimants[max(0, slices.IndexFunc(claimants, readsIt))]
	return r.adopt(ctx, f, f.plan.Source, claimants)
}

func (r *Import) stillHas(ctx context.Context, owner owners.Owner, location string) bool {
	return slices.ContainsFunc(filesOf(owner.Revisions), func(file knownFile) bool {
		return file.Location == location && !r.isGone(ctx, file.Source)
	})
}

// loser is a revision that has lost its master.
type loser struct {
	owner    owners.Owner
	revision *media.Title
	location string
}

// adopt gives a file to the revisions that have lost a master with its content. If several copies of a film are
// lost, the file stands for the one whose path ended most alike, since each may have its own subtitles.
func (r *Import) adopt(ctx context.Context, f *finding, file *media.Source, claimants []owners.Owner) error {
	var losers []loser
	for _, owner := range claimants {
		for _, known := range filesOf(owner.Revisions) {
			if known.isMaster() && known.SameContent(file) && r.isGone(ctx, known.Source) {
				losers = append(losers, loser{owner, known.revision, known.Location})
			}
		}
	}
	all := losers
	losers = slices.DeleteFunc(slices.Clone(all), func(l loser) bool { return r.hasLikelierRow(ctx, f, l, all, claimants) })
	slices.SortStableFunc(losers, func(a, b loser) int {
		return cmp.Compare(commonEnd(b.location, f.location), commonEnd(a.location, f.location))
	})
	moved := map[media.TitleID]bool{}
	for _, l := range losers {
		if l.location != losers[0].location || moved[l.owner.ID] {
			continue
		}
		moved[l.owner.ID] = true
		found, err := r.moveTo(ctx, f, file, l.revision, l.owner.TitleFiles)
		if err != nil {
			return fmt.Errorf("it is the file that title %s has lost, but %w, in a row with that id", l.owner.ID, err)
		}
		f.passed.owner, f.passed.moves = l.owner, append(f.passed.moves, found...)
	}
	return nil
}

// hasLikelierRow reports whether another row will move a loser, to a path that ends more like its old one. This row's
// file is then a spare copy, which may well lack the film's subtitles and dubs.
func (r *Import) hasLikelierRow(ctx context.Context, f *finding, l loser, losers []loser, claimants []owners.Owner) bool {
	for _, other := range r.listedAs[path.Base(l.location)] {
		if !isLikelier(l.location, other, f.location) {
			continue
		}
		suitsAnother := slices.ContainsFunc(losers, func(rival loser) bool {
			return rival.location != l.location && commonEnd(rival.location, other) >= commonEnd(l.location, other)
		})
		isInUse := slices.ContainsFunc(claimants, func(o owners.Owner) bool { return r.stillHas(ctx, o, other) })
		if suitsAnother || isInUse {
			continue
		}
		there, err := r.Sources.Recognize(ctx, f.plan.Source, other, false)
		if err != nil || there.Unknown {
			continue
		}
		if _, err := r.moveTo(ctx, &finding{location: other}, &there.Record, l.revision, l.owner.TitleFiles); err == nil { // subtitles and dubs are there too
			return true
		}
	}
	return false
}

// isLikelier reports whether a lost file has more probably gone to a than to b: more folders at the end of that path
// are the same, or else its depth is closer.
func isLikelier(lost, a, b string) bool {
	folders := func(to string) int { return strings.Count(lost[len(lost)-commonEnd(lost, to):], "/") }
	distance := func(to string) int {
		deeper := strings.Count(to, "/") - strings.Count(lost, "/")
		return max(deeper, -deeper)
	}
	if folders(a) != folders(b) {
		return folders(a) > folders(b)
	}
	return distance(a) < distance(b)
}

func (r *Import) moveTo(ctx context.Context, f *finding, file *media.Source, revision *media.Title, title ledger.TitleFiles) (moves, error) {
	if revision.Plan.Undigested() { // only samples have matched, so it must not get this file's digest
		there, err := r.Sources.Recognize(ctx, revision.Plan.Source, f.location, false)
		if err != nil {
			return nil, fromSources(err)
		}
		file = &there.Record
	}
	if err := r.checkSidecars(ctx, revision, file); err != nil {
		return nil, err
	}
	found, err := search{Import: r, base: revision, location: f.location, same: file, probed: f.plan}.findMoves(ctx, title.Revisions)
	asOwnRow := finding{location: f.location, moves: found}
	r.chooseMoves(ctx, &asOwnRow, revision, title)
	return asOwnRow.movesIfSame, err
}

func commonEnd(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// notePassed adds a row that is passed over to a change.
func (r *Import) notePassed(c *change, f *finding, state *ledger.TitleState) error {
	owner, file := f.passed.owner, source.Redact(f.location)
	c.found = append(c.found, f.passed.moves...) // even a row that is skipped as bad shows where a file has gone
	if err := r.checkUnmet(f, state); err != nil {
		return err
	}
	note := fmt.Sprintf("%q is passed over: it is a file of title %s.", file, owner.ID)
	switch {
	case len(f.passed.moves) > 0:
		note = fmt.Sprintf("Title %s has moved to %q, and keeps its id.", owner.ID, file)
		if f.dropsLabels() {
			note += " To change its name or popularity, give the row that id."
		}
		c.Updated++
		if r.DryRun {
			c.Changes = append(c.Changes, api.Change{ID: string(owner.ID), Outcome: api.Updated})
		}
	case f.passed.isComing:
		note += " To have both titles, " + bothTitles + "."
	case owner.ID == r.forgotten[f.ID]:
		note = fmt.Sprintf("%q is passed over: it may be the file of title %s, which was deleted. If it is not, import a row with an id of your own.", file, owner.ID)
	case len(owner.Revisions) == 0:
		note = fmt.Sprintf("%q is passed over: it was a file of title %s, which was deleted, or lost with a ledger.", file, owner.ID)
	case !f.isReadBy(owner.Live):
	case f.plan != nil && !owner.Had(f.plan.Source.FileID().SameContent):
		note = fmt.Sprintf("%q is passed over: it is the file of title %s, and has changed. Import a row with that id, with --replace.", file, owner.ID)
	default:
		c.Unchanged++
	}
	c.Notes = append(c.Notes, note)
	return nil
}

func (f *finding) isMasterOf(revision *media.Title) bool {
	master := revision.Plan.Source
	if master == nil {
		return false
	}
	hasItsContent := f.plan != nil && f.plan.Source.SameContent(master)
	return hasItsContent || master.Location == f.location
}

// commitFound records where lost files were found. That is no decision, so it has no place, and makes no other
// request stale. It undoes none either, since each move names the record that it replaces.
func (r *Import) commitFound(ctx context.Context, c *change) error {
	if len(c.found) == 0 || r.DryRun {
		return nil
	}
	subject := sha256.New() // as in subjectOf: a repeat of the request may find the files in other groups
	for _, move := range c.found {
		fmt.Fprintln(subject, move.ID, move.To.Location)
	}
	result, err := r.Commit(ctx, ledger.Command{Relocate: c.found, Once: subject.Sum(nil)})
	if err != nil || !slices.Contains(result.Relocated, ledger.Moved) {
		return err
	}
	if err := r.Current(ctx); err != nil {
		return err
	}
	return r.checkFound(c.found)
}

// checkFound fails if a file's record changed just before its move, and so still names another place. It is no fault
// that the file was found in two places, that another import found it too, or that its title is gone.
func (r *Import) checkFound(found moves) error {
	for _, move := range found {
		title, err := r.Ledger.FilesOf(move.ID.Base())
		if err != nil {
			return err
		}
		arrived := len(title.Revisions) == 0
		for _, file := range filesOf(title.Revisions) {
			leadsThere := func(other ledger.Relocation) bool { return other.To.Location == file.Location }
			if file.SameContent(&move.To) && slices.ContainsFunc(found, leadsThere) {
				arrived = true
			}
		}
		if !arrived {
			return refusal(http.StatusConflict, fmt.Errorf("title %s: %w", move.ID.Base(), errMeanwhile))
		}
	}
	return nil
}
