package importer

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// finding is what was learned of a row's media.
type finding struct {
	*catalog.Row
	location string // of its source
	err      error  // the row is bad
	conflict error  // it is bad for what other titles or rows have
	ownFault error  // wick could not look at it, and refuses the import with this
	isNew    bool   // the cluster has never had its id
	unread   bool   // it has only had a glance

	sample media.FileID // of its file, if that was sampled
	plan   *media.Plan  // nil if there was no need to probe a source
	notes  []string
	// added has a new probe of each file that an operator added to the title, if those are to be planned again.
	added []media.Plan
	// deleted has the locations of the title's sidecars and dubs that an operator has deleted.
	deleted []string
	// leftBehind has a probe of each of those that a new master lacks, and that can still be read.
	leftBehind []media.Plan
	// stale has the locations of those that an earlier master left behind, and that have changed or gone since.
	stale []string
	// answers say which new tracks to take, and notesIfSame what stays out of a title that gets no new revision.
	answers     revise.Answers
	notesIfSame []string

	// If the title had a source, these say whether the row's has the same content, and where it is.
	comparedTo   media.TitleID
	seen         *media.Source // the title's record at the time
	same         *media.Source
	sameSidecars bool      // so have the files of subtitles beside it
	outdated     bool      // a new revision of it would have a newer encoder
	unverified   bool      // it was only not found to differ
	relaid       bool      // the row gives the same source another layout
	reprofiled   bool      // or another profile
	reprepared   bool      // or another start, end, loudness or cues
	sightings    sightings // of the title's files
	// meansLive says that the row is about the live revision, though another is staged.
	meansLive bool

	passed *passedOver // set if the row is passed over
}

// examine looks at rows all together.
func (r *Import) examine(ctx context.Context, rows []catalog.Row) ([]finding, error) {
	findings := make([]finding, len(rows))
	var looking errgroup.Group
	looking.SetLimit(r.Sources.Width())
	for i := 0; i < len(rows) && ctx.Err() == nil; i++ {
		if rows[i].Source == "" {
			findings[i].Row = &rows[i]
			continue
		}
		looking.Go(func() error {
			findings[i] = r.examineOne(ctx, &rows[i], r.look)
			return findings[i].ownFault
		})
	}
	err := looking.Wait()
	if ctx.Err() != nil {
		return nil, interrupted(ctx)
	}
	return findings, err
}

func (r *Import) examineOne(ctx context.Context, row *catalog.Row, look func(context.Context, *finding) error) finding {
	f := finding{Row: row}
	f.err = contain.Run(func() error { return look(source.Confine(ctx, r.Confined), &f) })
	if own, is := errors.AsType[ownError](f.err); is {
		f.err, f.ownFault = nil, own.refuse(f.ID)
	}
	return f
}

// interrupted gives the refusal that ended a context, if one did.
func interrupted(ctx context.Context) error {
	if refused, ok := errors.AsType[*api.Error](context.Cause(ctx)); ok {
		return refused
	}
	return refusal(Unavailable, errors.New("the import was interrupted: repeat it, and it goes on from where it was"))
}

// locate gives the absolute path or the URL of a row's source, if the import may read that.
func (r *Import) locate(row *catalog.Row) (string, error) {
	location := row.Source
	if !source.IsURL(location) && !filepath.IsAbs(location) {
		if !filepath.IsAbs(r.Base) {
			return "", fmt.Errorf("source %q is relative, and the request names no base folder", location)
		}
		location = filepath.Join(r.Base, location)
	}
	if r.Confined != nil {
		return location, r.Confined.Allow(location)
	}
	return location, nil
}

// glance only sees that a source is there, if it may become a new revision. At any other row it looks in full.
func (r *Import) glance(ctx context.Context, f *finding) error {
	location, err := r.locate(f.Row)
	if err != nil {
		return err
	}
	titleStates, err := r.Ledger.TitleStates([]media.TitleID{f.ID})
	if err != nil {
		return ownError{err}
	}
	sample, isSampled := r.survey.samples[location]
	if !r.mayRevise(&titleStates[0]) || sample.err != nil {
		return r.look(ctx, f)
	}
	if _, err := r.profileFor(f.Row, optionsOf(titleStates[0].Current).Profile); err != nil {
		return err
	}
	if !isSampled {
		_, err = r.identify(ctx, location)
	}
	f.unread = err == nil
	return err
}

// mayRevise reports whether the import may give an id a new revision, or its first.
func (r *Import) mayRevise(titleState *ledger.TitleState) bool {
	if titleState.Current != nil {
		return r.Replace
	}
	return !titleState.Deleted || r.Undelete
}

// look probes a source only if it may become a new revision.
func (r *Import) look(ctx context.Context, f *finding) (err error) {
	f.location, err = r.locate(f.Row)
	if err != nil {
		return err
	}
	sample := r.survey.samples[f.location]
	f.sample = sample.FileID
	if sample.err != nil {
		return sample.err
	}
	r.Board.begin(f.ID, f.location)
	if err := r.lookAtFile(ctx, f); err != nil || f.passed == nil {
		return err
	}
	f.passed.otherAccount = r.confirmAccount(ctx, f)
	return r.compareWithOwner(ctx, f)
}

