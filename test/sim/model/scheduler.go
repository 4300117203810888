package model

import (
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/holders"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// SchedulerHost is what surrounds a member that may lead, or be a deputy.
type SchedulerHost interface {
	Clock
	// Shares is the table in the node's ledger, and Members has the boots from there.
	Shares() *share.Table
	Members() []sharing.Candidate
	// QuorumAge is the time since a majority last followed this node.
	QuorumAge() time.Duration
	// Uplink is WorkerHost's. Brief goes to a deputy.
	Uplink(m *wire.Uplink, hurry bool) bool
	Brief(to member.ID, m *wire.Uplink)
	// WriteShares proposes a table, and calls done once the node's ledger has the outcome, or that is unknown.
	WriteShares(table *share.Table, done func())
	// NewQueue calls NewCoordinator.
	NewQueue(config queue.Config) *Coordinator
}

// Scheduler is one process's office and queue, either of which it may lack.
type Scheduler struct {
	Office      *Office
	Coordinator *Coordinator

	host SchedulerHost
	seat sharing.Seat
}

// Office is one epoch of a coordinator.
type Office struct {
	Epoch    member.Epoch
	Director *sharing.Director
	holders  *holders.List
}

// NewScheduler returns one that neither leads nor has a share.
func NewScheduler(host SchedulerHost, self member.ID, boot member.Boot) *Scheduler {
	return &Scheduler{host: host, seat: sharing.Seat{Self: self, Boot: boot}}
}

// Lead begins an epoch.
func (s *Scheduler) Lead(epoch member.Epoch, policy sharing.Policy) {
	now := s.host.Time()
	o := &Office{Epoch: epoch, Director: sharing.New(now, s.seat.Self, epoch, policy, s.host.Shares()), holders: holders.New(now)}
	o.holders.SetMembers(s.members(), nil)
	s.Office = o
	s.Follow()
	s.review(o)
	s.keepCounting(o)
}

func (s *Scheduler) members() (members []member.Member) {
	for _, c := range s.host.Members() {
		members = append(members, c.Member)
	}
	return members
}

// StepDown ends an epoch, unless another has begun.
func (s *Scheduler) StepDown(epoch member.Epoch) {
	if s.Office != nil && s.Office.Epoch == epoch {
		s.Office = nil
		s.Follow()
	}
}

// Follow starts and stops the queue as the table says. The host calls it after that changes.
func (s *Scheduler) Follow() {
	var leads member.Epoch
	if s.Office != nil {
		leads = s.Office.Epoch
	}
	keep, begin := s.seat.Review(s.host.Shares(), leads)
	if !keep {
		s.Coordinator = nil
	}
	if begin != nil {
		s.Coordinator = s.host.NewQueue(*begin)
		s.Coordinator.begin(s)
	}
}

func (s *Scheduler) keepCounting(o *Office) {
	if s.Office == o {
		o.holders.Count(s.host.Time())
		s.host.After(wire.LoadEvery, func() { s.keepCounting(o) })
	}
}

func (s *Scheduler) review(o *Office) {
	if s.Office != o {
		return
	}
	again := func() {
		o.Director.Follow(s.host.Time(), s.host.Shares())
		s.host.After(sharing.ReviewEvery, func() { s.review(o) })
	}
	now, members := s.host.Time(), s.host.Members()
	fit := o.holders.Fit(now)
	for i := range members {
		c := &members[i]
		c.Fit, c.Troubled = fit.Has(c.ID), o.holders.Troubled(c.ID)
		if c.ID == s.seat.Self {
			c.Boot = s.seat.Boot
		}
	}
	o.Director.Follow(now, s.host.Shares())
	if next := o.Director.Review(now, members); next != nil {
		s.host.WriteShares(next, again)
	} else {
		again()
	}
}

// Receive takes a node's message. It returns the queue, if the host should wake that.
func (s *Scheduler) Receive(from member.ID, m *wire.Uplink) *Coordinator {
	if s.Office != nil {
		s.Office.holders.Hear(s.host.Time(), from, m)
		if b := s.brief(m.Load); b != nil {
			s.host.Brief(from, &wire.Uplink{Briefing: b})
		}
	}
	c := s.Coordinator
	if c != nil && m.Briefing != nil {
		c.link.Hear(m.Briefing)
	}
	if c != nil && m.Share == c.inbox.Authority().Share && c.receive(from, m) {
		return c
	}
	return nil
}

func (s *Scheduler) brief(load *wire.Load) *wire.Briefing {
	o, now := s.Office, s.host.Time()
	if load == nil || !o.Director.Hear(now, load) {
		return nil
	}
	return o.Director.Brief(load, o.holders.Count(now), s.host.QuorumAge())
}

// hasOnlyShare reports whether the queue is that of a coordinator whose cluster has no other.
func (c *Coordinator) hasOnlyShare() bool {
	o := c.node.Office
	return o != nil && o.Epoch == c.inbox.Authority().Epoch && !c.node.host.Shares().Divided()
}

func (c *Coordinator) quorumAge() time.Duration {
	if c.hasOnlyShare() {
		return c.node.host.QuorumAge()
	}
	return c.link.QuorumAge(c.host.Time())
}

// pulse ticks the queue, with the coordinator's latest word.
func (c *Coordinator) pulse(now time.Time) {
	was := c.Queue.Authority()
	c.Queue.Follow(c.node.host.Shares())
	if c.hasOnlyShare() {
		c.Queue.SetCensus(c.node.Office.holders.Count(now))
		c.inbox.Publish(c.Queue.Tick(now))
	} else {
		c.Queue.SetCensus(c.link.Census())
		c.inbox.Publish(c.link.Widen(c.Queue.Tick(now)))
	}
	if !c.link.IsDue(now) && c.Queue.Authority() == was {
		return
	}
	load := c.link.Send(now, c.Queue.Load(now))
	if c.node.Office == nil {
		c.node.host.Uplink(&wire.Uplink{Load: load}, true)
	} else if b := c.node.brief(load); b != nil {
		c.link.Hear(b)
	}
}

// Addressee is the node that a message goes to, by what its sender knows.
func Addressee(m *wire.Uplink, table *share.Table, leader member.ID, epoch member.Epoch) member.ID {
	if m.Holder != nil || m.Load != nil {
		return leader
	}
	return table.Holder(m.Share, leader, epoch).Deputy
}
