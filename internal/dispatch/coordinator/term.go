package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// nodesPerSlot is how many nodes cost the coordinator one of its own slots. Without cores to
// spare it would fall behind, and with it every start.
const nodesPerSlot = 250

// A term is one epoch of one coordinator. One goroutine owns its queue.
//
// It never checks that it still leads before it acts, since that could change a moment later.
// Workers and the ledger check the epoch.
type term struct {
	*Coordinator
	ctx     context.Context
	epoch   member.Epoch
	readers demandReaders
	inbox   *inbox.Inbox
	mail    chan struct{} // says that the inbox has something that should not wait for a tick
	events  chan func(now time.Time)
	outbox  chan queue.Effects
	queue   *queue.Queue
	feeder  *feeder
	builds  map[string]needed
	members []member.Member
	// A library that has gone fails title after title, so only some failures are logged.
	alarms   *rate.Limiter
	unlogged int
}

func newTerm(ctx context.Context, c *Coordinator, epoch member.Epoch) *term {
	now, reads := time.Now(), newContainedLedger(c.Ledger, c.Log)
	return &term{
		Coordinator: c, ctx: ctx, epoch: epoch, inbox: inbox.New(now, epoch, reads, c.Cost), mail: make(chan struct{}, 1),
		events: make(chan func(time.Time), 64), outbox: make(chan queue.Effects, 64),
		queue:   queue.New(now, queue.Config{Self: c.Self, Epoch: epoch, Policy: queue.DefaultPolicy(), Fleet: c.Fleet(), Predecessor: member.ID(c.predecessor.Swap(0))}),
		readers: newDemandReaders(), feeder: &feeder{}, alarms: rate.NewLimiter(rate.Every(10*time.Second), 20),
	}
}

func (t *term) run() {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer close(t.outbox)
	wg.Go(t.feedPrewarm)
	wg.Go(t.listBuilds)
	wg.Go(t.watchdog)
	wg.Go(func() { t.readers.run(t.ctx, t.readDemand) })
	wg.Go(t.createTicketKey)
	wg.Go(func() {
		for effects := range t.outbox {
			t.carryOut(effects)
		}
	})
	t.announce()
	// After a panic the queue gives no more signs of life, so the watchdog hands the cluster to another node.
	if err := contain.Run(func() error { t.schedule(); return nil }); err != nil {
		t.Log.Error("the coordinator's queue has failed", "error", err)
	}
}

// schedule steps the queue until the term ends.
func (t *term) schedule() {
	wake := time.NewTimer(0)
	defer wake.Stop()
	for tick := time.Now(); ; {
		event := func(time.Time) {}
		select {
		case <-t.ctx.Done():
			return
		case <-wake.C:
		case <-t.mail:
		case event = <-t.events:
		}
		now := time.Now()
		event(now)
		for range len(t.events) {
			(<-t.events)(time.Now())
		}
		round := t.inbox.Take(now)
		t.queue.Take(now, round)
		if round.More {
			t.wake()
		}
		t.metrics.lagged(now, round.Lag)
		if !now.Before(tick) {
			tick = now.Add(queue.TickEvery)
			t.tick(now)
		}
		effects := t.queue.Step(now)
		if effects.Any() {
			t.outbox <- effects
		}
		ended := time.Now()
		wake.Reset(min(tick.Sub(ended), cmp.Or(effects.Wake, queue.TickEvery)))
		t.metrics.busy.Add(ended.Sub(now).Seconds())
		if !round.More {
			time.Sleep(t.queue.Pause())
		}
	}
}

func (t *term) readDemand(m unreadDemand) {
	if t.inbox.Put(m.arrived, m.from, &wire.Uplink{Demand: m.demand}) {
		t.wake()
	}
}

func (t *term) wake() {
	select {
	case t.mail <- struct{}{}:
	default:
	}
}

