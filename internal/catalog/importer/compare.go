package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/source"
)

var (
	errMeanwhile   = errors.New("it was changed while its source was being read: import it again")
	errDeleted     = errors.New("it was deleted: remove its row or file, or bring it back as a new revision with --undelete")
	errLacksSource = errors.New(`the title has a source and the row has none, and a stand-in never replaces a source: give its "source"`)
	errNoStandIns  = errors.New(`a token for titles makes no stand-in title: give its "source"`)
)

// change is what some rows do to the ledger.
type change struct {
	ledger.Command
	api.ImportResult
	bad    []catalog.Problem
	reason Reason // with which to refuse them
	// action is the first thing that the change would do for which it needs a place.
	action string
	// counters has, for each of the edits, the count that its row went into.
	counters []*int
	// skipped has the titles that the ledger left alone, since they changed after they were compared.
	skipped map[media.TitleID]bool
	// found has, by title, what the rows that are passed over have shown of its files.
	found map[media.TitleID]sightings
	notes []ledger.Relocation
	// unfit has, in order, the bad rows that may have fitted their titles when an earlier attempt ran.
	unfit []media.TitleID
	// repeats is the change's subject, if recognizeRepeat found that an earlier attempt has made it.
	repeats []byte
}

// settle corrects the change's report by what the ledger made of it.
func (c *change) settle(result *ledger.Result) {
	for _, id := range result.Lost {
		c.Overtaken = append(c.Overtaken, string(id))
	}
	slices.Sort(c.Overtaken)
	c.Overtaken = slices.Compact(c.Overtaken)
	if c.Defaults {
		c.Overtaken = nil
	}

	c.skipped = map[media.TitleID]bool{}
	for _, id := range result.Skipped {
		c.skipped[id] = true
	}
	for i := range c.Edits {
		if c.skipped[c.Edits[i].ID] {
			*c.counters[i]--
		}
	}
	c.Taken = slices.DeleteFunc(c.Taken, func(t api.Taken) bool { return c.skipped[media.TitleID(t.ID)] })
}

// refuseBad gives Overtaken if the only fault of the bad rows is that later decisions came first.
func (c *change) refuseBad() error {
	cause := catalog.Refuse(byLine(c.bad))
	var overtaken []media.TitleID
	for _, problem := range c.bad {
		if problem.Cause != ledger.ErrOvertaken.Error() {
			return refusal(c.reason, cause)
		}
		overtaken = append(overtaken, problem.ID)
	}
	return &Refusal{Reason: Overtaken, Cause: cause, Titles: overtaken}
}

// add counts a row, and adds what it decides: the values that it gives, and that a revision has its media.
// A row that changes nothing is a decision too, which no import with an earlier place undoes.
func (r *Import) add(c *change, counter *int, edit ledger.Edit, revision media.TitleID) {
	*counter++
	edit.Media = revision
	c.Edits = append(c.Edits, edit)
	c.counters = append(c.counters, counter)
	if !r.DryRun {
		return
	}
	outcomes := map[*int]string{&c.Added: api.Added, &c.Updated: api.Updated, &c.Replaced: api.Replaced}
	if outcome, changes := outcomes[counter]; changes {
		c.Changes = append(c.Changes, api.Change{ID: string(edit.ID), Outcome: outcome})
	}
}

// compare reads the ledger in order of id, and rests for as long as it works, so that viewers keep their share of the node.
func (r *Import) compare(ctx context.Context, findings []finding) (*change, error) {
	slices.SortFunc(findings, func(a, b finding) int { return cmp.Compare(a.ID, b.ID) })
	c := &change{reason: Conflict, found: map[media.TitleID]sightings{}}
	c.Edits = make([]ledger.Edit, 0, len(findings)) // to grow it would take twice the memory
	var rest time.Duration
	for some := range slices.Chunk(findings, batch) {
		if rest > 0 && !sleep.For(ctx, rest) {
			return nil, interrupted(ctx)
		}
		began, ids := time.Now(), make([]media.TitleID, len(some))
		for i := range some {
			ids[i] = some[i].ID
		}
		titleStates, err := r.Ledger.TitleStates(ids)
		if err != nil {
			return nil, err
		}
		for i := range some {
			r.judge(c, some[i], &titleStates[i])
		}
		rest = time.Since(began)
	}
	return c, r.recognizeRepeat(ctx, c, findings)
}

