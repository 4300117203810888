package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	transfers = 8 // at once
	reencodes = 8 // at once, and more on the keeper
	// maxReencodes bounds those that wait for a slot. The next round finds the rest.
	maxReencodes = 1 << 15
	// After this many failures in a row, a round makes no more transfers.
	hopeless = 32
)

// task is one thing to do for one segment.
type task struct {
	disk.Copy
	duty
	from, keep []member.ID // its holders, and those of them that stay
}

// round is the work that one survey finds. Nothing paces it but the disks, the operator's limit if
// there is one, and playback, to which every transfer yields.
type round struct {
	*Service
	view     *clusterView
	flow     *rate.Limiter // kibibytes
	shedding int           // tasks of that kind
	// storeIsWhole says that no pack or folder is out of reach, so a copy that is missing does not exist.
	storeIsWhole func() bool

	voided []disk.Copy // recalled copies whose receipts a sweep withdrew

	toCopy, toEncode chan task
	moves            chan move

	tasks, mended, failed atomic.Int64
	evicted               atomic.Int64          // of the mended
	regained              atomic.Int64          // of the copies that this disk had lost
	sharedLossesFound     atomic.Int64          // this round's count of Service.sharedLosses
	scanned               atomic.Int64          // records, in search of segments with no live holder
	failing               atomic.Int64          // failures since the last success
	onlyEncodes           atomic.Bool           // all its other work is done
	failure, trouble      atomic.Pointer[error] // the first of a task, and of the survey
}

func (s *Service) newRound(view *clusterView) *round {
	r := &round{Service: s, view: view, flow: rate.NewLimiter(rate.Inf, 0), toCopy: make(chan task), moves: make(chan move, view.movesInEntry())}
	r.storeIsWhole = sync.OnceValue(func() bool { return s.cfg.Store.Rediscover() == nil })
	r.toEncode = make(chan task, min(maxReencodes, s.cfg.Ledger.Records()+1))
	if s.cfg.Rate > 0 {
		r.flow = rate.NewLimiter(rate.Limit(s.cfg.Rate)/1024, disk.MaxSegment/1024)
		r.flow.AllowN(time.Now(), r.flow.Burst()) // a round starts with no credit
	}
	return r
}

// run does the tasks that find submits, until working ends. It records those that were done even then.
func (r *round) run(ctx, working context.Context, find func()) {
	var copying, encoding, committing sync.WaitGroup
	committing.Go(func() { r.commitMoves(ctx) })
	work := func(group *sync.WaitGroup, width int, tasks <-chan task, do func(context.Context, task) error) {
		for range width {
			group.Go(func() {
				for t := range tasks {
					if working.Err() == nil {
						r.fail(working, contain.Run(func() error { return do(working, t) }))
					}
				}
			})
		}
	}
	work(&copying, transfers, r.toCopy, r.transfer)
	width := reencodes
	if r.view.keeper() == r.view.self {
		width = max(reencodes, 2*r.view.up.Len())
	}
	work(&encoding, width, r.toEncode, r.reencode) // beside the transfers, since it waits for slots and not for disks

	r.search(find)
	close(r.toCopy)
	copying.Wait()
	r.onlyEncodes.Store(true)
	close(r.toEncode)
	encoding.Wait()
	close(r.moves)
	committing.Wait()
}

// search runs a part of a survey. A panic leaves the survey incomplete, to be tried again.
func (r *round) search(find func()) {
	r.check(contain.Run(func() error { find(); return nil }))
}

// submit waits while the transfers are busy, which keeps a survey to their pace.
func (r *round) submit(ctx context.Context, t task) {
	r.tasks.Add(1)
	if t.action == reencode {
		select {
		case r.toEncode <- t:
		default:
		}
	} else if r.failing.Load() < hopeless {
		select {
		case r.toCopy <- t:
		case <-ctx.Done():
		}
	}
}

func (r *round) succeed(d duty) {
	r.mended.Add(1)
	r.repaired.WithLabelValues(d.action.String()).Inc()
	if d.action == evict {
		r.evicted.Add(1)
	}
	if d.lost {
		r.regained.Add(1)
		r.lost.Add(-1)
	}
	if d.lostByBoth {
		r.sharedLossesFound.Add(-1)
		r.sharedLosses.Add(-1)
	}
}

func (r *round) fail(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		r.failed.Add(1)
		r.failure.CompareAndSwap(nil, &err)
	}
}

// check notes what keeps the survey from being complete.
func (r *round) check(err error) (ok bool) {
	if err != nil {
		r.trouble.CompareAndSwap(nil, &err)
	}
	return err == nil
}