// watchdog hands the cluster to another node if the queue hangs while consensus works.
func (t *term) watchdog() {
	// After a pause of the whole process, the queue needs a moment to show that it lives.
	for was := false; sleep.For(t.ctx, inbox.HungAfter/4); {
		hung := t.inbox.Hung(time.Now())
		if hung && was {
			t.Log.Error("the coordinator's queue hangs, so this node resigns")
			_ = t.Consensus.Resign(t.ctx) // if there is no successor, it is tried again
		}
		was = hung
	}
}

// announce has every worker report what it runs, and every origin restate what it wants.
func (t *term) announce() {
	members := t.Consensus.Members()
	t.queue.SetMembers(members)
	orders, answers := wire.Encode(wire.Orders{Epoch: t.epoch}), wire.Encode(wire.Answers{Epoch: t.epoch})
	for _, m := range members {
		t.Net.Send(m.ID, peer.Orders, orders)
		t.Net.Send(m.ID, peer.Answers, answers)
	}
}

func (t *term) tick(now time.Time) {
	if members := t.Consensus.Members(); !slices.Equal(members, t.members) {
		t.members = members
		t.queue.SetMembers(members)
	}
	if t.Ledger.Has(member.Version6) {
		t.queue.SetDegraded(t.Consensus.Degraded())
	}
	t.inbox.Publish(t.queue.Tick(now))
	t.feeder.setRoom(t.queue)
}

// post runs an event on the term's goroutine, unless the term ends first.
func (t *term) post(event func(now time.Time)) {
	select {
	case t.events <- event:
	case <-t.ctx.Done():
	}
}

// submit puts a command in the log, if this term still leads.
func (t *term) submit(command ledger.Command, done func(result any, err error)) {
	data, err := t.Ledger.Encode(command)
	if err != nil {
		done(nil, err)
		return
	}
	t.Consensus.Submit(t.epoch, data, done)
}

// carryOut encodes and sends, on a goroutine of its own.
func (t *term) carryOut(e queue.Effects) {
	for _, a := range e.Answers {
		if a.Message.Unrecorded != nil && !t.Ledger.Has(member.Version6) {
			a.Message.Unrecorded = nil
		}
		send(t.Net, peer.Answers, a)
	}
	if batch := e.Commit; batch != nil {
		t.submit(batch.Command, func(result any, _ error) {
			verdicts, _ := result.(*ledger.Result) // nil after an error
			go func() {
				after := t.inbox.Records(time.Now(), batch.KeysOfJobs())
				t.post(func(now time.Time) { t.queue.Committed(now, batch, verdicts, after) })
			}()
		})
	}
	for _, o := range e.Orders {
		send(t.Net, peer.Orders, o)
	}
	if len(e.Unread) > 0 {
		go t.inbox.PutBack(time.Now(), e.Unread) // it may have to read titles from the disk
	}
	for _, a := range e.Alarms {
		t.unlogged++
		if a.Benched || t.alarms.Allow() {
			t.Log.Error("a segment went wrong", "worker", a.Node, "segment", a.Key, "reason", a.Reason, "others_not_logged", t.unlogged-1)
			t.unlogged = 0
		}
	}
	t.feeder.note(&e)
	t.metrics.add(e.Counts)
}

func send[M any](net *peer.Network, ch peer.Channel, m queue.Addressed[M]) {
	if m.Wait == 0 {
		net.Send(m.To, ch, wire.Encode(m.Message))
	} else {
		net.SendWithin(m.To, ch, wire.Encode(m.Message), m.Wait)
	}
}

// overview describes every member, including those that have not reported in this epoch.
func (t *term) overview(now time.Time) wire.Overview {
	o := t.queue.Overview(now)
	missing, _ := t.missingBuilds(now)
	o.Failures = append(missing, o.Failures...)
	o.Carries = t.feeder.carries(t.queue.ReferenceSlots())
	reported := o.Nodes
	o.Nodes = nil
	for _, m := range t.Consensus.Members() {
		node := wire.NodeState{ID: m.ID}
		if i, ok := slices.BinarySearchFunc(reported, m.ID, func(n wire.NodeState, id member.ID) int { return int(n.ID) - int(id) }); ok {
			node = reported[i]
		}
		o.Nodes = append(o.Nodes, node)
	}
	return o
}
