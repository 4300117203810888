package evening

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/sim/model"
)

// coordinator implements model.CoordinatorHost.
type coordinator struct {
	*world
	*model.Coordinator
	epoch member.Epoch
}

func (w *world) lead(epoch member.Epoch) {
	c := &coordinator{world: w, epoch: epoch}
	c.Coordinator = model.NewCoordinator(c, w.Library, queue.Config{Self: 1, Epoch: epoch, Policy: queue.DefaultPolicy()})
	w.leader = c
	w.every(prewarm.FeedEvery, c.feed)
	c.Begin(len(w.nodes))
}

func (c *coordinator) feed() bool {
	c.Set(c.Planner.Keep(c.Time()))
	if !c.NoPrewarm && c.Now >= 0 {
		_ = c.Feed() // a Library never fails
	}
	return c.Leads()
}

func (c *coordinator) Leads() bool { return c.leader == c }

func (c *coordinator) After(delay time.Duration, run func()) { c.In(delay, run) }

func (c *coordinator) Order(to member.ID, orders wire.Orders, hurry bool) {
	n := c.nodes[to-1]
	n.send(hurry, func() {
		n.worker.Handle(func(now time.Time) { n.worker.Gate.Obey(now, orders) })
	})
}

func (c *coordinator) Answer(to member.ID, answers wire.Answers, hurry bool) {
	n := c.nodes[to-1]
	n.send(hurry, func() { n.origin.Table.Hear(c.Time(), &answers) })
}

func (c *coordinator) Decided(e *queue.Effects, things int) time.Duration {
	c.minute().Saved += e.Counts.Saved + e.Counts.Rebuilt
	c.minute().Made += float64(e.Counts.SavedVideo) * media.SegmentLength.Seconds()
	if c.Now < c.SlowAt {
		return 0
	}
	took := time.Duration(things) * c.Toil
	c.minute().Toiled += took.Seconds()
	return took
}

func (c *coordinator) Commit(b *queue.Batch, done func(*ledger.Result)) {
	c.In(logging, func() {
		if !c.Leads() {
			return
		}
		for _, key := range b.Keys() {
			c.Save(key)
		}
		done(&ledger.Result{Claims: make([]ledger.Verdict, len(b.Command.Claims)), Moves: make([]ledger.Verdict, len(b.Command.Moves))})
	})
}
