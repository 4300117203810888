// Package importer turns a catalogue's rows into changes of the ledger.
//
// An import first examines the rows' sources, which can take hours (examine.go). It then compares what it
// found with the ledger (compare.go), and commits the difference.
//
// An operator may change a title meanwhile, and the import must not undo that. So an import has a place:
// the position in the log at which its client last read, or else at which it began. It overwrites no value
// that was decided after that position.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/catalog/protect"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	// batch is how many rows are compared at a time.
	batch = 2000
	// maxListed bounds each list of a result.
	maxListed = 10_000
	// maxAttempts is how often a change is worked out while other imports keep getting in before it.
	maxAttempts = 10
)

// Sources looks at media files. It keeps to the prefixes that a context has, as package source does.
type Sources interface {
	ProbeWith(ctx context.Context, location string, options recipe.Options) (plan media.Plan, notes []string, err error)
	// Recognize gives what to record of a source that may have the old one's content, or source.ErrChanged.
	Recognize(ctx context.Context, old *media.Source, location string, thorough bool) (source.Recognition, error)
	// CheckSidecars fails with encode.ErrSource if a title's files of subtitles are not near its source,
	// or are not just those of a new probe, if one is given.
	CheckSidecars(ctx context.Context, title *media.Title, probed *media.Plan) error
	// Glance makes a few small reads of a file. It fails if that can't be read, or with source.ErrChanged if a
	// record is given and the file is plainly another.
	Glance(ctx context.Context, location string, like *media.Source) error
	// Identify is like Glance, and gives all of the file's id but its digest.
	Identify(ctx context.Context, location string) (media.FileID, error)
	// Reader is the node that reads a location, and Width how many files each node reads at once.
	Reader(location string) member.ID
	Width() int
	// Activity says how far files have been read, by location, and which unknown titles viewers have asked for.
	Activity(context.Context) (map[string]source.Progress, []media.TitleID)
}

// Importer imports through one node.
type Importer struct {
	Ledger  *ledger.Ledger
	Profile media.StandIn
	Sources Sources
	Owners  *owners.Index
	// ProbeTracks plans the tracks of a file of subtitles or audio, for a film.
	ProbeTracks func(ctx context.Context, film *media.Plan, location string) (media.Plan, []string, error)
	// KeysFor gets titles' keys. For a dry run it asks no key server.
	KeysFor func(ctx context.Context, request *protect.Request, ids []media.TitleID, dryRun bool) (Keys, error)
	// HasKeys reports whether a title's present keys are what a request asks for. It asks no key server.
	HasKeys func(request *protect.Request, id media.TitleID, present media.Protection) bool
	// Current returns once the ledger holds all that was committed before the call.
	Current func(context.Context) error
	// Commit fails with the reason Conflict or Overtaken if the ledger refuses. It, Current and a request's WasMade
	// fail with Unavailable during an election.
	Commit func(context.Context, ledger.Command) (*ledger.Result, error)
	// NeedPlace fails if the request names no place. It is told what the request would do.
	NeedPlace func(ctx context.Context, action string) error

	mu   sync.Mutex
	held int // rows, by all imports under way
	// isFrugal says that paceCollector has replaced usualGCPercent.
	isFrugal       bool
	usualGCPercent int
}

// Request is what to import, and how.
type Request struct {
	catalog.Catalogue
	Base     string // the folder in which relative sources lie
	Replace  bool   // other media under a known id becomes a new revision
	Undelete bool   // so does any media under a deleted id
	SkipBad  bool   // bad rows are left out, and the rest go in
	Reencode bool   // with Replace, the same media becomes a new revision too
	DryRun   bool   // nothing goes in
	Stage    bool   // like Replace, but viewers get no new revision until it is promoted
	// Answers are about the new tracks of titles that have removals or labels.
	Answers revise.Answers
	// Confirm answers the question whose code it is: none of a listing's new files is a restricted film. See missing.go.
	Confirm string
	// Salt, if set, is that of each revision which a re-encode makes. All attempts at one request have the same, so a
	// repeat knows the revisions of the first.
	Salt string
	// WasMade, if set, reports whether an earlier attempt at the request has made the change with a subject. See repeat.go.
	WasMade func(ctx context.Context, subject []byte) (bool, error)
	// Defaults says that the import is no decision, as when a machine starts. See defaults.go.
	Defaults bool
	// Withdrawn, if set, withdraws or releases the titles in the same step.
	Withdrawn *bool
	// Protect, if set, encrypts the titles in the same step.
	Protect *protect.Request
	// Confined, if set, is where all sources must lie. Such a request makes no stand-in.
	Confined *source.Prefixes
}

