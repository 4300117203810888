package sim

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/test/sim/model"
)

// coordinator implements model.CoordinatorHost, and its process model.SchedulerHost.
type coordinator struct {
	*process
	*model.Coordinator
}

func (p *process) Shares() *share.Table { return p.ledger.Shares() }

func (p *process) Members() (all []sharing.Candidate) {
	for _, n := range p.world.nodes {
		all = append(all, sharing.Candidate{Member: member.Member{ID: n.id}, Boot: p.ledger.Boot(n.id)})
	}
	return all
}

func (p *process) QuorumAge() time.Duration {
	if w := p.world; w.log.leader == p {
		return w.Now - w.log.led
	}
	return time.Hour
}

func (p *process) Brief(to member.ID, m *wire.Uplink) {
	p.send(to, func(other *process) { other.scheduler.Receive(p.id, m) })
}

func (p *process) WriteShares(table *share.Table, done func()) {
	p.propose(ledger.Command{Shares: table}, func(*ledger.Result) { done() })
}

func (p *process) NewQueue(config queue.Config) *model.Coordinator {
	config.Policy = p.world.policy
	p.world.note(p.id, "begins the queue of share %d, lease %x, in epoch %d", config.Share, config.Lease, config.Epoch)
	p.world.referee.began(p, config.Lease)
	c := &coordinator{process: p}
	c.Coordinator = model.NewCoordinator(c, p.ledger, config)
	c.feedLater()
	return c.Coordinator
}

// queues lists the processes that run one.
func (w *world) queues() (all []*process) {
	for _, p := range w.processes() {
		if p.scheduler.Coordinator != nil {
			all = append(all, p)
		}
	}
	return all
}

func (c *coordinator) feedLater() {
	c.After(2*queue.TickEvery, func() {
		if !c.Lasts() {
			return
		}
		if c.world.prewarm {
			c.world.must(c.Feed())
		}
		c.feedLater()
	})
}

func (c *coordinator) Order(to member.ID, orders wire.Orders, _ bool) {
	c.world.referee.spoke(c.process, orders.Authority())
	c.send(to, func(p *process) { p.obey(orders) })
}

func (c *coordinator) Answer(to member.ID, answers wire.Answers, _ bool) {
	c.send(to, func(p *process) { p.hear(answers) })
}

func (c *coordinator) Commit(batch *queue.Batch, done func(*ledger.Result)) {
	c.world.referee.proposed(c.process, c.Queue.Authority().Lease, &batch.Command)
	c.proposeFor(batch.Command, batch.NeedsLedger, done)
}

func (c *coordinator) Decided(e *queue.Effects, _ int) time.Duration {
	for _, a := range e.Alarms {
		c.world.note(c.id, "alarm about %v on %v: %s", a.Key, a.Node, a.Reason)
	}
	c.world.stats.Hedges += e.Counts.Hedges
	return 0
}

// Uplink sends a message to the node that this one takes for a share's deputy, or for the coordinator.
func (p *process) Uplink(m *wire.Uplink, _ bool) bool {
	to := model.Addressee(m, p.Shares(), p.leader, p.term)
	if to == member.None {
		return false
	}
	p.send(to, func(other *process) {
		// What the inbox read of the ledger may be out of date by the time that the queue hears it.
		if c := other.scheduler.Receive(p.id, m); c != nil {
			other.After(p.world.between(0, 2*time.Millisecond), c.Wake)
		}
	})
	return true
}
