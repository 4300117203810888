package coordinator

// Operators ask the coordinator about the whole cluster. It asks every share's queue, and adds up the answers.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// deputyPatience is how long a deputy is asked before its share is left out. By then it has been replaced.
const deputyPatience = 1200 * time.Millisecond

func (c *Coordinator) answerOperators() {
	handle(c, wire.OverviewPath, func(ctx context.Context, _ struct{}) (wire.Overview, error) { return c.informedOverview(ctx) }, (*office).overview)
	handle(c, wire.WorkersPath, func(ctx context.Context, _ struct{}) ([]wire.NodeState, error) {
		return inspect(ctx, c.term.Load(), func(t *term, now time.Time) []wire.NodeState { return t.queue.Guests(now) })
	}, func(_ *office, parts [][]wire.NodeState) []wire.NodeState {
		guests := slices.Concat(parts...)
		slices.SortFunc(guests, func(a, b wire.NodeState) int { return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.ID, b.ID)) })
		return slices.CompactFunc(guests, func(a, b wire.NodeState) bool { return a.ID == b.ID })
	})
	handle(c, wire.JobsPath, func(ctx context.Context, id media.TitleID) ([]wire.JobState, error) {
		return inspect(ctx, c.term.Load(), func(t *term, _ time.Time) []wire.JobState { return t.queue.Jobs(id) })
	}, func(_ *office, parts [][]wire.JobState) []wire.JobState {
		jobs := slices.Concat(parts...)
		slices.SortStableFunc(jobs, func(a, b wire.JobState) int { return a.Key.Compare(b.Key) })
		return jobs
	})
}

// handle serves a question about one share, and the same about all. join gets at least one answer.
func handle[Q, A any](c *Coordinator, path string, ofShare func(context.Context, Q) (A, error), join func(*office, []A) A) {
	peer.HandleCall(c.Net, wire.SharePrefix+path, func(ctx context.Context, _ member.ID, question Q) (A, error) { return ofShare(ctx, question) })
	peer.HandleCall(c.Net, path, func(ctx context.Context, _ member.ID, question Q) (all A, err error) {
		o := c.office.Load()
		if o == nil {
			return all, errNotCoordinator
		}
		parts, err := askShares(ctx, o, func(ctx context.Context, deputy member.ID) (part A, err error) {
			if deputy == c.Self {
				return ofShare(ctx, question)
			}
			err = c.Net.Call(ctx, deputy, wire.SharePrefix+path, question, &part)
			return part, err
		})
		if len(parts) == 0 {
			return all, err
		}
		return join(o, parts), nil
	})
}

// askShares gives the answers that come, and one of the errors. It asks again where a queue has yet to begin.
func askShares[A any](ctx context.Context, o *office, ask func(context.Context, member.ID) (A, error)) (parts []A, err error) {
	shares := o.shares()
	if len(shares) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, deputyPatience)
		defer cancel()
	}
	var asking sync.WaitGroup
	answers, errs := make([]A, len(shares)), make([]error, len(shares))
	for i, s := range shares {
		asking.Go(func() {
			for again := true; again; again = errs[i] != nil && o.ctx.Err() == nil && sleep.For(ctx, 2*queue.TickEvery) {
				answers[i], errs[i] = ask(ctx, o.Ledger.Shares().Holder(s.Number, o.Self, o.epoch).Deputy)
			}
		})
	}
	asking.Wait()
	for i := range shares {
		if errs[i] == nil {
			parts = append(parts, answers[i])
		}
	}
	return parts, cmp.Or(errs...)
}

// overview adds up those of the shares, and describes every member, including those that no queue has heard.
func (o *office) overview(parts []wire.Overview) wire.Overview {
	now, all := time.Now(), parts[0]
	for _, part := range parts[1:] {
		addOverview(&all, &part)
	}
	if len(parts) > 1 { // each has a fair sample of the viewers
		all.Prepared = map[media.Form]wire.Saving{}
		for _, part := range parts {
			for form, offered := range part.Prepared {
				sum, count := all.Prepared[form], float64(len(parts))
				all.Prepared[form] = wire.Saving{Viewers: sum.Viewers + offered.Viewers/count, Bits: sum.Bits + offered.Bits/count}
			}
		}
	}
	all.Nodes = o.holders.Complete(now, all.Nodes)
	if shares := o.shares(); len(shares) > 1 {
		census, v := o.census(now), &all.View
		all.Shares, v.Coordinator, v.Epoch = shares, o.Self, o.epoch
		if census.Complete {
			v.Up, v.UnderReplicated, v.Room = census.Up, census.UnderReplicated, census.Room
		}
	}
	return all
}

func addOverview(all, part *wire.Overview) {
	v, f := &all.View, part.View.Fleet
	all.Need = (all.Need*float64(v.Fleet.Slots) + part.Need*float64(f.Slots)) / float64(max(1, v.Fleet.Slots+f.Slots))
	v.Fleet = v.Fleet.Plus(f)
	v.Leases += part.View.Leases
	v.Booked += part.View.Booked
	v.Full, v.BitrateCap = v.Full || part.View.Full, cmp.Or(v.BitrateCap, part.View.BitrateCap)
	v.Unreadable = append(v.Unreadable, part.View.Unreadable...)

	all.Nodes, all.Failures = append(all.Nodes, part.Nodes...), append(all.Failures, part.Failures...)
	all.Builds = slices.Compact(slices.Sorted(slices.Values(append(all.Builds, part.Builds...))))
	all.Workers.OutOfService += part.Workers.OutOfService
	all.Workers.Examples = append(all.Workers.Examples, part.Workers.Examples...)
	for _, class := range wire.Classes {
		all.Queued[class] += part.Queued[class]
		all.Workers.Running[class] += part.Workers.Running[class]
	}
	for rungs, viewers := range part.Given {
		all.Given[rungs] += viewers
	}
	all.TooCostly += part.TooCostly
	if all.Carries == nil || part.Carries == nil {
		all.Carries = nil
		return
	}
	all.Carries = &wire.Audience{
		WholeLadder: min(prewarm.AnyNumber, all.Carries.WholeLadder+part.Carries.WholeLadder),
		NoneRefused: min(prewarm.AnyNumber, all.Carries.NoneRefused+part.Carries.NoneRefused),
	}
}

// informedOverview waits until every live node has had time to report, since one that has not would show as down.
func (c *Coordinator) informedOverview(ctx context.Context) (wire.Overview, error) {
	for {
		o, err := inspect(ctx, c.term.Load(), func(t *term, now time.Time) *wire.Overview {
			if !t.queue.Informed(now) {
				return nil
			}
			return new(t.overview(now))
		})
		switch {
		case err != nil:
			return wire.Overview{}, err
		case o != nil:
			return *o, nil
		case !sleep.For(ctx, queue.TickEvery):
			return wire.Overview{}, ctx.Err()
		}
	}
}

// inspect reads a term's queue on its own goroutine.
func inspect[T any](ctx context.Context, t *term, read func(*term, time.Time) T) (value T, err error) {
	if t == nil {
		return value, errNoShare
	}
	reply := make(chan T, 1)
	t.post(func(now time.Time) { reply <- read(t, now) })
	select {
	case value = <-reply:
		return value, nil
	case <-t.ctx.Done():
		return value, errNoShare
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
