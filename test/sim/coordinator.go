package sim

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/test/sim/model"
)

// coordinator implements model.CoordinatorHost.
type coordinator struct {
	*process
	*model.Coordinator
	epoch member.Epoch
}

func (p *process) lead(epoch member.Epoch) {
	c := &coordinator{process: p, epoch: epoch}
	c.Coordinator = model.NewCoordinator(c, p.ledger, queue.Config{Self: p.id, Epoch: epoch, Policy: p.world.policy})
	p.coordinator = c
	c.Begin(len(p.world.nodes))
	c.feedLater()
}

func (c *coordinator) Leads() bool { return c.coordinator == c }

func (c *coordinator) end() {
	if c.Leads() {
		c.world.note(c.id, "ends epoch %d", c.epoch)
		c.coordinator = nil
	}
}

func (c *coordinator) feedLater() {
	c.After(2*queue.TickEvery, func() {
		if !c.Leads() {
			return
		}
		if c.world.prewarm {
			c.world.must(c.Feed())
		}
		c.feedLater()
	})
}

func (c *coordinator) Order(to member.ID, orders wire.Orders, _ bool) {
	c.send(to, func(p *process) { p.obey(orders) })
}

func (c *coordinator) Answer(to member.ID, answers wire.Answers, _ bool) {
	c.send(to, func(p *process) { p.hear(answers) })
}

func (c *coordinator) Commit(batch *queue.Batch, done func(*ledger.Result)) {
	c.propose(batch.Command, done)
}

func (c *coordinator) Decided(e *queue.Effects, _ int) time.Duration {
	for _, a := range e.Alarms {
		c.world.note(c.id, "alarm about %v on %v: %s", a.Key, a.Node, a.Reason)
	}
	c.world.stats.Hedges += e.Counts.Hedges
	return 0
}

// Uplink sends a message to the node that this one takes for the coordinator.
func (p *process) Uplink(m *wire.Uplink, _ bool) bool {
	if p.leader == member.None {
		return false
	}
	p.send(p.leader, func(to *process) {
		if to.coordinator != nil {
			to.coordinator.receive(p.id, m)
		}
	})
	return true
}

func (c *coordinator) receive(from member.ID, m *wire.Uplink) {
	w, quorumAge := c.world, time.Hour
	if w.log.leader == c.process {
		quorumAge = w.Now - w.log.led
	}
	// What the inbox read of the ledger may be out of date by the time that the queue hears it.
	if c.Receive(from, m, quorumAge) {
		c.After(w.between(0, 2*time.Millisecond), c.Wake)
	}
}
