package evening

import (
	"cmp"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/sim/model"
)

// coordinator implements model.CoordinatorHost.
type coordinator struct {
	*world
	*model.Coordinator
	node     *node
	equipped *prewarm.Planner
}

// lead begins the next epoch. The first node never dies.
func (w *world) lead() {
	w.leader = w.nodes[0]
	w.epoch++
	w.leader.scheduler.Lead(w.epoch, cmp.Or(w.Sharing, sharing.DefaultPolicy()))
}

func (w *world) Shares() *share.Table { return w.shares }

func (w *world) Members() []sharing.Candidate {
	members := make([]sharing.Candidate, len(w.nodes))
	for i, n := range w.nodes {
		members[i].ID, members[i].Boot = n.id, 1
	}
	return members
}

func (w *world) QuorumAge() time.Duration { return 0 }

func (n *node) WriteShares(table *share.Table, done func()) {
	n.In(logging, func() {
		if n.leader != nil && table.Epoch == n.epoch {
			n.shares = table
			for _, other := range n.nodes[:n.alive] {
				other.scheduler.Follow()
			}
		}
		done()
	})
}

func (n *node) Brief(to member.ID, m *wire.Uplink) {
	deputy := n.nodes[to-1]
	deputy.After(transit, func() { deputy.scheduler.Receive(n.id, m) })
}

func (n *node) Uplink(m *wire.Uplink, hurry bool) bool {
	leader := member.None
	if n.leader != nil {
		leader = n.leader.id
	}
	id := model.Addressee(m, n.shares, leader, n.epoch)
	if id == member.None || n.dead {
		return id != member.None
	}
	to := n.nodes[id-1]
	deliver := func() {
		if to.dead {
			return
		}
		if c := to.scheduler.Receive(n.id, m); c != nil {
			c.Wake()
		}
	}
	if m.Holder != nil || m.Load != nil {
		n.In(transit, deliver)
	} else {
		n.cross(1, hurry, deliver)
	}
	return true
}

func (n *node) NewQueue(config queue.Config) *model.Coordinator {
	config.Policy = queue.DefaultPolicy()
	c := &coordinator{world: n.world, node: n}
	c.Coordinator = model.NewCoordinator(c, n.Library, config)
	n.every(prewarm.FeedEvery, c.feed)
	return c.Coordinator
}

func (c *coordinator) feed() bool {
	lasts := c.Lasts() && !c.node.dead
	if c.equipped != c.Planner { // a share gets a new one when its titles change
		c.equipped = c.Planner
		c.equip(c.Planner)
	}
	c.Planner.Played(c.Planner.Unproven())
	c.Set(c.Keep())
	if c.Now >= 0 && lasts {
		c.minute().Booked += c.Queue.View(c.Time()).Booked * prewarm.FeedEvery.Seconds()
	}
	if !c.NoPrewarm && c.Now >= 0 {
		_ = c.Feed() // a Library never fails
	}
	return lasts
}

func (c *coordinator) After(delay time.Duration, run func()) { c.node.After(delay, run) }

func (c *coordinator) Order(to member.ID, orders wire.Orders, hurry bool) {
	n := c.nodes[to-1]
	n.send(hurry, func() {
		n.worker.Handle(func(now time.Time) { n.worker.Gate.Obey(now, orders) })
	})
}

func (c *coordinator) Answer(to member.ID, answers wire.Answers, hurry bool) {
	n := c.nodes[to-1]
	n.send(hurry, func() { n.origin.Tables().Hear(c.Time(), &answers) })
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
		switch by := b.Command.Authority; {
		case !c.Lasts():
			return
		case c.leader == nil: // a deputy keeps trying
			c.Commit(b, done)
			return
		case by == nil:
		case by.Epoch != c.epoch || !c.shares.Grants(*by):
			done(&ledger.Result{Refused: ledger.Unmet})
			return
		}
		for _, key := range b.Keys() {
			c.Save(key)
		}
		done(&ledger.Result{Claims: make([]ledger.Verdict, len(b.Command.Claims)), Moves: make([]ledger.Verdict, len(b.Command.Moves))})
	})
}
