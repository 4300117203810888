// Package worker carries out one node's leases, with real encoders and disks.
//
// Package gate decides which part runs on which slots. The Worker gives it each event under one lock, such as
// orders from the coordinator or the end of an encode, and then carries out the gate's effects (effects.go). It
// starts, suspends and cancels encodes, joins a segment's parts, stores two copies, and sends the claim. It also
// reports to the coordinator several times a second, which renews its leases.
package worker

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/dispatch/gate"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
)

// Leadership says who the coordinator is.
type Leadership interface {
	Leader() (member.ID, member.Epoch)
}

// Copies stores segments on two nodes.
type Copies interface {
	Save(ctx context.Context, key media.Key, body []byte, priority media.Priority, origin member.ID) (saved.Claim, error)
	SendAhead(to member.ID, key media.Key, part int, output []byte)
	LeavePart(ctx context.Context, at member.ID, key media.Key, part int, output []byte) error
	CollectPart(ctx context.Context, from member.ID, key media.Key, part int) ([]byte, error)
	OnAwaitHost(func(media.Key))
	Peers() iter.Seq[member.ID]
	Tight() bool
}

// Config wires a Worker.
type Config struct {
	Slots     int
	Memory    int64 // bytes that encodes may hold; 0 sets no limit
	Net       *peer.Network
	Consensus Leadership
	// Shares, if set, gives the table of shares as this node knows it.
	Shares  func() *share.Table
	Encoder encode.Encoder
	Copies  Copies
	Audit   *audit.Auditor
	// Unavailable, if set, says why the node may take no work, or "" if it may.
	Unavailable func() string
	// Notice, if set, says what else an operator should know of the node, or "".
	Notice func() string
	// Host, Zone and Needed are set on a worker that is no member. Needed lists the encoders that the most popular titles
	// need. A worker that has none of them takes no work, or admission would count slots that no viewer can use.
	Host   string
	Zone   string
	Needed func() []string
	// Holder is set on a member. Its heartbeat shares a message with each report.
	Holder func() wire.Holder
	Log    *slog.Logger
	// Metrics gets wick_encodes_total and wick_encode_slot_seconds_total.
	Metrics prometheus.Registerer
	// StaleEpoch is wick_stale_epoch_rejections_total, which the coordinator adds to as well.
	StaleEpoch prometheus.Counter
}

// Worker encodes and stores the segments that it holds leases on.
type Worker struct {
	Config
	ctx     context.Context // ends with Run
	stop    context.CancelFunc
	encodes prometheus.Counter

	mu       sync.Mutex
	gate     *gate.Gate
	tasks    map[gate.TaskID]encode.Task
	builds   builds
	workload workload
	to       [share.Max]wire.Addressee
	results  []wire.Result // that linger
	local    map[media.Key]*localWait
	ticks    int
	polling  bool
	presence wire.Presence
}

// New returns a worker, which takes leases once Run is called.
func New(c Config) *Worker {
	w := &Worker{Config: c, tasks: map[gate.TaskID]encode.Task{}, local: map[media.Key]*localWait{}}
	w.gate = gate.New(gate.Config{Self: c.Net.Self(), Slots: c.Slots, Memory: c.Memory, Cost: c.Encoder.Cost, Uncallable: c.Net.Self().Role() == member.RoleWorker})
	if w.Shares == nil {
		w.Shares = func() *share.Table { return nil }
	}
	w.ctx, w.stop = context.WithCancel(context.Background())
	w.register()
	c.Copies.OnAwaitHost(func(key media.Key) {
		w.event(func(now time.Time) { w.gate.AwaitsHost(now, key) })
	})
	c.Net.Handle(peer.Orders, w.obey)
	peer.HandleCall(c.Net, partPath, w.receivePart)
	c.Net.OpenToWorkers("POST " + partPath)
	peer.HandleCall(c.Net, makePath, w.makeForPeer)
	return w
}

// Run reports to the coordinator until ctx ends, and then drops all work.
func (w *Worker) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(w.testEncoder)
	defer wg.Wait()
	ticker := time.NewTicker(wire.ReportEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			w.tick()
		case <-ctx.Done():
			w.stop()
			w.mu.Lock()
			defer w.mu.Unlock()
			for _, task := range w.tasks {
				task.Cancel()
			}
			return
		}
	}
}

// Report sends a report at once, as a new coordinator needs.
func (w *Worker) Report() {
	w.event(func(now time.Time) { w.tell(now, nil, true, true) })
}