func (r *Import) judge(c *change, f finding, titleState *ledger.TitleState) {
	if !f.meansLive && f.sawSourceOf(titleState.Current) {
		f.comparedTo = titleState.Current.ID
	}
	if f.Source == "" && !f.KeepsMedia {
		f.plan = new(media.StandInPlan(f.Duration, r.Profile))
	}
	cause := cmp.Or(r.checkState(f.Row, titleState), checkExportedDates(f.Row, titleState.Availability),
		checkOutdated(f.Row, titleState.Availability), r.checkKept(f.Row, titleState.Current), f.err, f.conflict)
	if cause == nil {
		cause = r.decide(c, &f, titleState)
	}
	switch {
	case cause == nil:
		return
	case errors.Is(cause, source.ErrOutside), errors.Is(cause, errNoStandIns):
		c.reason = Forbidden
	case f.err != nil && c.reason == Conflict:
		c.reason = Invalid
	}
	c.bad = append(c.bad, catalog.Problem{Line: f.Line, ID: f.ID, Cause: cause.Error()})
	if r.mayHaveGoneIn(&f, titleState) {
		c.unfit = append(c.unfit, f.ID)
	}
}

// decide adds a row's part to a change, or says why it can't.
func (r *Import) decide(c *change, f *finding, titleState *ledger.TitleState) error {
	if f.passed != nil {
		return r.notePassed(c, f, titleState)
	}
	old, err := r.baseOf(f, titleState.Current)
	if err != nil {
		return err
	}
	next := titleState.Next
	var was media.Title
	if old != nil {
		was = *old
	}
	undeletesRealTitle := titleState.HadSource && r.Undelete
	needsSource := was.Plan.Source != nil || undeletesRealTitle
	if f.Source == "" && !f.KeepsMedia && needsSource {
		return errLacksSource
	}
	was.Availability = titleState.Availability
	overtaken := r.unseen(titleState.Decided.Media)
	title, edit := was, r.editOf(f.Row)
	if r.Defaults {
		c.keepDefaults(&edit, titleState)
	}
	lost := edit.Yield(&title, titleState.Decided, r.unseen)
	edit.Apply(&title)
	if title.Crosses(was.Availability) {
		return media.ErrCrossed
	}
	noteValues := func() {
		c.action = cmp.Or(c.action, Loosening(f.ID, was.Availability, title.Availability))
		if lost {
			c.Overtaken = append(c.Overtaken, string(f.ID))
		}
	}
	difference, err := f.difference(old)
	living, readErr := r.livingOf(f)
	if readErr != nil {
		return readErr
	}
	hasSameMedia := old != nil && err == nil && difference == "" && !r.mustReencode(old)
	switch {
	case hasSameMedia:
		noteValues()
		moves := f.sightings.relocations(living, !r.Defaults && !r.Stage)
		if overtaken && !r.Defaults && slices.ContainsFunc(moves, AddsLocation) {
			c.Overtaken = append(c.Overtaken, string(f.ID))
		}
		if overtaken {
			moves = nil
		}
		r.update(c, f, old, &title, edit, moves, titleState.Current.ID)
		return nil
	case overtaken:
		return ledger.ErrOvertaken
	case err != nil:
		return err
	case f.Source == "" && r.Confined != nil:
		return errNoStandIns
	case old != nil && !r.Replace:
		return fmt.Errorf("the import would change %s, and a title's media can't change: make it a new revision with --replace, or give it a new id", difference)
	case titleState.Deleted && !r.Undelete:
		return errDeleted
	case f.plan == nil:
		return errMeanwhile
	}
	if next.Revision() == 0 {
		return fmt.Errorf("it has had all of its %d revisions: give it a new id", media.MaxRevision)
	}
	if titleState.Deleted {
		if err := r.checkUndeletion(f.Row, title.Availability, titleState.Decided.Held != 0); err != nil {
			return err
		}
	}
	title.ID = next
	notes, err := r.planRevision(&title, f, old, titleState.Deleted)
	if err != nil {
		return err
	}
	f.sightings.shareWith(&title.Plan, living)
	c.Titles, c.Relocate = append(c.Titles, title), append(c.Relocate, f.sightings.relocations(living, false)...)
	edit.Held = r.holdOf(titleState)
	if edit.Held != nil {
		notes = append(notes, api.StagedNote)
	}
	switch {
	case old != nil:
		c.action = cmp.Or(c.action, fmt.Sprintf("replace the media of %q", f.ID))
		r.add(c, &c.Replaced, edit, next)
	case titleState.Deleted:
		c.action = cmp.Or(c.action, fmt.Sprintf("undelete %q", f.ID))
		r.add(c, &c.Added, edit, next)
	default:
		r.add(c, &c.Added, edit, next)
	}
	noteValues()
	if f.plan.Source != nil {
		c.Taken = append(c.Taken, api.Taken{ID: string(f.ID), Revision: next.Revision(), Tracks: Describe(&title), Notes: notes})
	}
	return nil
}

// mustReencode is false for a revision that an earlier attempt at the request has made.
func (r *Import) mustReencode(revision *media.Title) bool {
	isOwn := r.Salt != "" && revision.Plan.Salt == r.Salt
	return r.Reencode && !isOwn
}

// sawSourceOf reports whether a revision has the master that the row was compared with, planned in the same way.
// It may be a later one, which a change of tracks has made meanwhile.
func (f *finding) sawSourceOf(revision *media.Title) bool {
	if f.seen == nil || revision == nil || revision.Plan.Source == nil {
		return false
	}
	return f.seen.SameContent(revision.Plan.Source) && bytes.Equal(f.seen.Recipe, revision.Plan.Source.Recipe)
}