// transfer does what the survey asked for, if that still holds.
func (r *round) transfer(ctx context.Context, t task) error {
	switch t.action {
	case reinstate:
		return r.reinstate(ctx, t)
	case recall:
		return r.recall(ctx, t)
	}
	if t.action.canWait() && !r.awaitPromptCommits(ctx) {
		return nil
	}
	record, mine, err := r.cfg.Copies.Owes(t.Copy)
	if !mine || r.view.judge(t.Key, record.Holders, t.action != refetch).action != t.action {
		return err
	}
	// Not the limiter's Wait, which fails early if the round ends first.
	if !sleep.For(ctx, r.flow.ReserveN(time.Now(), int(record.Size+1023)/1024).Delay()) {
		return nil
	}
	body, err := r.cfg.Copies.FetchInBackground(ctx, t.Key, record)
	if errors.Is(err, copies.ErrUnreachable) {
		// Of two holders that have both lost a segment, the one with the lower id counts it.
		partnerCounts := errors.Is(err, copies.ErrLostByHolder) && r.cfg.Self != slices.Min(record.Holders)
		if t.lost && partnerCounts {
			t.lostByBoth = true
			r.noteSharedLoss()
		}
		t.action = reencode
		r.submit(ctx, t)
		return nil
	} else if err != nil {
		return err
	}
	return r.storeOrReplicate(ctx, t, record, body)
}

// storeOrReplicate does a task for a segment that names this node as a holder, once its bytes are in hand.
func (r *round) storeOrReplicate(ctx context.Context, t task, record ledger.Record, body []byte) error {
	lacksCopy := t.action == refetch || t.action == reencode
	if lacksCopy && !r.view.draining.Has(r.view.self) {
		if _, err := r.cfg.Copies.Hold(ctx, t.Copy, body); err == nil {
			r.succeed(t.duty)
			return nil
		} // and otherwise this disk is in no state to be a holder
	}

	t.from = record.Holders
	t.keep = slices.DeleteFunc(slices.Clone(record.Holders), func(id member.ID) bool {
		handsOn := id == r.view.self && t.action != replace && t.action != topUp
		return r.view.gone(id) || handsOn
	})
	targets := client.Targets{Least: r.view.leastAfter(t.action, r.view.partner(record.Holders))}
	if t.action == shed {
		targets.Among = r.view.roomy
	}
	return r.replicate(ctx, t, body, targets)
}

func (r *round) replicate(ctx context.Context, t task, body []byte, targets client.Targets) error {
	targets.Holders = r.view.holdersFor(t.Key)
	receipts, err := r.cfg.Copies.Replicate(ctx, t.Copy, body, t.keep, targets)
	if err != nil {
		r.failing.Add(1)
		return err
	}
	if len(receipts) == 0 && len(t.keep) == len(t.from) { // it has its two, so this must not end a round as hopeless
		return fmt.Errorf("add a copy of %s: %w", t.Key, client.ErrNoRoom)
	}
	r.failing.Store(0)
	r.moves <- move{duty: t.duty, Move: ledger.Move{Key: t.Key, Digest: t.Digest, From: t.from, Keep: t.keep, Add: receipts}}
	return nil
}

func (r *round) reencode(ctx context.Context, t task) error {
	if !r.awaitPromptCommits(ctx) {
		return nil
	}
	record, saved, err := r.cfg.Ledger.Record(t.Key)
	if !saved || record.Evicted() || slices.ContainsFunc(record.Holders, r.view.away.Has) {
		return err
	}
	// A holder may have come back, or a viewer's request may have had it encoded meanwhile, or left it in memory.
	if slices.ContainsFunc(record.Holders, r.view.up.Has) {
		body, err := r.cfg.Copies.FetchInBackground(ctx, t.Key, record)
		if err == nil && slices.Contains(record.Holders, r.view.self) {
			return r.storeOrReplicate(ctx, t, record, body)
		} else if !errors.Is(err, copies.ErrUnreachable) {
			return err
		}
	}
	if r.isArchived(ctx, t.Copy, record.Size) {
		r.leaveToArchive(t, record)
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	done, err := r.encodeAgain(ctx, t.Key)
	if done {
		r.succeed(t.duty)
	} else if err != nil && ctx.Err() == nil {
		r.reassignIfDraining(t, record)
	}
	return err
}

// isArchived asks for an object's size, and reads it only if this cluster's own folders lack it: a backup's may
// have it. After the loss of half of the nodes, to read each would move a quarter of all bytes through the keeper. No
// copy is dropped on this word alone, since a holder that returns reads the object before it sweeps its own.
func (r *round) isArchived(ctx context.Context, c disk.Copy, size uint32) bool {
	if r.cfg.Archive.Lists(ctx, c, size) {
		return true
	}
	_, err := r.cfg.Archive.Get(ctx, c, size, nil)
	return err == nil
}

// encodeAgain does nothing for a title that has been deleted.
func (s *Service) encodeAgain(ctx context.Context, key media.Key) (done bool, _ error) {
	title, known, err := s.cfg.Ledger.Title(key.Title)
	if !known {
		return false, err
	}
	if err := s.cfg.Demand.Restore(ctx, title, key); err != nil {
		return false, fmt.Errorf("encode %s again: %w", key, err)
	}
	return true, nil
}
