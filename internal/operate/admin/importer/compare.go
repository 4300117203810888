package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
	"github.com/wick-cluster/wick/internal/sleep"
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
	status int           // with which to refuse them
	took   time.Duration // to commit
	// unmoved are the revisions whose sources' records were no longer those that the import saw.
	unmoved []media.TitleID
}

func (c *change) noteUnmoved(result *ledger.Result) {
	for i, verdict := range result.Relocated {
		if verdict == ledger.Moved {
			c.unmoved = append(c.unmoved, c.Relocate[i].ID)
		}
	}
}

// count adds a row to one of the counts, and in a dry run says which.
func (r *Import) count(c *change, counter *int, id media.TitleID, outcome string) {
	if *counter++; r.DryRun {
		c.Changes = append(c.Changes, api.Change{ID: string(id), Outcome: outcome})
	}
}

// decided counts the good rows. One that changes nothing is a decision too, which no earlier import undoes.
func (c *change) decided() int { return c.Added + c.Updated + c.Replaced + c.Unchanged }

// compare reads the ledger in order of id, and rests for as long as it works, so that viewers keep their share of the node.
func (r *Import) compare(ctx context.Context, findings []finding) (*change, error) {
	slices.SortFunc(findings, func(a, b finding) int { return cmp.Compare(a.ID, b.ID) })
	c := &change{status: http.StatusConflict}
	var rest time.Duration
	for some := range slices.Chunk(findings, batch) {
		if rest > 0 && !sleep.For(ctx, rest) {
			return nil, interrupted(ctx)
		}
		began, ids := time.Now(), make([]media.TitleID, len(some))
		for i := range some {
			ids[i] = some[i].ID
		}
		standings, err := r.Ledger.Standings(ids)
		if err != nil {
			return nil, err
		}
		for i := range some {
			if r.shares && standings[i].Asked.Has(r.decided) {
				return nil, api.ErrOvertaken
			}
			r.judge(c, some[i], &standings[i])
		}
		if c.decided() > batch { // it is only being checked, and goes in in steps
			c.Command, c.Taken, c.Changes, c.OutdatedIDs = ledger.Command{}, nil, nil, nil
		}
		rest = time.Since(began)
	}
	return c, nil
}

func (r *Import) judge(c *change, f finding, standing *ledger.Standing) {
	if f.Source == "" {
		f.plan = new(media.StandInPlan(f.Duration, r.Profile))
	}
	cause := f.err
	if cause == nil {
		cause = r.decide(c, &f, standing)
	}
	switch {
	case cause == nil:
		return
	case errors.Is(cause, source.ErrOutside), errors.Is(cause, errNoStandIns):
		c.status = http.StatusForbidden
	case f.err != nil && c.status == http.StatusConflict:
		c.status = http.StatusBadRequest
	}
	c.bad = append(c.bad, catalog.Problem{Line: f.Line, ID: f.ID, Cause: cause.Error()})
}

// decide adds a row's part to a change, or says why it can't.
func (r *Import) decide(c *change, f *finding, standing *ledger.Standing) error {
	old, next := standing.Current, standing.Next
	var was media.Title
	if old != nil {
		was = *old
	}
	if f.Source == "" && (was.Plan.Source != nil || standing.HadSource && r.Undelete) {
		return errLacksSource
	}
	overtaken := standing.Decided.Media > r.decided
	title, edit := was, EditOf(f.Row, r.Withdrawn)
	r.keep(&edit, standing)
	standing.Asked.Decide(&edit, r.decided)
	edit.Apply(&title)
	if title.Crosses(was.Availability) {
		return media.ErrCrossed
	}
	difference, err := f.difference(old)
	switch {
	case old != nil && err == nil && difference == "" && !r.Reencode:
		r.update(c, f, old, &title, edit, overtaken)
		return nil
	case overtaken:
		return ledger.ErrOvertaken
	case err != nil:
		return err
	case f.Source == "" && r.Confined != nil:
		return errNoStandIns
	case old != nil && !r.Replace:
		return fmt.Errorf("the import would change %s, and a title's media can't change: make it a new revision with --replace, or give it a new id", difference)
	case old == nil && next != f.ID && !r.Undelete:
		return errDeleted
	case f.plan == nil:
		return errMeanwhile
	}
	if next = standing.IDFor(f.plan); next.Revision() == 0 {
		return fmt.Errorf("it has had all of its %d revisions: give it a new id", media.MaxRevision)
	}
	title.ID, title.Plan = next, *f.plan
	c.Titles = append(c.Titles, title)
	if old == nil {
		r.count(c, &c.Added, f.ID, api.Added)
	} else {
		r.count(c, &c.Replaced, f.ID, api.Replaced)
	}
	r.note(c, edit, next)
	if f.plan.Source != nil {
		c.Taken = append(c.Taken, api.Taken{ID: string(f.ID), Revision: next.Revision(), Tracks: Describe(f.plan), Notes: f.notes})
	}
	return nil
}

