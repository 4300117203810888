package model

import (
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Clock is one process's time.
type Clock interface {
	Time() time.Time
	// After runs something later, unless the process has died by then.
	After(delay time.Duration, run func())
}

// CoordinatorHost is what surrounds a coordinator.
type CoordinatorHost interface {
	Clock
	Order(to member.ID, orders wire.Orders, hurry bool)
	Answer(to member.ID, answers wire.Answers, hurry bool)
	// Commit proposes a batch. done gets nil if the outcome is unknown.
	Commit(batch *queue.Batch, done func(*ledger.Result))
	// Decided sees the effects of a round, and how many things it heard or said. It returns the time that the round
	// takes, after which the effects are carried out.
	Decided(effects *queue.Effects, things int) time.Duration
}

// Ledger is what a coordinator reads of the replicated state.
type Ledger interface {
	inbox.Ledger
	sharing.Ledger
}

// Coordinator drives the queue of one lease of a share.
type Coordinator struct {
	Queue   *queue.Queue
	Planner *prewarm.Planner

	host   CoordinatorHost
	node   *Scheduler
	link   *sharing.Link
	ledger Ledger
	titles sharing.Titles // the planner's
	inbox  *inbox.Inbox
	posted []func(now time.Time) (things int) // for the next round

	nextTick  time.Time
	busyUntil time.Time // when the last round ends
	nextRound time.Time // zero if none is scheduled
}

// NewCoordinator returns a coordinator that has yet to begin.
func NewCoordinator(host CoordinatorHost, l Ledger, config queue.Config) *Coordinator {
	now := host.Time()
	return &Coordinator{
		Queue: queue.New(now, config), ledger: l, link: sharing.NewLink(now, config.Lease),
		host: host, inbox: inbox.New(now, config.Epoch, l, costWithDecoders), nextTick: now, busyUntil: now,
	}
}

// Decoded begins the id of a stand-in title for which the queue makes runs, as if its encoder kept a decoder.
const Decoded = "decoded"

func costWithDecoders(p encode.Part) encode.Cost {
	cost := Cost(p)
	if strings.HasPrefix(string(p.Key.Title), Decoded) {
		cost.Memory = 1
	}
	return cost
}

// begin announces the queue to the members, and runs the first round.
func (c *Coordinator) begin(node *Scheduler) {
	c.node = node
	members, table, own := node.members(), node.host.Shares(), c.Queue.Authority()
	for _, m := range members {
		if table.OfWorker(m.ID) == own.Share {
			c.host.Order(m.ID, wire.OrdersOf(own), true)
		}
		c.host.Answer(m.ID, wire.AnswersOf(own), true)
	}
	c.Queue.SetMembers(members)
	c.inbox.Publish(inbox.Pulse{At: c.host.Time(), Authority: own})
	c.followTitles()
	c.round()
}

// Lasts reports whether its node still runs the queue.
func (c *Coordinator) Lasts() bool { return c.node.Coordinator == c }

// followTitles begins a planner for the share's titles, if those have changed.
func (c *Coordinator) followTitles() {
	if titles := sharing.TitlesOf(c.node.host.Shares(), c.Queue.Authority().Share); c.Planner == nil || titles != c.titles {
		c.Planner, c.titles = prewarm.New(c.host.Time(), titles.Within(c.ledger)), titles
	}
}

// Keep gives the settings that the planner has for the ledger.
func (c *Coordinator) Keep() []ledger.Setting { return c.titles.Kept(c.Planner.Keep(c.host.Time())) }

// receive takes a node's message, and reports whether the host should call Wake.
func (c *Coordinator) receive(from member.ID, m *wire.Uplink) (pressing bool) {
	if m.Demand != nil && m.Demand.Sent > 0 {
		c.host.Answer(from, c.inbox.Heartbeat(c.host.Time(), m.Demand, c.quorumAge()), false)
	}
	return c.inbox.Put(c.host.Time(), from, m)
}

// Wake begins a round as soon as the last one has ended.
func (c *Coordinator) Wake() { c.wakeAt(c.host.Time()) }

// Feed gives the queue the prewarm that it has room for.
func (c *Coordinator) Feed() error {
	c.followTitles()
	keys, err := c.Planner.Next(c.host.Time(), c.Queue.PrewarmRoom(media.Prewarm))
	if len(keys) > 0 {
		c.Prewarm(keys)
	}
	return err
}

// Prewarm queues some segments as prewarm.
func (c *Coordinator) Prewarm(keys []media.Key) {
	segments := c.inbox.Look(c.host.Time(), keys)
	c.post(func(now time.Time) int {
		c.Queue.Prewarm(now, media.Prewarm, segments)
		return len(segments)
	})
}

func (c *Coordinator) post(event func(now time.Time) int) {
	c.posted = append(c.posted, event)
	c.Wake()
}

// wakeAt has a round begin no later than a moment, or as soon after it as the last one has ended.
func (c *Coordinator) wakeAt(moment time.Time) {
	if moment.Before(c.busyUntil) {
		moment = c.busyUntil
	}
	if !c.nextRound.IsZero() && !moment.Before(c.nextRound) {
		return
	}
	c.nextRound = moment
	c.host.After(moment.Sub(c.host.Time()), func() {
		if c.nextRound.Equal(moment) && c.Lasts() {
			c.round()
		}
	})
}

func (c *Coordinator) round() {
	now, things := c.host.Time(), 0
	for _, event := range c.posted {
		things += event(now)
	}
	c.posted, c.nextRound = nil, time.Time{}
	round := c.inbox.Take(now)
	c.Queue.Take(now, round)
	if !now.Before(c.nextTick) {
		c.nextTick = now.Add(queue.TickEvery)
		c.pulse(now)
	}
	effects := c.Queue.Step(now)

	things += len(round.Results) + len(round.Reports) + len(round.Arrivals) + len(round.Asks) + len(effects.Orders)
	took := c.host.Decided(&effects, things)
	c.busyUntil = now.Add(took)
	c.link.Worked(took)
	if effects.Any() {
		c.host.After(took, func() { c.carryOut(&effects) })
	}
	c.wakeAt(c.nextTick)
	if round.More {
		c.wakeAt(now)
	} else if effects.Wake > 0 {
		c.wakeAt(now.Add(effects.Wake))
	}
}

func (c *Coordinator) carryOut(e *queue.Effects) {
	for _, a := range e.Answers {
		c.host.Answer(a.To, a.Message, a.Wait == 0)
	}
	if e.Commit != nil {
		c.commit(e.Commit)
	}
	for _, o := range e.Orders {
		c.host.Order(o.To, o.Message, o.Wait == 0)
	}
	c.inbox.PutBack(c.host.Time(), e.Unread)
	for _, v := range e.Admitted {
		c.Planner.Arrived(c.host.Time(), v.Title, v.Rungs)
	}
	for _, key := range e.Missed {
		c.Planner.Missed(key)
	}
	for _, rest := range e.Rests {
		c.Planner.Rest(rest.Title, rest.Until)
	}
}

func (c *Coordinator) commit(batch *queue.Batch) {
	c.host.Commit(batch, func(result *ledger.Result) {
		after := c.inbox.Records(c.host.Time(), batch.KeysOfJobs())
		c.post(func(now time.Time) int {
			c.Queue.Committed(now, batch, result, after)
			return len(after)
		})
	})
}
