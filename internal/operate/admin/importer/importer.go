// Package importer turns a catalogue's rows into changes of the ledger.
//
// An import is decided when it begins. It then looks at the rows' sources, which can take hours, and
// only then compares what it found with the ledger. Whatever was decided meanwhile stands.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// batch is the most titles that one entry of the log decides. Viewers' records wait behind it on every node.
	// What has gone in stays if an import is cut short.
	batch = 2000
	// maxListed bounds each list of a result.
	maxListed = 10_000
	// maxAttempts is how often a change is worked out while other imports keep getting in before it.
	maxAttempts = 10
)

// Sources looks at media files. It keeps to the prefixes that a context has, as package source does.
type Sources interface {
	Probe(ctx context.Context, location string) (plan media.Plan, notes []string, err error)
	// Recognize gives what to record of a source that may have the old one's content, or source.ErrChanged.
	Recognize(ctx context.Context, old *media.Source, location string, thorough bool) (source.Recognition, error)
	// CheckSidecars fails with encode.ErrSource if a title's files of subtitles are not near its source,
	// or are not just those of a new probe, if one is given.
	CheckSidecars(ctx context.Context, title *media.Title, probed *media.Plan) error
	// Width is how many calls it can work on at once.
	Width() int
}

// Importer imports through one node.
type Importer struct {
	Ledger  *ledger.Ledger
	Profile media.StandIn
	Sources Sources
	// Current returns once the ledger holds all that was committed before the call.
	Current func(context.Context) error
	// Commit fails with a status of 409 if the ledger refuses, and of 413 if the command is too large.
	Commit func(context.Context, ledger.Command) (*ledger.Result, error)

	mu   sync.Mutex
	held int // rows, by all imports under way
}

// Request is what to import, and how.
type Request struct {
	catalog.Catalogue
	Base             string // the folder in which relative sources lie
	Replace          bool   // other media under a known id becomes a new revision
	Undelete         bool   // so does any media under a deleted id
	SkipBad          bool   // bad rows are left out, and the rest go in
	Reencode         bool   // with Replace, the same media becomes a new revision too
	DryRun           bool   // nothing goes in
	KeepRestrictions bool   // no date lets a title play sooner or longer than before
	KeepValues       bool   // a known title's name, popularity and dates stay, unless it never had such a date
	// Withdrawn, if set, withdraws or releases the titles in the same step.
	Withdrawn *bool
	// Confined, if set, is where all sources must lie. Such a request makes no stand-in.
	Confined *source.Prefixes
}

// Import is one import, from the moment at which it is decided.
type Import struct {
	*Importer
	Request
	decided  member.LogIndex
	shares   bool // another decision may have the same place
	holds    int  // rows
	total    api.ImportResult
	keptDate bool // a note says so

	counting        sync.Mutex
	probed, sources int
	progress        func(probed, sources int)
}

// Begin gives an import a place of its own in the log, after every decision so far and before any
// that follows. The caller fills in the Request, and must call End.
func (im *Importer) Begin(ctx context.Context) (*Import, error) {
	if _, err := im.Commit(ctx, ledger.Command{}); err != nil {
		return nil, err
	}
	if err := im.Current(ctx); err != nil {
		return nil, err
	}
	return &Import{Importer: im, decided: im.Ledger.Applied()}, nil
}

// PlaceAt gives the import an earlier place, which its client took for it.
func (r *Import) PlaceAt(place member.LogIndex) { r.decided = place }

// HeldUpSince places the import just after the index at which it was asked for, since its client may have given up
// and decided otherwise. It fails at a title with a decision in that very place, which could be earlier or later.
func (r *Import) HeldUpSince(asked member.LogIndex) { r.decided, r.shares = asked+1, true }

// Run imports the rows. One bad row refuses them all, unless the request skips bad ones. It calls
// progress, one call at a time, as sources are looked at.
func (r *Import) Run(ctx context.Context, progress func(probed, sources int)) (api.ImportResult, error) {
	if r.Reencode && !r.Replace {
		return api.ImportResult{}, refusal(http.StatusBadRequest, errors.New("--reencode makes new revisions, so it needs --replace too"))
	}
	size := batch
	if r.progress = progress; !r.SkipBad {
		if err := catalog.Refuse(r.Bad); err != nil {
			return api.ImportResult{}, refusal(http.StatusBadRequest, err)
		}
		size = max(1, len(r.Rows))
	}
	for _, row := range r.Rows {
		if row.Source != "" {
			r.sources++
		}
	}
	if r.sources == 0 { // sources are probed in the order given
		slices.SortFunc(r.Rows, func(a, b catalog.Row) int { return cmp.Compare(a.ID, b.ID) })
	}
	for rows := range slices.Chunk(r.Rows, size) {
		findings, err := r.examine(ctx, rows)
		if err == nil {
			err = r.take(ctx, findings)
		}
		if err != nil {
			return r.total, err
		}
	}
	r.total.Skipped, r.total.Notes = len(r.Bad), r.Notes[:min(len(r.Notes), maxListed)]
	for _, p := range byLine(r.Bad)[:min(len(r.Bad), maxListed)] {
		r.total.LeftOut = append(r.total.LeftOut, api.BadRow{Line: p.Line, ID: string(p.ID), Cause: p.Cause})
	}
	return r.total, nil
}

