// Package coordinator runs the scheduler: as the coordinator while this node leads Raft, and as a deputy while it holds
// a share. The coordinator of a cluster that has one share is that share's deputy.
//
// Packages queue, admission, holders and sharing make the decisions, and have no goroutines, clock or network. This
// package supplies those. For each epoch it starts an office (office.go), which keeps the members and the table of
// shares. For each lease of a share it starts a term (deputy.go, term.go), whose one goroutine takes rounds from the
// inbox and steps the queue. Other goroutines send the queue's messages, commit its claims and plan prewarm.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/media"
)

var (
	errNotCoordinator = errors.New("this node is not the coordinator")
	errNoShare        = errors.New("this node runs no queue")
)

// Consensus is the replicated log, as its leader and the deputies use it.
type Consensus interface {
	Leader() (member.ID, member.Epoch)
	Lag() time.Duration
	Barrier(context.Context) error
	OnLeader(func(member.ID, member.Epoch))
	OnLead(func(ctx context.Context, epoch member.Epoch))
	Submit(epoch member.Epoch, data []byte, done func(result any, err error))
	QuorumAge() time.Duration
	MajorityLikely() bool
	Degraded() member.Set
	Resign(context.Context) error
	Members() []member.Member
}

// Ledger is what the coordinator reads of the replicated state.
type Ledger interface {
	TicketKey() []byte
	Upgraded() bool
	inbox.Ledger
	sharing.Ledger
	Setting(name string) ([]byte, bool)
	Settings(prefix string) []ledger.Setting
	Encode(ledger.Command) ([]byte, error)
	Shares() *share.Table
	Boot(member.ID) member.Boot
	Watch(func(ledger.Change))
}

// Config wires a Coordinator.
type Config struct {
	Self      member.ID
	Boot      member.Boot
	Net       *peer.Network
	Consensus Consensus
	Ledger    Ledger
	Commit    *commit.Client
	Cost      func(encode.Part) encode.Cost
	Prewarm   func() bool // whether to warm the catalogue in the background, if set; pinned titles are warmed either way
	// Played, if set, gives those of some titles whose video any node has lately sent.
	Played     func(context.Context, []media.TitleID) []media.TitleID
	HasArchive func() bool // whether saved segments are written to one, if set
	// HasCopies, if set, asks a title's holders whether its saved segments still exist.
	HasCopies func(ctx context.Context, id media.TitleID, prepared bool) bool
	Log       *slog.Logger
	// Fleet is what this node last heard from any coordinator.
	Fleet func() wire.Fleet
	// Metrics gets wick_segments_saved_total, among others.
	Metrics prometheus.Registerer
	// StaleEpoch is wick_stale_epoch_rejections_total, which the worker adds to as well.
	StaleEpoch prometheus.Counter
}

// Coordinator waits for this node to lead, or to be given a share.
type Coordinator struct {
	Config
	metrics metrics
	office  atomic.Pointer[office]
	term    atomic.Pointer[term]
	changed chan struct{} // says that the node may hold another share now

	predecessor atomic.Uint32 // the last other node that led
}

// New returns a coordinator. It runs no queue until Run is called.
func New(config Config) *Coordinator {
	c := &Coordinator{Config: config, metrics: newMetrics(config.Metrics, config.StaleEpoch), changed: make(chan struct{}, 1)}
	c.Net.Handle(peer.Uplink, c.receive)
	c.Net.OpenChannelToWorkers(peer.Uplink)
	c.answerOperators()
	c.Ledger.Watch(func(change ledger.Change) {
		if change.Shares || change.Restored {
			c.noteChange()
		}
		if t := c.term.Load(); t != nil && change.Pruned {
			keys := slices.Clone(change.Moved)
			go t.post(func(time.Time) { t.queue.Pruned(keys) })
		}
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
	o := newOffice(ctx, c, epoch)
	c.office.Store(o)
	c.noteChange()
	context.AfterFunc(ctx, func() {
		c.office.CompareAndSwap(o, nil)
		c.noteChange()
	})
	o.run()
	c.Log.Info("no longer the coordinator", "epoch", epoch)
}

// receive runs on the sender's connection.
func (c *Coordinator) receive(from member.ID, data []byte) {
	var m wire.Uplink
	if err := wire.Decode(data, &m); err != nil {
		c.Log.Warn("dropped a message to the coordinator", "from", from, "error", err)
		return
	}
	if from.Role() == member.RoleWorker { // it serves no viewers, and must neither book their slots nor pass for a deputy
		m = wire.Uplink{Report: m.Report, Results: m.Results, Share: m.Share}
	}
	now := time.Now()
	if o := c.office.Load(); o != nil {
		o.receive(now, from, &m)
	}
	t := c.term.Load()
	if t != nil && m.Briefing != nil {
		t.link.Hear(m.Briefing)
	}
	if t != nil && m.Share == t.inbox.Authority().Share {
		t.receive(now, from, &m)
	}
}

func (o *office) receive(now time.Time, from member.ID, m *wire.Uplink) {
	o.holders.Hear(now, from, m)
	if m.Report != nil && !m.Report.FollowsShares && o.Ledger.Shares().Divided() {
		o.complain.Do(func() {
			o.Log.Warn("a worker stays idle", "worker", from, "host", m.Report.Host, "reason", queue.TooOldForShares)
		})
	}
	if m.Load == nil {
		return
	}
	if b := o.brief(m.Load); b != nil {
		o.Net.Send(from, peer.Uplink, wire.Encode(wire.Uplink{Briefing: b}))
	}
}

// receive answers a heartbeat at once, and leaves the rest of a demand to its reader.
func (t *term) receive(now time.Time, from member.ID, m *wire.Uplink) {
	if m.Demand != nil && m.Demand.Sent > 0 {
		t.Net.SendSoon(from, peer.Answers, wire.Encode(t.inbox.Heartbeat(now, m.Demand, t.quorumAge(now))))
	}
	if m.Demand != nil {
		t.readers.add(t.ctx, unreadDemand{from: from, arrived: now, demand: m.Demand})
		m.Demand = nil
	}
	if m.Report == nil && len(m.Results) == 0 {
		return
	}
	if m.Report != nil && from == t.Self {
		m.Report.Slots = max(0, m.Report.Slots-len(t.Net.Members())/nodesPerSlot)
	}
	if t.inbox.Put(now, from, m) {
		t.wake()
	}
}

// submit puts a command in the log, if this node still leads in the epoch.
func (c *Coordinator) submit(epoch member.Epoch, command ledger.Command, done func(result any, err error)) {
	data, err := c.Ledger.Encode(command)
	if err != nil {
		done(nil, err)
		return
	}
	c.Consensus.Submit(epoch, data, done)
}
