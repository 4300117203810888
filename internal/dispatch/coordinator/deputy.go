package coordinator

// This file starts and stops the node's queue as the table of shares says, and has what a queue does differently when
// its node does not lead.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
)

const (
	// maxLag is how far a deputy's ledger may trail. Beyond that it would make again what is saved, so it asks to be relieved.
	maxLag = 2 * time.Second
	// hopelessLag is the lag at which it lets its lease go, even if no member is free.
	hopelessLag = 15 * time.Second
)

var errNotRenewed = errors.New("a later coordinator has yet to renew the lease")

// Run runs a queue for whichever share this node holds, until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var terms sync.WaitGroup
	defer terms.Wait()
	seat, end := sharing.Seat{Self: c.Self, Boot: c.Boot}, func() {}
	for {
		var leads member.Epoch
		if o := c.office.Load(); o != nil {
			leads = o.epoch
		}
		keep, begin := seat.Review(c.Ledger.Shares(), leads)
		if !keep {
			end()
		}
		if begin != nil {
			if c.Ledger.Shares().Divided() {
				c.Log.Info("began a queue as a deputy", "share", begin.Share, "epoch", begin.Epoch)
			}
			life, cancel := context.WithCancel(ctx)
			t := newTerm(life, c, *begin)
			c.term.Store(t)
			end = func() {
				c.term.CompareAndSwap(t, nil)
				cancel()
			}
			terms.Go(t.run)
		}
		select {
		case <-c.changed:
		case <-ctx.Done():
			end()
			return
		}
	}
}

// noteChange has Run look again.
func (c *Coordinator) noteChange() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// soleOffice is this node's office if the term has the cluster's only share, and so needs no briefings. Otherwise it is nil.
func (t *term) soleOffice() *office {
	o := t.office.Load()
	if o == nil || o.epoch != t.inbox.Authority().Epoch || t.Ledger.Shares().Divided() {
		return nil
	}
	return o
}

// quorumAge is the time since a majority last followed a coordinator under whom the term's lease stood.
func (t *term) quorumAge(now time.Time) time.Duration {
	if t.soleOffice() != nil {
		return t.Consensus.QuorumAge()
	}
	return t.link.QuorumAge(now)
}

// pulse ticks the queue, with the coordinator's latest word.
func (t *term) pulse(now time.Time) {
	was := t.queue.Authority()
	t.queue.Follow(t.Ledger.Shares())
	if o := t.soleOffice(); o != nil {
		t.queue.SetCensus(o.census(now))
		pulse := t.queue.Tick(now)
		pulse.MajorityLikely = t.Consensus.MajorityLikely()
		t.inbox.Publish(pulse)
	} else {
		t.queue.SetCensus(t.link.Census())
		t.inbox.Publish(t.link.Widen(t.queue.Tick(now)))
	}
	if t.link.IsDue(now) || t.queue.Authority() != was {
		t.sendLoad(t.link.Send(now, t.queue.Load(now)))
	}
}

// sendLoad runs on the queue's goroutine, so a queue that hangs loses its lease.
func (t *term) sendLoad(load *wire.Load) {
	if o := t.office.Load(); o != nil {
		if b := o.brief(load); b != nil {
			t.link.Hear(b)
		}
		return
	}
	leader, epoch := t.Consensus.Leader()
	var lag time.Duration
	if epoch == load.Authority.Epoch { // it grows without a leader, too
		lag = t.Consensus.Lag()
	}
	load.Behind = lag > maxLag
	if leader != member.None && lag < hopelessLag && t.Ledger.Shares().Divided() {
		t.Net.Send(leader, peer.Uplink, wire.Encode(wire.Uplink{Load: load}))
	}
}

// propose puts a command in the log, if the authority that it bears still stands. done gets nil if its fate is unknown.
func (t *term) propose(command ledger.Command, done func(*ledger.Result)) {
	if command.Authority == nil {
		t.submit(t.firstEpoch, command, func(result any, _ error) {
			verdicts, _ := result.(*ledger.Result) // nil after an error
			done(verdicts)
		})
		return
	}
	// A later leader could only refuse the command, and every member would first have to store it.
	ctx := commit.Provided(t.ctx, func() error {
		if _, epoch := t.Consensus.Leader(); epoch > command.Authority.Epoch {
			return errNotRenewed
		}
		return nil
	})
	go func() {
		result, err := t.Commit.Commit(ctx, command) // nil after an error
		if errors.Is(err, errNotRenewed) {
			result = &ledger.Result{Refused: ledger.Unmet}
		}
		done(result)
	}()
}

// committed gives the queue the verdicts on a batch. A deputy hears them before its own ledger does.
func (t *term) committed(batch *queue.Batch, result *ledger.Result) {
	keys := batch.KeysOfJobs()
	if result != nil && batch.Command.Authority != nil && batch.NeedsLedger(result) {
		t.post(func(time.Time) { t.queue.AwaitsLedger(batch) })
		ctx, cancel := context.WithTimeout(t.ctx, maxLag)
		defer cancel()
		switch {
		case t.Consensus.Barrier(ctx) == nil:
		case slices.Contains(result.Claims, ledger.Conflict): // only the record shows whether its segment was pruned
			result = nil
		default: // the records may be out of date, but the verdicts stand
			clear(keys)
		}
	}
	after := t.inbox.Records(time.Now(), keys)
	t.post(func(now time.Time) { t.queue.Committed(now, batch, result, after) })
}