func byLine(problems []catalog.Problem) []catalog.Problem {
	slices.SortStableFunc(problems, func(a, b catalog.Problem) int { return cmp.Compare(a.Line, b.Line) })
	return problems
}

// take commits findings, and adds them to the total. Rows that are all good, and yet too many for
// one entry of the log, go in in steps: to refuse them would throw hours of probing away.
func (r *Import) take(ctx context.Context, findings []finding) error {
	c, err := r.commit(ctx, findings)
	if api.HasStatus(err, http.StatusRequestEntityTooLarge) && len(findings) > 1 {
		for some := range slices.Chunk(findings, min(batch, (len(findings)+1)/2)) {
			if err := r.take(ctx, some); err != nil {
				return err
			}
		}
		return nil
	} else if err != nil {
		return err
	}
	t := &r.total
	t.Added, t.Updated, t.Unchanged, t.Replaced = t.Added+c.Added, t.Updated+c.Updated, t.Unchanged+c.Unchanged, t.Replaced+c.Replaced
	t.Unverified, t.Outdated = t.Unverified+c.Unverified, t.Outdated+c.Outdated
	t.Changes, t.Taken, t.OutdatedIDs = listOn(t.Changes, c.Changes), listOn(t.Taken, c.Taken), listOn(t.OutdatedIDs, c.OutdatedIDs)
	r.Bad = append(r.Bad, c.bad...)
	if len(findings) < len(r.Rows) && c.took > 0 {
		sleep.For(ctx, commit.Rest(c.took))
	}
	return r.moveAgain(ctx, findings, c.unmoved)
}

func listOn[T any](list, more []T) []T {
	return append(list, more[:min(len(more), maxListed-len(list))]...)
}

// moveAgain looks anew at the sources whose records changed before they could be moved, as when a digest came.
func (r *Import) moveAgain(ctx context.Context, findings []finding, unmoved []media.TitleID) error {
	defer func(shares bool) { r.shares = shares }(r.shares)
	r.shares = false // these titles have the import's own decisions by now
	for attempt := 1; len(unmoved) > 0; attempt++ {
		if attempt == maxAttempts {
			return refusal(http.StatusConflict, fmt.Errorf("title %s: %w", unmoved[0], errMeanwhile))
		}
		if err := r.Current(ctx); err != nil {
			return err
		}
		var rows []catalog.Row
		for _, f := range findings {
			if slices.Contains(unmoved, f.comparedTo) {
				rows = append(rows, *f.Row)
			}
		}
		r.sources += len(rows)
		again, err := r.examine(ctx, rows)
		if err != nil {
			return err
		}
		c, err := r.commit(ctx, again)
		if err != nil {
			return err
		}
		unmoved, r.Bad = c.unmoved, append(r.Bad, c.bad...)
	}
	return nil
}

// commit makes the change that the findings call for. If another decision gets in between, the
// ledger refuses it, and it is worked out again.
func (r *Import) commit(ctx context.Context, findings []finding) (c *change, err error) {
	for attempt := 1; ; attempt++ {
		if err := r.Current(ctx); err != nil {
			return nil, err
		}
		seen := r.Ledger.CatalogVersion()
		if c, err = r.compare(ctx, findings); err != nil {
			return nil, err
		}
		if len(c.bad) > 0 && !r.SkipBad {
			return nil, refusal(c.status, catalog.Refuse(byLine(c.bad)))
		}
		if err := r.checkSize(c); err != nil || r.DryRun || c.Repeatable() { // as a command that changes nothing is
			return c, err
		}
		c.Decided = r.decided
		began := time.Now()
		var result *ledger.Result
		if result, err = r.Commit(ctx, c.Command); err == nil {
			c.noteUnmoved(result)
		}
		if c.took = time.Since(began); attempt == maxAttempts || !api.HasStatus(err, http.StatusConflict) || r.Current(ctx) != nil || r.Ledger.CatalogVersion() == seen {
			return c, err
		}
	}
}

func refusal(status int, cause error) error {
	return &api.Error{Status: status, Message: cause.Error()}
}