// livingOf gives the revisions of a row's title, if the row has shown where some of their files are.
func (r *Import) livingOf(f *finding) ([]*media.Title, error) {
	if len(f.sightings.found)+len(f.leftBehind) == 0 {
		return nil, nil
	}
	files, err := r.Ledger.FilesOf(f.ID)
	return files.Revisions, err
}

// AddsLocation reports whether a relocation gives a file a location that it lacks.
func AddsLocation(move ledger.Relocation) bool {
	return slices.ContainsFunc(move.To.Locations(), func(at media.Source) bool { return !move.From.LiesAt(at.Location) })
}

// baseOf gives the revision that a row is judged against: the newest, or the live one if the row has that one's master.
func (r *Import) baseOf(f *finding, newest *media.Title) (*media.Title, error) {
	if newest == nil || f.same == nil || f.comparedTo == newest.ID {
		return newest, nil
	}
	files, err := r.Ledger.FilesOf(f.ID)
	if err != nil || files.Live == nil || files.Live.ID != f.comparedTo {
		return newest, err
	}
	files.Live.Name, files.Live.Popularity = newest.Name, newest.Popularity // only the newest has the title's
	return files.Live, nil
}

// holdOf gives the hold that keeps a title's next revision from viewers, or nil if they are to get it.
func (r *Import) holdOf(titleState *ledger.TitleState) *media.TitleID {
	switch {
	case titleState.Availability.Held != "": // decided again, so that no earlier promotion reaches this revision
		return &titleState.Availability.Held
	case !r.Stage:
		return nil
	case titleState.Current == nil:
		return new(media.OffAir)
	}
	return new(titleState.Current.Content())
}

// unseen reports whether something was decided after the import's place.
func (r *Import) unseen(decided member.LogIndex) bool { return decided > r.place }

// EditOf has the values that a row gives. An empty cell keeps the present one.
func EditOf(row *catalog.Row, withdrawn *bool) ledger.Edit {
	edit := ledger.Edit{ID: row.ID, From: row.From, Until: row.Until, Withdrawn: withdrawn}
	if row.HasName {
		edit.Name = &row.Name
	}
	if row.HasPopularity {
		edit.Popularity = &row.Popularity
	}
	return edit
}

// difference is media.Plan.Difference, from the title's plan to the row's as far as that is known.
// A title keeps its first plan, so without a new probe a newer encoder makes no difference, and
// neither does the cluster's stand-in profile.
func (f *finding) difference(old *media.Title) (string, error) {
	if old == nil || f.KeepsMedia {
		return "", nil
	}
	plan := old.Plan
	switch compared := f.comparedTo == old.ID; {
	case compared && f.relaid:
		return "its layout", nil
	case compared && f.reprofiled:
		return "its profile", nil
	case compared && f.reprepared:
		return "its start, end, loudness or cues", nil
	case compared && f.same == nil:
		plan.Source = &media.Source{}
	case f.plan != nil && f.plan.StandIn != nil && plan.StandIn != nil:
		plan.Frames = f.plan.Frames
	case f.plan != nil && f.plan.Source != nil && plan.Source != nil:
		return f.differenceOfTracks(old)
	case f.plan != nil:
		plan = *f.plan
	case plan.Source == nil:
		plan.Source = &media.Source{}
	case !compared:
		return "", errMeanwhile
	}
	return old.Plan.Difference(&plan), nil
}

// update brings a title up to date with a row that has the same media.
func (r *Import) update(c *change, f *finding, old, title *media.Title, edit ledger.Edit, moves []ledger.Relocation, newest media.TitleID) {
	c.Relocate = append(c.Relocate, moves...)
	edited := title.Name != old.Name || title.Popularity != old.Popularity || title.Availability != old.Availability
	for _, note := range f.notesIfSame {
		c.Notes = append(c.Notes, fmt.Sprintf("%s: %s", f.ID, note))
	}
	if f.unverified {
		c.Unverified++
	}
	isOutdated := func(rung media.Track) bool { return recipe.Outdated(old.Plan.BuildOf(&rung)) }
	if f.outdated || slices.ContainsFunc(old.Plan.Rungs(), isOutdated) {
		c.Outdated, c.OutdatedIDs = c.Outdated+1, append(c.OutdatedIDs, string(f.ID))
		for _, fault := range recipe.Faults(&old.Plan) {
			c.Notes = append(c.Notes, fmt.Sprintf("%s: an earlier release probably left it with %s. To mend it, import its row with --replace --reencode.", f.ID, fault))
		}
	}
	switch {
	case len(moves) > 0 || edited:
		r.add(c, &c.Updated, edit, newest)
	case r.Defaults:
		c.Unchanged++
	default:
		r.add(c, &c.Unchanged, edit, newest)
	}
}
