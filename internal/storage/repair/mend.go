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
	pic      *picture
	flow     *rate.Limiter // kibibytes
	shedding int           // tasks of that kind

	voided []disk.Copy // recalled copies whose receipts a sweep withdrew

	toCopy, toEncode chan task
	moves            chan move

	tasks, mended, failed atomic.Int64
	evicted               atomic.Int64          // of the mended
	regained              atomic.Int64          // of the copies that this disk had lost
	scanned               atomic.Int64          // records, in search of orphans
	failing               atomic.Int64          // failures since the last success
	onlyEncodes           atomic.Bool           // all its other work is done
	failure, trouble      atomic.Pointer[error] // the first of a task, and of the survey
}

func (s *Service) newRound(pic *picture) *round {
	r := &round{Service: s, pic: pic, flow: rate.NewLimiter(rate.Inf, 0), toCopy: make(chan task), moves: make(chan move, pic.movesInEntry())}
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
						r.fail(working, do(working, t))
					}
				}
			})
		}
	}
	work(&copying, transfers, r.toCopy, r.transfer)
	width := reencodes
	if r.pic.keeper() == r.pic.self {
		width = max(reencodes, 2*r.pic.up.Len())
	}
	work(&encoding, width, r.toEncode, r.reencode) // beside the transfers, since it waits for slots and not for disks

	find()
	close(r.toCopy)
	copying.Wait()
	r.onlyEncodes.Store(true)
	close(r.toEncode)
	encoding.Wait()
	close(r.moves)
	committing.Wait()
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
	record, mine, err := r.cfg.Copies.Owes(t.Copy)
	if !mine || r.pic.judge(record.Holders, t.action != refetch).action != t.action {
		return err
	}
	// Not the limiter's Wait, which fails early if the round ends first.
	if !sleep.For(ctx, r.flow.ReserveN(time.Now(), int(record.Size+1023)/1024).Delay()) {
		return nil
	}
	body, err := r.cfg.Copies.FetchInBackground(ctx, t.Key, record)
	if errors.Is(err, copies.ErrUnreachable) {
		t.action = reencode
		r.submit(ctx, t)
		return nil
	} else if err != nil {
		return err
	}
	return r.place(ctx, t, record, body)
}

// place does a task for a segment that names this node as a holder, once its bytes are in hand.
func (r *round) place(ctx context.Context, t task, record ledger.Record, body []byte) error {
	if (t.action == refetch || t.action == reencode) && !r.pic.draining.Has(r.pic.self) {
		if _, err := r.cfg.Copies.Hold(ctx, t.Copy, body); err == nil {
			r.succeed(t.duty)
			return nil
		} // and otherwise this disk is in no state to be a holder
	}

	t.from, t.keep = record.Holders, slices.DeleteFunc(slices.Clone(record.Holders), func(id member.ID) bool {
		return r.pic.gone(id) || (id == r.pic.self && t.action != replace)
	})
	homes := client.Homes{Apart: t.action == spread || t.action == shed}
	if t.action == shed {
		homes.Among = r.pic.roomy
	}
	return r.replicate(ctx, t, body, homes)
}

func (r *round) replicate(ctx context.Context, t task, body []byte, homes client.Homes) error {
	receipts, err := r.cfg.Copies.Replicate(ctx, t.Copy, body, t.keep, homes)
	if err != nil {
		r.failing.Add(1)
		return err
	}
	r.failing.Store(0)
	r.moves <- move{t.duty, ledger.Move{Key: t.Key, Digest: t.Digest, From: t.from, Keep: t.keep, Add: receipts}}
	return nil
}

func (r *round) reencode(ctx context.Context, t task) error {
	record, _, err := r.cfg.Ledger.Record(t.Key)
	if err != nil || record.Evicted() || slices.ContainsFunc(record.Holders, r.pic.away.Has) {
		return err
	}
	// A holder may have come back, or a viewer's request may have had it encoded meanwhile, or left it in memory.
	if slices.ContainsFunc(record.Holders, r.pic.up.Has) {
		body, err := r.cfg.Copies.FetchInBackground(ctx, t.Key, record)
		if err == nil && slices.Contains(record.Holders, r.pic.self) {
			return r.place(ctx, t, record, body)
		} else if !errors.Is(err, copies.ErrUnreachable) {
			return err
		}
	}
	// The archive is asked whatever the record says, since that may be from an old backup.
	if _, err := r.cfg.Archive.Get(ctx, t.Copy, record.Size, nil); err == nil {
		r.leaveToArchive(t, record)
		return nil
	} else if ctx.Err() != nil {
		return err
	}
	done, err := r.encodeAgain(ctx, t.Key)
	if done {
		r.succeed(t.duty)
	}
	return err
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
