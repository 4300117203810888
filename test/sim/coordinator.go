package sim

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// coordinator drives a queue as package coordinator does.
type coordinator struct {
	*process
	epoch   member.Epoch
	inbox   *inbox.Inbox
	queue   *queue.Queue
	planner *prewarm.Planner
	ticks   int
	wake    int // tells the newest wake-up timer from those that it replaced
}

func (p *process) lead(epoch member.Epoch) {
	r := &coordinator{process: p, epoch: epoch, inbox: inbox.New(p.now(), epoch, p.ledger, cost), planner: prewarm.New(p.now(), p.ledger)}
	r.queue = queue.New(p.now(), queue.Config{Self: p.id, Epoch: epoch, Policy: p.world.policy})
	p.coordinator = r
	r.queue.SetMembers(p.world.members())
	for _, n := range p.world.nodes {
		p.send(n.id, func(to *process) { to.obey(wire.Orders{Epoch: epoch}) })
		p.send(n.id, func(to *process) { to.hear(wire.Answers{Epoch: epoch}) })
	}
	p.after(queue.TickEvery, r.tick)
}

func (r *coordinator) lasts() bool { return r.coordinator == r }

func (r *coordinator) end() {
	if r.lasts() {
		r.world.note(r.id, "ends epoch %d", r.epoch)
		r.coordinator = nil
	}
}

func (r *coordinator) tick() {
	if !r.lasts() {
		return
	}
	r.inbox.Publish(r.queue.Tick(r.now()))
	if r.ticks++; r.ticks%2 == 0 && r.world.prewarm {
		keys, err := r.planner.Next(r.now(), r.queue.PrewarmRoom(media.Prewarm))
		r.world.must(err)
		segments := r.inbox.Look(r.now(), keys)
		r.after(time.Millisecond, func() { r.event(func(now time.Time) { r.queue.Prewarm(now, media.Prewarm, segments) }) })
	}
	r.step()
	r.after(queue.TickEvery, r.tick)
}

func (r *coordinator) event(give func(now time.Time)) {
	if r != nil && r.lasts() {
		give(r.now())
		r.step()
	}
}

// uplink sends a message to the node that this one takes for the coordinator.
func (p *process) uplink(m wire.Uplink) {
	if p.leader == member.None {
		return
	}
	p.send(p.leader, func(to *process) {
		r := to.coordinator
		if r == nil {
			return
		}
		if m.Demand != nil && m.Demand.Sent > 0 {
			quorumAge := time.Hour
			if log := &p.world.log; log.leader == to {
				quorumAge = p.world.now - log.led
			}
			reply := r.inbox.Heartbeat(to.now(), m.Demand, quorumAge)
			to.send(p.id, func(origin *process) { origin.hear(reply) })
		}
		// What the inbox read of the ledger may be out of date by the time that the queue hears it.
		if r.inbox.Put(to.now(), p.id, &m) {
			to.after(p.world.between(0, 2*time.Millisecond), func() { r.event(func(time.Time) {}) })
		}
	})
}

func (r *coordinator) step() {
	round := r.inbox.Take(r.now())
	if r.queue.Take(r.now(), round); round.More {
		r.after(0, func() { r.event(func(time.Time) {}) })
	}
	w, e := r.world, r.queue.Step(r.now())
	for _, a := range e.Answers {
		r.send(a.To, func(to *process) { to.hear(a.Message) })
	}
	if batch := e.Commit; batch != nil {
		r.propose(batch.Command, func(result *ledger.Result) {
			r.event(func(now time.Time) { r.queue.Committed(now, batch, result, r.inbox.Look(now, batch.Keys())) })
		})
	}
	for _, o := range e.Orders {
		r.send(o.To, func(to *process) { to.obey(o.Message) })
	}
	for _, a := range e.Alarms {
		w.note(r.id, "alarm about %v on %v: %s", a.Key, a.Node, a.Reason)
	}
	for _, v := range e.Admitted {
		r.planner.Arrived(r.now(), v.Title, v.Rungs)
	}
	for _, key := range e.Missed {
		r.planner.Missed(key)
	}
	for _, rest := range e.Rests {
		r.planner.Rest(rest.Title, rest.Until)
	}
	w.stats.Hedges += e.Counts.Hedges
	if e.Wake > 0 {
		r.wake++
		wake := r.wake
		r.after(e.Wake, func() {
			if r.wake == wake && r.lasts() {
				r.step()
			}
		})
	}
}