// Import is one import, from the moment at which it is decided.
type Import struct {
	*Importer
	Request
	place       member.LogIndex
	holds       int  // rows
	onlyProfile bool // it may change nothing else of a title's media
	// stagedTitles have a live revision that such an import changes too.
	stagedTitles []media.TitleID
	// mayLackPlace says that it has no place, and needs one if a known title's file turns out to hold other media.
	mayLackPlace bool
	total        api.ImportResult
	keys         Keys
	survey       survey
	missing      missing
	byID         map[media.TitleID]*catalog.Row // see rowOf

	slowStores sync.Map // see isGone

	Board     *Board
	reporting sync.Mutex
	progress  func(api.ImportProgress)
}

// Begin gives an import that yields to every decision after a place. The caller fills in the Request, and must call End.
func (im *Importer) Begin(place member.LogIndex) *Import {
	return &Import{Importer: im, place: place, Board: &Board{}}
}

// Place is the position in the log after which the import yields to every decision.
func (r *Import) Place() member.LogIndex { return r.place }

// Resume gives the import the place of an earlier attempt at it. Call it before Run.
func (r *Import) Resume(place member.LogIndex) { r.place = place }

// Run imports the rows. A bad row refuses the import, unless the request skips bad ones: see flow.go. It calls
// progress, one call at a time, as sources are looked at.
func (r *Import) Run(ctx context.Context, progress func(api.ImportProgress)) (api.ImportResult, error) {
	ctx = source.ImportBegan(ctx, time.Now())
	r.Replace = r.Replace || r.Stage
	if r.Reencode && !r.Replace {
		return api.ImportResult{}, refusal(Invalid, errors.New("--reencode makes new revisions, so it needs --replace too"))
	}
	r.progress = progress
	if err := catalog.Refuse(r.Bad); err != nil && !r.SkipBad {
		return api.ImportResult{}, refusal(Invalid, err)
	}
	if err := r.noteKeptMedia(ctx); err != nil {
		return api.ImportResult{}, err
	}
	if err := r.getKeys(ctx); err != nil {
		return api.ImportResult{}, err
	}
	if err := r.checkPlaceEarly(ctx); err != nil {
		return api.ImportResult{}, err
	}
	run := r.runStandIns
	if r.hasSources() {
		run = r.runSources
	}
	err := run(ctx)
	if err == nil {
		err = r.reprofileLive(ctx)
	}
	slices.SortStableFunc(r.total.Taken, func(a, b api.Taken) int { return cmp.Compare(a.ID, b.ID) })
	if question := r.missing.question; question != "" && r.SkipBad {
		r.Notes = slices.Insert(r.Notes, 0, question)
	} else if question != "" && err == nil {
		err = refusal(Conflict, errors.New(question))
	}
	if err != nil {
		return r.total, err
	}
	r.total.Skipped, r.total.Notes = len(r.Bad), r.Notes[:min(len(r.Notes), maxListed)]
	for _, p := range byLine(r.Bad)[:min(len(r.Bad), maxListed)] {
		r.total.LeftOut = append(r.total.LeftOut, api.BadRow{Line: p.Line, ID: string(p.ID), Cause: p.Cause})
	}
	return r.total, nil
}

func (r *Import) hasSources() bool {
	return slices.ContainsFunc(r.Rows, func(row catalog.Row) bool { return row.Source != "" })
}

// runStandIns imports rows that have nothing to read, as one change.
func (r *Import) runStandIns(ctx context.Context) error {
	findings, err := r.examine(ctx, r.Rows)
	if err != nil {
		return err
	}
	return r.take(ctx, findings)
}

