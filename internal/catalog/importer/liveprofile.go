package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// An import builds on a title's newest revision. While that is staged, a changed profile must reach the live one too.
// So one command adds two revisions: the live master with the new ladder, which goes on air, and then the staged
// tracks once more, which stay hidden. It deletes the staged revisions that it passes over, as a promotion does,
// since whatever comes before the live revision counts as aired.

// reprofileLive does so for each of the import's staged titles. One that fails is a bad row.
func (r *Import) reprofileLive(ctx context.Context) error {
	for _, id := range r.stagedTitles {
		if !r.DryRun {
			if err := r.NeedPlace(ctx, fmt.Sprintf("replace the media of %q", id)); err != nil {
				return err
			}
		}
		f := r.examineOne(ctx, &catalog.Row{ID: id}, r.reviseLive)
		if f.ownFault != nil {
			return f.ownFault
		}
		if f.err != nil {
			r.Bad = append(r.Bad, catalog.Problem{ID: id, Cause: "its live revision: " + f.err.Error()})
		}
	}
	return nil
}

func (r *Import) reviseLive(ctx context.Context, f *finding) error {
	if err := r.Current(ctx); err != nil {
		return err
	}
	place := r.Ledger.Applied() // the import's own is before its change of the staged revision
	state, stateErr := r.Ledger.TitleState(f.ID)
	live, isOnAir, err := r.Ledger.Live(f.ID)
	if err := errors.Join(stateErr, err); err != nil {
		return ownError{err}
	}
	if !isOnAir || state.Current == nil || state.Current.ID == live.ID || live.Plan.Source == nil {
		return errMeanwhile
	}
	plan, err := r.replan(ctx, f, live)
	if err != nil || !f.reprofiled {
		return err
	}
	cmd, err := r.putBeneath(plan, live, &state)
	if err == nil && !r.DryRun {
		cmd.Since, cmd.Requires, cmd.Once = place, ledger.Everything, []byte(live.Content())
		_, err = r.Commit(ctx, cmd)
	}
	if err == nil {
		r.reportRestaged(cmd.Edits[0].Media)
	}
	return err
}

// reportRestaged counts a title once, and gives it its last number.
func (r *Import) reportRestaged(newest media.TitleID) {
	if r.rowOf(newest.Base()) == nil {
		r.total.Replaced++
	}
	for i, taken := range r.total.Taken {
		if taken.ID == string(newest.Base()) {
			r.total.Taken[i].Revision = newest.Revision()
		}
	}
}

// replan reads a revision's master with the present definition of its profile, unless it has that already.
func (r *Import) replan(ctx context.Context, f *finding, live *media.Title) (plan media.Plan, _ error) {
	master := r.working(ctx, *live.Plan.Source, live)
	if len(master.Within) > 0 {
		ctx = source.Confine(ctx, new(source.Prefixes(master.Within)))
	}
	f.location = master.Location
	if err := r.compareMaster(ctx, f, live); err != nil {
		return plan, err
	}
	if f.same == nil {
		return plan, errLiveMasterChanged
	}
	options, err := r.options(f, live)
	if err != nil || !f.reprofiled {
		return plan, err
	}
	plan, _, err = r.Sources.ProbeWith(ctx, f.location, options)
	if err != nil {
		return plan, fromSources(err)
	}
	if !plan.Source.SameContent(f.same) {
		return plan, errLiveMasterChanged
	}
	f.plan = &plan
	if f.redoesFiles(live) {
		if err := r.probeAdded(ctx, f, live); err != nil {
			return plan, err
		}
	}
	plan, err = revise.Reprofile(live, plan, f.added)
	if err != nil {
		return plan, err
	}
	sightings{}.shareWith(&plan, []*media.Title{live})
	return plan, plan.CheckTracks()
}

var errLiveMasterChanged = errors.New("its master has been overwritten: put that back, or promote the staged revision")

// putBeneath gives the command that airs a plan, and keeps the newest revision's tracks staged.
func (r *Import) putBeneath(plan media.Plan, live *media.Title, state *ledger.TitleState) (cmd ledger.Command, _ error) {
	newest, number := state.Current, state.Next.Revision()
	afterNext := live.ID.At(number + 1)
	for r.Ledger.Deleted(afterNext) { // a merge may have brought the tombstone of a later revision
		afterNext = live.ID.At(afterNext.Revision() + 1)
	}
	if number == 0 || afterNext.Revision() == 0 {
		return cmd, fmt.Errorf("it has had all of its %d revisions: give it a new id", media.MaxRevision)
	}
	aired := media.Title{ID: state.Next, Name: newest.Name, Popularity: newest.Popularity, Plan: plan}
	staged := aired
	staged.ID, staged.Plan = afterNext, revise.Again(newest)
	err := errors.Join(revise.Name(&aired, r.Ledger, false), revise.Name(&staged, r.Ledger, false))
	cmd.Titles = []media.Title{aired, staged}
	cmd.Edits = []ledger.Edit{{ID: staged.ID.Base(), Media: staged.ID, Held: new(aired.Content())}}
	for passed := live.ID.Revision() + 1; passed < number && err == nil; passed++ {
		var revision *media.Title
		revision, _, err = r.Ledger.Title(live.ID.At(passed))
		if revision != nil && revision.Staged {
			cmd.Delete = append(cmd.Delete, ledger.Deletion{ID: revision.ID})
		}
	}
	return cmd, err
}
