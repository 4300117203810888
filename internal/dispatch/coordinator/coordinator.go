// Package coordinator runs the scheduler on whichever node leads Raft, for as long as it does.
//
// Packages queue and admission make the decisions, and have no goroutines, clock or network. This package supplies
// those. For each epoch it starts a term (term.go), whose one goroutine takes rounds from the inbox and steps the
// queue. Other goroutines send the queue's messages, commit its claims and plan prewarm.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

var errNotCoordinator = errors.New("this node is not the coordinator")

// Consensus is the replicated log, as its leader uses it.
type Consensus interface {
	OnLeader(func(member.ID, member.Epoch))
	OnLead(func(ctx context.Context, epoch member.Epoch))
	Submit(epoch member.Epoch, data []byte, done func(result any, err error))
	QuorumAge() time.Duration
	Degraded() member.Set
	Resign(context.Context) error
	Members() []member.Member
}

// Ledger is what the coordinator reads of the replicated state.
type Ledger interface {
	Has(member.Version) bool
	TicketKey() []byte
	inbox.Ledger
	prewarm.Ledger
	Setting(name string) ([]byte, bool)
	Settings(prefix string) []ledger.Setting
	Encode(ledger.Command) ([]byte, error)
}

// Config wires a Coordinator.
type Config struct {
	Self      member.ID
	Net       *peer.Network
	Consensus Consensus
	Ledger    Ledger
	Cost      func(encode.Part) encode.Cost
	Prewarm   bool // warm the catalogue in the background; pinned titles are warmed either way
	Log       *slog.Logger
	// Fleet is what this node last heard from any coordinator.
	Fleet func() wire.Fleet
	// Metrics gets wick_segments_saved_total, among others.
	Metrics prometheus.Registerer
	// StaleEpoch is wick_stale_epoch_rejections_total, which the worker adds to as well.
	StaleEpoch prometheus.Counter
}

// Coordinator waits for this node to lead.
type Coordinator struct {
	Config
	metrics metrics
	term    atomic.Pointer[term]

	predecessor atomic.Uint32 // the last other node that led
}

// New returns a coordinator. It needs no running: consensus starts and ends each term.
func New(config Config) *Coordinator {
	c := &Coordinator{Config: config, metrics: newMetrics(config.Metrics, config.StaleEpoch)}
	c.Net.Handle(peer.Uplink, c.receive)
	peer.HandleCall(c.Net, wire.OverviewPath, func(ctx context.Context, _ member.ID, _ struct{}) (wire.Overview, error) {
		return c.informedOverview(ctx)
	})
	c.Net.OpenChannelToWorkers(peer.Uplink)
	peer.HandleCall(c.Net, wire.WorkersPath, func(ctx context.Context, _ member.ID, _ struct{}) ([]wire.NodeState, error) {
		return inspect(ctx, c, func(t *term, now time.Time) []wire.NodeState { return t.queue.Guests(now) })
	})
	peer.HandleCall(c.Net, wire.JobsPath, func(ctx context.Context, _ member.ID, id media.TitleID) ([]wire.JobState, error) {
		return inspect(ctx, c, func(t *term, _ time.Time) []wire.JobState { return t.queue.Jobs(id) })
	})
	c.Consensus.OnLeader(func(id member.ID, _ member.Epoch) {
		if id != member.None && id != c.Self {
			c.predecessor.Store(uint32(id))
		}
	})
	c.Consensus.OnLead(c.lead)
	return c
}

func (c *Coordinator) lead(ctx context.Context, epoch member.Epoch) {
	c.Log.Info("became the coordinator", "epoch", epoch)
	t := newTerm(ctx, c, epoch)
	c.term.Store(t)
	defer c.term.CompareAndSwap(t, nil)
	t.run()
	c.metrics.unbuilt.Set(0)
	c.Log.Info("no longer the coordinator", "epoch", epoch)
}

// receive runs on the sender's connection. It answers a heartbeat at once, and leaves the rest of a demand to its reader.
func (c *Coordinator) receive(from member.ID, data []byte) {
	t := c.term.Load()
	if t == nil {
		return
	}
	var m wire.Uplink
	if err := wire.Decode(data, &m); err != nil {
		c.Log.Warn("dropped a message to the coordinator", "from", from, "error", err)
		return
	}
	if from.Role() == member.RoleWorker { // it serves no viewers, and must not book their slots
		m.Demand = nil
	}
	now := time.Now()
	if m.Demand != nil && m.Demand.Sent > 0 {
		c.Net.SendSoon(from, peer.Answers, wire.Encode(t.inbox.Heartbeat(now, m.Demand, c.Consensus.QuorumAge())))
	}
	if m.Demand != nil {
		t.readers.add(t.ctx, unreadDemand{from: from, arrived: now, demand: m.Demand})
		m.Demand = nil
	}
	if m.Report == nil && len(m.Results) == 0 {
		return
	}
	if m.Report != nil && from == c.Self {
		m.Report.Slots = max(0, m.Report.Slots-len(c.Net.Members())/nodesPerSlot)
	}
	if t.inbox.Put(now, from, &m) {
		t.wake()
	}
}

// informedOverview waits until every live node has had time to report, since one that has not would show as down.
func (c *Coordinator) informedOverview(ctx context.Context) (wire.Overview, error) {
	for {
		o, err := inspect(ctx, c, func(t *term, now time.Time) *wire.Overview {
			if !t.queue.Informed(now) {
				return nil
			}
			return new(t.overview(now))
		})
		switch {
		case err != nil:
			return wire.Overview{}, err
		case o != nil:
			return *o, nil
		case !sleep.For(ctx, queue.TickEvery):
			return wire.Overview{}, ctx.Err()
		}
	}
}

// inspect reads the queue on its own goroutine.
func inspect[T any](ctx context.Context, c *Coordinator, read func(*term, time.Time) T) (value T, err error) {
	t := c.term.Load()
	if t == nil {
		return value, errNotCoordinator
	}
	reply := make(chan T, 1)
	t.post(func(now time.Time) { reply <- read(t, now) })
	select {
	case value = <-reply:
		return value, nil
	case <-t.ctx.Done():
		return value, errNotCoordinator
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