func (w *Worker) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.gate.Follow(now, w.Shares())
	w.resumeLocal(now)
	w.poll(now)
	effects := w.gate.Effects()
	w.carryOut(now, effects)
	w.ticks++
	skipped := w.sparse() && w.ticks%2 == 0
	if !effects.Report && !skipped {
		w.tell(now, nil, true, false)
	}
}

// sparse reports whether the coordinator has so many workers that each should skip every other report.
func (w *Worker) sparse() bool { return w.gate.Linger() >= 2*wire.ReportEvery }

// poll tells the gate how its tasks are getting on.
func (w *Worker) poll(now time.Time) {
	for id, task := range w.tasks {
		w.gate.Progressed(now, id, task.Progress())
	}
	w.gate.Tick(now)
}

// event gives the gate one event and carries out its effects.
func (w *Worker) event(give func(now time.Time)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() == nil {
		now := time.Now()
		w.gate.Follow(now, w.Shares())
		give(now)
		w.carryOut(now, w.gate.Effects())
	}
}

func (w *Worker) obey(from member.ID, data []byte) {
	var orders wire.Orders
	if err := wire.Decode(data, &orders); err != nil {
		w.Log.Warn("dropped a message from the coordinator", "from", from, "error", err)
		return
	}
	w.event(func(now time.Time) {
		_, epoch := w.Consensus.Leader()
		w.gate.Observe(epoch)
		if w.gate.Obey(now, orders) {
			w.to[orders.Share].Hear(now, from, orders.Authority().Lease)
		} else if orders.Share == w.gate.Share() || orders.Epoch < epoch { // any other is for a share that it has yet to join
			w.StaleEpoch.Add(float64(len(orders.Grants) + len(orders.Releases)))
			w.Log.Info("rejected orders of a deposed epoch or an ended lease",
				"from", from, "epoch", orders.Epoch, "grants", len(orders.Grants), "releases", len(orders.Releases))
		}
	})
}

// tell sends results, and a report if one is called for, to the queue of the worker's share.
func (w *Worker) tell(now time.Time, results []wire.Result, report, hurry bool) {
	leader, epoch := w.Consensus.Leader()
	w.gate.Observe(epoch) // a new coordinator needs a whole report
	n, table := w.gate.Share(), w.Shares()
	deputy := w.to[n].Of(now, table.Holder(n, leader, epoch))
	w.results = append(w.results, results...)
	if !report && !hurry && w.gate.Linger() >= wire.ReportEvery { // they go with the next report
		return
	}
	m := wire.Uplink{Results: w.results, Share: n}
	w.results = nil
	if report && w.builds.tested {
		m.Report = w.report(now)
	}
	if m.Report != nil && w.Holder != nil && table.Divided() && leader != deputy && leader != member.None {
		w.Net.SendSoon(leader, peer.Uplink, wire.Encode(wire.Uplink{Holder: &m.Report.Holder}))
	}
	switch {
	case deputy == member.None, m.Report == nil && len(m.Results) == 0:
	case hurry, m.Report != nil && w.gate.Linger() > 0: // the report takes along what has lingered
		w.Net.Send(deputy, peer.Uplink, wire.Encode(m))
	default:
		w.Net.SendWithin(deputy, peer.Uplink, wire.Encode(m), w.gate.Linger())
	}
}

func (w *Worker) report(now time.Time) *wire.Report {
	r := &wire.Report{Builds: w.builds.names, Tight: w.Copies.Tight(), Erred: w.Audit.Erred(), Host: w.Host, Zone: w.Zone, Presence: w.presence}
	w.gate.Describe(now, r)
	r.Sparse = w.sparse()
	if w.Holder != nil {
		r.Holder = w.Holder()
	}
	switch {
	case r.Disk.Stalled: // a node whose disk is only full still encodes for others
		r.Fault = r.Disk.Fault
	case len(w.builds.names) == 0:
		r.Fault = "no encoder works: " + w.builds.problem
	case w.lacksNeededBuilds():
		r.Fault = "it lacks the encoder that the titles need: " + cmp.Or(w.builds.problem, strings.Join(w.Needed(), ", "))
	default:
		r.Notice = w.builds.problem
		if w.Notice != nil {
			r.Notice = cmp.Or(r.Notice, w.Notice())
		}
		if w.Unavailable != nil {
			r.Fault = w.Unavailable()
		}
	}
	return r
}
