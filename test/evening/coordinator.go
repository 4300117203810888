package evening

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/standin"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

var cost = new(standin.Encoder).Cost

// coordinator drives a queue as package coordinator does.
type coordinator struct {
	*world
	epoch   member.Epoch
	inbox   *inbox.Inbox
	queue   *queue.Queue
	planner *prewarm.Planner

	posted           []func() (things int)
	tick, free, next time.Duration // when it ticks, when its round ends, and when the next begins
}

func (w *world) lead(epoch member.Epoch) {
	c := &coordinator{
		world: w, epoch: epoch, inbox: inbox.New(w.clock(), epoch, w.Library, cost), planner: prewarm.New(w.clock(), w.Library),
		queue: queue.New(w.clock(), queue.Config{Self: 1, Epoch: epoch, Policy: queue.DefaultPolicy()}),
		tick:  w.now, free: w.now,
	}
	var members []member.Member
	for _, n := range w.nodes {
		members = append(members, member.Member{ID: n.id})
		n.send(true, func() {
			n.obey(wire.Orders{Epoch: epoch})
			n.table.Hear(w.clock(), &wire.Answers{Epoch: epoch})
		})
	}
	c.queue.SetMembers(members)
	w.leader = c
	w.every(prewarm.FeedEvery, c.feed)
	c.round()
}

func (c *coordinator) feed() bool {
	if c.Set(c.planner.Keep(c.clock())); c.NoPrewarm || c.now < 0 {
		return c.leader == c
	}
	keys, _ := c.planner.Next(c.clock(), c.queue.PrewarmRoom(media.Prewarm)) // a Library never fails
	if segments := c.inbox.Look(c.clock(), keys); len(keys) > 0 {
		c.post(func() int {
			c.queue.Prewarm(c.clock(), media.Prewarm, segments)
			return len(segments)
		})
	}
	return c.leader == c
}

func (c *coordinator) receive(from *node, m *wire.Uplink) {
	if m.Demand != nil && m.Demand.Sent > 0 {
		reply := c.inbox.Heartbeat(c.clock(), m.Demand, 0)
		from.send(false, func() { from.table.Hear(c.clock(), &reply) })
	}
	if c.inbox.Put(c.clock(), from.id, m) {
		c.wake(c.now)
	}
}

func (c *coordinator) post(event func() int) {
	c.posted = append(c.posted, event)
	c.wake(c.now)
}

// wake has a round begin no later than a moment, or as soon after it as the last one has ended.
func (c *coordinator) wake(at time.Duration) {
	if at = max(at, c.free); at < c.next {
		c.next = at
		c.at(at, func() {
			if c.next == at && c.leader == c {
				c.round()
			}
		})
	}
}

func (c *coordinator) round() {
	now, things := c.clock(), 0
	for _, event := range c.posted {
		things += event()
	}
	r := c.inbox.Take(now)
	if c.queue.Take(now, r); c.now >= c.tick {
		c.tick = c.now + queue.TickEvery
		c.inbox.Publish(c.queue.Tick(now))
	}
	e := c.queue.Step(now)
	things += len(r.Results) + len(r.Reports) + len(r.Arrivals) + len(r.Asks) + len(e.Orders)
	if c.posted, c.free, c.next = nil, c.now, 1<<62; c.now >= c.SlowAt {
		c.free += time.Duration(things) * c.Toil
		c.minute().Toiled += (c.free - c.now).Seconds()
	}
	if e.Any() {
		c.at(c.free, func() { c.carryOut(&e) })
	}
	if c.wake(c.tick); r.More {
		c.wake(c.now)
	} else if e.Wake > 0 {
		c.wake(c.now + e.Wake)
	}
}

func (c *coordinator) carryOut(e *queue.Effects) {
	for _, a := range e.Answers {
		n := c.nodes[a.To-1]
		n.send(true, func() { n.table.Hear(c.clock(), &a.Message) })
	}
	if e.Commit != nil {
		c.in(logging, func() { c.commit(e.Commit) })
	}
	for _, o := range e.Orders {
		n := c.nodes[o.To-1]
		n.send(slices.ContainsFunc(o.Message.Grants, func(g wire.Grant) bool { return g.Terms.Priority == media.Start }), func() { n.obey(o.Message) })
	}
	for _, v := range e.Admitted {
		c.planner.Arrived(c.clock(), v.Title, v.Rungs)
	}
	for _, key := range e.Missed {
		c.planner.Missed(key)
	}
	c.minute().Saved += e.Counts.Saved + e.Counts.Rebuilt
}

func (c *coordinator) commit(b *queue.Batch) {
	if c.leader != c {
		return
	}
	keys := b.Keys()
	for _, key := range keys {
		c.Save(key)
	}
	result := &ledger.Result{Claims: make([]ledger.Verdict, len(b.Command.Claims)), Moves: make([]ledger.Verdict, len(b.Command.Moves))}
	after := c.inbox.Look(c.clock(), keys)
	c.post(func() int {
		c.queue.Committed(c.clock(), b, result, after)
		return len(keys)
	})
}
