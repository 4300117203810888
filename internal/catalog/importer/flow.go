package importer

// Reading a library takes hours, and no title should wait for another. Yet one bad row must still refuse an
// import without costing anything that the catalogue had. So an import of sources goes in three steps:
//
//  1. It samples the files (survey.go), and checks all that needs no reading of a new file. A bad row here refuses it with nothing changed.
//  2. It reads the sources, the most popular first, and commits each new title once that is read. A bad row
//     here stops that. The titles that went in stay, since to take one back would be a deletion.
//  3. It commits all changes to known titles as one, if no row was bad.
//
// An import that skips bad rows has nothing to refuse. It has only the second step, for all of its rows.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// commitEvery is how often the titles that have been read are committed, as one group.
	commitEvery = time.Second
	commitLimit = time.Minute
	// watchEvery is how often nodes are asked how far they have read, and what viewers want.
	watchEvery = 500 * time.Millisecond
	// listBadFor is how long an import goes on reading after its first bad row, so that it can name others too.
	listBadFor = 10 * time.Second
	// checksEach is how many quick checks take the place of one reading.
	checksEach = 8
)

// runSources imports rows that have sources.
func (r *Import) runSources(ctx context.Context) error {
	slices.SortStableFunc(r.Rows, func(a, b catalog.Row) int { return cmp.Compare(b.Popularity, a.Popularity) })
	r.Board.list(r.Rows)
	defer r.Board.end()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	asked := make(chan []media.TitleID, 1)
	running.Go(func() { r.watch(ctx, asked) })

	if err := r.takeSurvey(ctx); err != nil {
		return err
	}
	unread := make([]*catalog.Row, len(r.Rows))
	for i := range r.Rows {
		unread[i] = &r.Rows[i]
	}
	var held []finding
	if !r.SkipBad && len(unread) > 1 {
		var err error
		held, unread, err = r.checkFirst(ctx, unread)
		if err != nil {
			return err
		}
	}
	return r.readAndCommit(ctx, unread, held, asked)
}

// watch keeps the board's progress up to date, and passes on the titles that viewers have asked for in vain.
func (r *Import) watch(ctx context.Context, asked chan<- []media.TitleID) {
	for sleep.For(ctx, watchEvery) {
		reading, missed := r.Sources.Activity(ctx)
		r.Board.advance(reading)
		r.report()
		select {
		case asked <- missed:
		default: // nodes remember them for a while
		}
	}
}

// checkFirst is the first step. It gives the findings that it could complete, and the rows that are still to be read.
func (r *Import) checkFirst(ctx context.Context, rows []*catalog.Row) (complete []finding, unread []*catalog.Row, _ error) {
	checks := r.startWork(ctx, rows, checksEach*r.Sources.Width(), r.glance)
	defer checks.stop()
	toRead := map[*catalog.Row]bool{}
	for range rows {
		select {
		case f := <-checks.found:
			switch {
			case f.ownFault != nil:
				return nil, nil, f.ownFault
			case f.unread:
				toRead[f.Row] = true
			default:
				complete = append(complete, f)
				r.noteRead(f)
			}
		case <-ctx.Done():
			return nil, nil, interrupted(ctx)
		}
	}
	c, err := r.compare(ctx, complete)
	if err != nil {
		return nil, nil, err
	}
	r.Board.markBad(c.bad)
	unread = slices.DeleteFunc(rows, func(row *catalog.Row) bool { return !toRead[row] })
	return complete, unread, r.check(ctx, c)
}

// readAndCommit is the second step, and then the third for the findings that are held.
func (r *Import) readAndCommit(ctx context.Context, rows []*catalog.Row, checked []finding, asked <-chan []media.TitleID) error {
	readings := r.startWork(ctx, rows, r.Sources.Width(), r.look)
	defer readings.stop()
	tick := time.NewTicker(commitEvery)
	defer tick.Stop()
	var ready, held []finding
	for _, f := range checked {
		held = append(held, r.survey.arrive(f)...)
	}
	var giveUp <-chan time.Time // set once the import is sure to be refused
	for left := len(rows); left > 0; {
		select {
		case f := <-readings.found:
			if f.ownFault != nil {
				return f.ownFault
			}
			left--
			r.noteRead(f)
			if f.err != nil && !r.SkipBad && giveUp == nil {
				giveUp = time.After(listBadFor)
			}
			group := r.survey.arrive(f)
			if waits, err := r.mustWait(ctx, group); err != nil {
				return err
			} else if waits {
				held = append(held, group...)
			} else {
				ready = append(ready, group...)
			}
		case ids := <-asked:
			readings.hurry(ids)
		case <-tick.C:
			if giveUp != nil || len(ready) == 0 {
				continue
			}
			err := r.commitGroup(ctx, ready)
			if err == nil {
				ready = nil
			} else if reasonOf(err) != Unavailable { // an election must not end hours of reading
				return err
			}
		case <-giveUp:
			for _, group := range r.survey.waiting {
				held = append(held, group...)
			}
			return r.refuseUnfinished(ctx, append(held, ready...), left)
		case <-ctx.Done():
			return interrupted(ctx)
		}
	}
	if ctx.Err() != nil {
		return interrupted(ctx)
	}
	return r.commitGroup(ctx, append(held, ready...))
}

// refuseUnfinished names the bad rows among some findings, and counts the sources that were left unread.
func (r *Import) refuseUnfinished(ctx context.Context, findings []finding, unread int) error {
	c, err := r.compare(ctx, findings)
	if err != nil {
		return err
	}
	r.Board.markBad(c.bad)
	return refusal(c.reason, fmt.Errorf("%w\n%d of its sources were not read, and may be bad too", catalog.Refuse(byLine(c.bad)), unread))
}

// mustWait reports whether some findings, which go in together, must wait for the import's end.
func (r *Import) mustWait(ctx context.Context, group []finding) (waits bool, _ error) {
	for _, f := range group {
		isInDoubt, err := r.isInDoubt(ctx, &f)
		if err != nil {
			return false, err
		}
		waits = waits || isInDoubt || !r.commitsEarly(f)
	}
	return waits, nil
}

func (r *Import) commitsEarly(f finding) bool {
	if r.DryRun || r.mayLackPlace { // a 428 says that nothing was changed
		return false
	}
	if f.passed != nil && f.passed.revises { // it waits, so that one refusal names all such rows
		return r.SkipBad
	}
	return r.SkipBad || f.isNew
}

func (r *Import) noteRead(f finding) {
	r.missing.meet(&f)
	r.Board.read(f.ID, f.err)
	r.report()
}

// commitGroup sees a commit through even if the import is cancelled meanwhile, so that its report is true.
func (r *Import) commitGroup(ctx context.Context, group []finding) error {
	limit := commitLimit * time.Duration(1+len(group)/batch)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	badBefore := len(r.Bad)
	if err := r.take(ctx, group); err != nil {
		return err
	}
	r.Board.markBad(r.Bad[badBefore:])
	if !r.DryRun {
		r.Board.markImported(group)
	}
	return nil
}

func (r *Import) report() {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	r.progress(r.Board.Progress())
}