// keep takes out of an edit what the request may not change.
func (r *Import) keep(edit *ledger.Edit, standing *ledger.Standing) {
	if r.KeepValues && standing.Current != nil {
		*edit = ledger.Edit{
			ID:    edit.ID,
			From:  ifUndecided(edit.From, standing.Availability.From, standing.Decided.From),
			Until: ifUndecided(edit.Until, standing.Availability.Until, standing.Decided.Until),
		}
	}
	if !r.KeepRestrictions {
		return
	}
	given, was := *edit, standing.Availability
	if edit.From != nil && was.From != 0 && (*edit.From == 0 || *edit.From < was.From) {
		edit.From = nil
	}
	if edit.Until != nil && was.Until != 0 && (*edit.Until == 0 || *edit.Until > was.Until) {
		edit.Until = nil
	}
	if *edit != given && !r.keptDate {
		r.keptDate = true
		r.remark(fmt.Sprintf(`Titles with stricter dates than the catalogue's, such as %s, keep them. "wick catalog import" would lift them.`, edit.ID))
	}
}

// ifUndecided gives a row's date only if the title never had one, as when it comes from an older backup.
func ifUndecided(given *media.Date, was media.Date, decided member.LogIndex) *media.Date {
	if was != 0 || decided != 0 {
		return nil
	}
	return given
}

// note adds what a row decides: the values that it gives, and that a revision has its media.
func (r *Import) note(c *change, edit ledger.Edit, revision media.TitleID) {
	edit.Media = revision
	c.Edits = append(c.Edits, edit)
}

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
	if old == nil {
		return "", nil
	}
	plan := old.Plan
	switch compared := f.comparedTo == old.ID; {
	case compared && f.same == nil:
		plan.Source = &media.Source{}
	case f.plan != nil && f.plan.StandIn != nil && plan.StandIn != nil:
		plan.Frames = f.plan.Frames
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
func (r *Import) update(c *change, f *finding, old, title *media.Title, edit ledger.Edit, overtaken bool) {
	moved := !overtaken && f.comparedTo == old.ID && (!reflect.DeepEqual(f.same, f.seen) || f.same.Location != old.Plan.Source.Location)
	if moved {
		c.Relocate = append(c.Relocate, ledger.Relocation{ID: old.ID, From: f.seen, To: *f.same})
	}
	edited := title.Name != old.Name || title.Popularity != old.Popularity || title.Availability != old.Availability
	r.note(c, edit, old.ID)
	if f.unverified {
		c.Unverified++
	}
	if f.outdated || recipe.Outdated(old.Plan.Build) {
		c.Outdated, c.OutdatedIDs = c.Outdated+1, append(c.OutdatedIDs, string(f.ID))
	}
	if moved || edited {
		r.count(c, &c.Updated, f.ID, api.Updated)
	} else {
		c.Unchanged++
	}
}

var (
	kindNames = [...]string{media.Video: "video", media.Sound: "sound", media.Subtitles: "subtitles"}
	roleNames = map[media.Role]string{media.Commentary: "commentary", media.Description: "description", media.Captions: "captions", media.Dub: "dub"}
)

// Describe lists a plan's tracks.
func Describe(plan *media.Plan) (tracks []api.Track) {
	for _, t := range plan.Tracks() {
		tracks = append(tracks, api.Track{
			Rendition: t.Rendition.String(), Kind: kindNames[t.Rendition.Kind()],
			Language: t.Language, Name: t.Name, Role: roleNames[t.Role], Default: t.Default, Forced: t.Forced,
		})
	}
	return tracks
}
