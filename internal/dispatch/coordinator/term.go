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
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// nodesPerSlot is how many nodes cost the coordinator one of its own slots. Without cores to
// spare it would fall behind, and with it every start.
const nodesPerSlot = 250

// A term is one lease of one share. One goroutine owns its queue.
//
// It never checks that the lease still stands before it acts, since that could change a moment later.
// Workers and the ledger check that.
type term struct {
	*Coordinator
	ctx        context.Context
	firstEpoch member.Epoch // in which the lease was given
	readers    demandReaders
	link       *sharing.Link
	inbox      *inbox.Inbox
	mail       chan struct{} // says that the inbox has something that should not wait for a tick
	events     chan func(now time.Time)
	outbox     chan queue.Effects
	queue      *queue.Queue
	feeder     *feeder
	builds     map[string]needed
	members    []member.Member
	// A library that has gone fails title after title, so only some failures are logged.
	alarms   *rate.Limiter
	unlogged int
}

func newTerm(ctx context.Context, c *Coordinator, config queue.Config) *term {
	now, reads, table := time.Now(), newContainedLedger(c.Ledger, c.Log), c.Ledger.Shares()
	config.Policy = queue.DefaultPolicy()
	if !table.Divided() {
		config.Fleet, config.Predecessor = c.Fleet(), member.ID(c.predecessor.Swap(0))
	}
	t := &term{
		Coordinator: c, ctx: ctx, firstEpoch: config.Epoch, inbox: inbox.New(now, config.Epoch, reads, c.Cost), mail: make(chan struct{}, 1),
		events: make(chan func(time.Time), 64), outbox: make(chan queue.Effects, 64), queue: queue.New(now, config),
		link: sharing.NewLink(now, config.Lease), readers: newDemandReaders(), feeder: &feeder{}, alarms: rate.NewLimiter(rate.Every(10*time.Second), 20),
	}
	t.queue.Follow(table)
	t.inbox.Publish(inbox.Pulse{At: now, Authority: t.queue.Authority()})
	return t
}

func (t *term) run() {
	var wg sync.WaitGroup
	defer t.metrics.unbuilt.Set(0)
	defer wg.Wait()
	defer close(t.outbox)
	wg.Go(t.feedPrewarm)
	wg.Go(t.listBuilds)
	wg.Go(t.askForPlays)
	wg.Go(t.watchdog)
	wg.Go(func() { t.readers.run(t.ctx, t.readDemand) })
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
		t.link.Worked(ended.Sub(now))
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

// watchdog hands the cluster to another node if the queue hangs while consensus works. One share of several is
// given to another deputy for its silence.
func (t *term) watchdog() {
	// After a pause of the whole process, the queue needs a moment to show that it lives.
	for was := false; sleep.For(t.ctx, inbox.HungAfter/4); {
		hung := t.inbox.Hung(time.Now())
		if hung && was && t.soleOffice() != nil {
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
	own, table := t.queue.Authority(), t.Ledger.Shares()
	orders, answers := wire.Encode(wire.OrdersOf(own)), wire.Encode(wire.AnswersOf(own))
	for _, m := range members {
		if table.OfWorker(m.ID) == own.Share {
			t.Net.Send(m.ID, peer.Orders, orders)
		}
		t.Net.Send(m.ID, peer.Answers, answers)
	}
}

func (t *term) tick(now time.Time) {
	if members := t.Consensus.Members(); !slices.Equal(members, t.members) {
		t.members = members
		t.queue.SetMembers(members)
	}
	t.pulse(now)
	t.feeder.setRoom(t.queue)
}

// post runs an event on the term's goroutine, unless the term ends first.
func (t *term) post(event func(now time.Time)) {
	select {
	case t.events <- event:
	case <-t.ctx.Done():
	}
}

// carryOut encodes and sends, on a goroutine of its own.
func (t *term) carryOut(e queue.Effects) {
	for _, a := range e.Answers {
		send(t.Net, peer.Answers, a)
	}
	if batch := e.Commit; batch != nil {
		t.propose(batch.Command, func(result *ledger.Result) { go t.committed(batch, result) })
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

// overview describes the share.
func (t *term) overview(now time.Time) wire.Overview {
	o := t.queue.Overview(now)
	missing, _ := t.missingBuilds(now)
	o.Failures = append(missing, o.Failures...)
	o.Carries = t.feeder.carries(t.queue.ReferenceSlots())
	o.Prepared = t.feeder.prepared()
	return o
}