func (r *Import) lookAtFile(ctx context.Context, f *finding) error {
	state, stateErr := r.Ledger.TitleState(f.ID)
	files, err := r.Ledger.FilesOf(f.ID)
	if err := errors.Join(stateErr, err); err != nil {
		return ownError{err}
	}
	f.isNew = state.Current == nil && state.Next == f.ID && !state.Deleted
	old := state.Current
	if old != nil && old.Plan.Source != nil {
		if r.onlyProfile {
			master := r.working(ctx, *old.Plan.Source, old)
			f.location = master.Location
			if len(master.Within) > 0 { // nobody has named the file anew, so it gains no rights
				ctx = source.Confine(ctx, new(source.Prefixes(master.Within)))
			}
		}
		old, err = r.recognize(ctx, f, old, files)
		if err != nil {
			return err
		}
	}
	if f.mayBeAnothers() {
		if err := r.passOverKnown(ctx, f); err != nil || f.passed != nil {
			return err
		}
	}
	if r.onlyProfile && f.same == nil {
		return errNotTheSameSource
	}
	options, err := r.options(f, old)
	if err != nil {
		return err
	}
	if !r.mayRevise(&state) {
		if f.same == nil {
			return r.lookForOwner(ctx, f, options)
		}
		if err := r.follow(ctx, f, old, files.Revisions); err != nil {
			return err
		}
		return r.checkFilesBeside(ctx, f, old)
	}
	if err := r.probe(ctx, f, options); err != nil || f.passed != nil {
		return err
	}
	if err := r.follow(ctx, f, old, files.Revisions); err != nil {
		return err
	}
	f.stale = r.findStale(ctx, f, old)
	f.deleted = r.findDeleted(ctx, f, old)
	f.answers = r.answersFor(f.Row)
	probesAgain := r.Reencode || f.redoesFiles(old)
	if old != nil && probesAgain {
		if err := r.probeAdded(ctx, f, old); err != nil {
			return err
		}
	}
	mayLoseFiles := f.same == nil || len(f.stale) > 0
	if old != nil && mayLoseFiles {
		r.probeLeftBehind(ctx, f, old)
	}
	if probesAgain || f.same == nil || f.relaid || f.reprofiled || f.reprepared {
		return nil
	}
	return r.compareSidecars(ctx, f, old)
}

// redoesFiles reports whether the title's further files must be planned again too.
func (f *finding) redoesFiles(old *media.Title) bool {
	return old != nil && !revise.KeepsFiles(&old.Plan, f.plan, f.evidence(old, false).SameMaster)
}

// probe plans a row's source, unless that turns out to be another title's.
func (r *Import) probe(ctx context.Context, f *finding, options recipe.Options) error {
	plan, notes, err := r.Sources.ProbeWith(ctx, f.location, options)
	if err != nil {
		return fromSources(err)
	}
	r.Board.readWhole(f.ID, source.SizeOf(plan.Source))
	f.plan, f.notes = &plan, notes
	if err := plan.CheckTracks(); err != nil || !f.mayBeAnothers() {
		return err
	}
	if err := r.passOver(ctx, f, plan.Source); err != nil || f.passed != nil {
		return err
	}
	if owner, liesInItsPlace := r.survey.placeOf[f.ID]; liesInItsPlace {
		f.passed = &passedOver{owner: owner, isChanged: !owner.Had(plan.Source.FileID().SameContent)}
		return nil
	}
	return r.passOverForgotten(f, plan.Source)
}

// lookForOwner is for a row whose id can't take its file. That refuses the row, unless it is listed and the file is
// another title's. It is read only if its samples say that it may be.
func (r *Import) lookForOwner(ctx context.Context, f *finding, options recipe.Options) (err error) {
	if !f.Listed {
		return nil
	}
	f.sample, err = r.identify(ctx, f.location)
	if err != nil {
		return err
	}
	if titles, err := r.ownersOf(f, f.sample); len(titles) == 0 {
		return err
	}
	err = r.probe(ctx, f, options)
	if f.passed == nil {
		f.plan = nil
	}
	return err
}

// options says how to read a row's source. An empty cell keeps the title's profile. It keeps its layout too,
// unless the source is another.
func (r *Import) options(f *finding, old *media.Title) (options recipe.Options, err error) {
	was := optionsOf(old)
	options.Layout = f.Layout
	options.Profile, err = r.profileFor(f.Row, was.Profile)
	if err != nil {
		return options, err
	}
	options.Preparation, err = prepare(was.Preparation, f.Preparation)
	f.reprepared = options.Preparation != was.Preparation
	if f.same == nil {
		return options, err
	}
	f.reprofiled = options.Profile != was.Profile
	f.relaid = f.Layout != "" && !layout.Same(f.Layout, was.Layout)
	if !f.relaid {
		options.Layout = was.Layout
	}
	if !r.Reencode {
		options.PartFrames = old.Plan.PartFrames
	}
	return options, err
}

// prepare puts the values that a row gives in the place of a title's.
func prepare(p recipe.Preparation, given catalog.Preparation) (recipe.Preparation, error) {
	if given.Start != nil {
		p.Start = *given.Start
	}
	if given.End != nil {
		p.End = *given.End
	}
	if given.Loudness != nil {
		p.Loudness = *given.Loudness
	}
	if given.Cues != nil {
		p.Cues = *given.Cues
	}
	if p.End > 0 && p.End <= p.Start {
		return p, fmt.Errorf("its end at %s is not after its start at %s", p.End, p.Start)
	}
	return p, nil
}

// compareSidecars finds out whether a source that is the same as ever has the same files of subtitles too.
func (r *Import) compareSidecars(ctx context.Context, f *finding, old *media.Title) error {
	if !f.same.SameContent(f.plan.Source) { // it was changed just now
		f.same = nil
		return nil
	}
	wanted := revise.Wanted(old, *f.plan)
	err := r.Sources.CheckSidecars(ctx, &media.Title{ID: old.ID, Plan: old.Plan.Relocated(f.same)}, &wanted)
	if errors.Is(err, encode.ErrSource) {
		return nil
	}
	f.sameSidecars, f.outdated = true, f.plan.Build != old.Plan.Build
	return fromSources(err)
}