func byLine(problems []catalog.Problem) []catalog.Problem {
	slices.SortStableFunc(problems, func(a, b catalog.Problem) int { return cmp.Compare(a.Line, b.Line) })
	return problems
}

// take commits findings as one change, and adds them to the total. A title that the ledger skipped,
// since it changed just then, is looked at again.
func (r *Import) take(ctx context.Context, findings []finding) error {
	for attempt := 1; ; attempt++ {
		settled, err := r.settle(ctx, findings)
		if err != nil {
			return err
		}
		c, err := r.commit(ctx, settled)
		if err != nil {
			return err
		}
		returns, err := r.notesOfReturn(findings)
		if err != nil {
			return err
		}
		c.notes = append(c.notes, returns...)
		if err := r.commitFound(ctx, c); err != nil {
			return err
		}
		r.addToTotal(c)
		if len(c.skipped) == 0 {
			return nil
		}
		var rows []catalog.Row
		for _, f := range findings {
			if c.skipped[f.ID] {
				rows = append(rows, *f.Row)
			}
		}
		if attempt == maxAttempts {
			return refusal(Conflict, fmt.Errorf("title %s: %w", rows[0].ID, errMeanwhile))
		}
		if err := r.Current(ctx); err != nil {
			return err
		}
		findings, err = r.examine(ctx, rows)
		if err != nil {
			return err
		}
	}
}

func (r *Import) addToTotal(c *change) {
	t := &r.total
	t.Added, t.Updated, t.Unchanged, t.Replaced = t.Added+c.Added, t.Updated+c.Updated, t.Unchanged+c.Unchanged, t.Replaced+c.Replaced
	t.Unverified, t.Outdated, t.Differing = t.Unverified+c.Unverified, t.Outdated+c.Outdated, t.Differing+c.Differing
	t.Changes, t.Taken, t.OutdatedIDs = listOn(t.Changes, c.Changes), listOn(t.Taken, c.Taken), listOn(t.OutdatedIDs, c.OutdatedIDs)
	t.Overtaken, t.DifferingIDs = listOn(t.Overtaken, c.Overtaken), listOn(t.DifferingIDs, c.DifferingIDs)
	r.Bad, r.Notes = append(r.Bad, c.bad...), listOn(r.Notes, c.Notes)
}

func listOn[T any](list, more []T) []T {
	return append(list, more[:min(len(more), max(0, maxListed-len(list)))]...)
}

// commit makes the change that the findings call for, whole or not at all. If another decision
// gets in between and the ledger refuses it, it is worked out again.
func (r *Import) commit(ctx context.Context, findings []finding) (*change, error) {
	for attempt := 1; ; attempt++ {
		if err := r.Current(ctx); err != nil {
			return nil, err
		}
		seen := r.Ledger.CatalogVersion()
		c, err := r.compare(ctx, findings)
		if err != nil {
			return nil, err
		}
		if err := r.check(ctx, c); err != nil {
			return nil, err
		}
		changesNothing := c.Repeatable()
		if r.DryRun || changesNothing {
			return c, nil
		}
		result, err := r.Commit(ctx, r.commandOf(c, findings))
		if err == nil {
			c.settle(result)
			return c, nil
		}
		refused := reasonOf(err) == Conflict || reasonOf(err) == Overtaken
		if !refused || attempt == maxAttempts || r.Current(ctx) != nil || r.Ledger.CatalogVersion() == seen {
			return nil, err
		}
	}
}

func (r *Import) commandOf(c *change, findings []finding) ledger.Command {
	if c.repeats != nil {
		return ledger.Command{Once: c.repeats}
	}
	cmd := c.Command
	cmd.Since, cmd.Defaults, cmd.Once = r.place, r.Defaults, r.onceOf(c, findings)
	cmd.Requires = ledger.EveryRevision // one that loses is a bad row, which may refuse the others
	cmd.Growth = c.growth()
	return cmd
}

// check refuses a change that must not go in.
func (r *Import) check(ctx context.Context, c *change) error {
	if len(c.bad) > 0 && !r.SkipBad {
		return c.refuseBad()
	}
	if c.action != "" && !r.DryRun {
		if err := r.NeedPlace(ctx, c.action); err != nil {
			return err
		}
	}
	return r.checkSize(c)
}
