package raft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

var (
	// ErrNotLeader means that nothing was done, because this node does not lead in that epoch.
	ErrNotLeader = errors.New("this node is not the leader")
	// ErrDeposed means that this node stopped leading first. The entry may yet be committed.
	ErrDeposed = errors.New("leadership ended before the entry was committed")
	// ErrBusy means that nothing was done, because too much is waiting to be committed or applied.
	ErrBusy = errors.New("the log is too far behind")
	// ErrClosed means that the node has stopped. An entry may yet be committed.
	ErrClosed = errors.New("consensus has stopped")
	// ErrRemoved is the failure of a node that was removed from the cluster.
	ErrRemoved = errors.New("this node was removed from the cluster")
)

// StateMachine is what the log is applied to. Flush and Snapshot run beside Apply.
type StateMachine interface {
	// Apply is called for every index in order. Data is nil for entries that are not commands, and
	// must not be modified. An error stops the node.
	Apply(index member.LogIndex, term member.Epoch, data []byte) (result any, err error)
	Applied() member.LogIndex
	// Flush makes all that was applied durable, and says through which index.
	Flush() (member.LogIndex, error)
	Snapshot() (member.LogIndex, io.ReadCloser, error)
	// Restore replaces the state with a snapshot, atomically. Unless Flush then reaches it, the node only observes.
	Restore(io.Reader) (member.LogIndex, error)
	// Footprint is a few bytes by which a machine that has applied at least as much can tell, however long
	// ago its log was compacted, that it has applied other entries. It may be empty, and then Contradicts nothing.
	Footprint() []byte
	Contradicts(footprint []byte) bool
}

// Network is the part of a peer.Network that consensus uses.
type Network interface {
	SetMembers([]member.Member)
	Introduce([]member.Member)
	Accepts(ctx context.Context, id member.ID) bool
	Send(to member.ID, ch peer.Channel, msg []byte)
	Handle(ch peer.Channel, handle func(from member.ID, msg []byte))
	Mux() *http.ServeMux
	Do(ctx context.Context, to member.ID, method, path string, body []byte) (*http.Response, error)
}

// Config describes one node.
type Config struct {
	Self  member.ID
	Dir   string          // the node's folder, in which consensus keeps its log and its history's mark
	Seeds []member.Member // the cluster file's members, which may be older or newer than the log's
	// Removed, if set, reports whether the state machine knows a node to have been removed. The
	// memberships of older releases don't tell.
	Removed func(member.ID) bool
	// SnapshotSize, if set, estimates the bytes of the state machine. The larger it is, the more log is kept.
	SnapshotSize func() int
	Net          Network
	Machine      StateMachine
	FS           vfs.FS                // optional
	Log          *slog.Logger          // optional
	Metrics      prometheus.Registerer // optional
}

// LogDir is the log's folder within the node's.
const LogDir = "raft"

// limits are sizes that tests make small.
type limits struct {
	segment   int // bytes in a log file
	log       int // the least bytes that compaction leaves on disk
	tail      int // bytes of applied entries kept in memory for followers
	relayFrom int // the number of followers from which all groups have relays
	fastLog   int // or the bytes a second that the leader would have to send: a fifth of a gigabit, which viewers need too
}

var defaultLimits = limits{segment: 1 << 20, log: 8 << 20, tail: 1 << 20, relayFrom: 256, fastLog: 25 << 20}

// maxBacklog bounds the bytes that wait for a stalled disk, state machine or majority.
const maxBacklog = 32 << 20

// Node is one member's part in consensus. Its methods are safe for concurrent use.
type Node struct {
	self         member.ID
	seeds        []member.Member
	removed      func(member.ID) bool
	snapshotSize func() int
	net          Network
	machine      StateMachine
	fs           vfs.FS
	dir          string
	disk         *wal.Log
	limits       limits
	log          *slog.Logger
	metrics      metrics

	ctx     context.Context
	stop    context.CancelCauseFunc
	stopped chan struct{}
	ready   chan struct{}
	isReady func()
	failed  chan error

	inbox     *mailbox[event]
	deaf      atomic.Bool // set while nobody reads the inbox
	writes    *mailbox[write]
	tasks     *mailbox[task]
	applied   watermark
	currentAt atomic.Pointer[time.Time] // see Lag
	proven    atomic.Uint64             // see replica.lead
	compact   chan struct{}
	compactAt atomic.Int64
	snapshots chan struct{} // a token for each snapshot being sent

	lineage  atomic.Pointer[lineage]
	split    split
	members  atomic.Pointer[membership]
	beyond   atomic.Pointer[membership] // a newer one that the node can't take yet; see learn
	diverged atomic.Bool
	observed atomic.Pointer[wal.Position] // nil unless the node observes
	readable readability
	fenced   atomic.Pointer[fence]
	leader   atomic.Pointer[leadership]
	watchers
	reads
	relay

	// Only the goroutine of live uses these. The disk follows them.
	state            wal.State
	storedMembership *membership
	boot             uint64       // drawn anew each time that the node rejoins
	bestLog          wal.Position // see onVerdict
	vainHandshakes   int          // restart handshakes in a row whose best log brought no leader
	anchor           *membership  // the latest that the log has committed, as of the last news
	toldBy           member.ID    // whom to ask next for a snapshot with the membership beyond
	agreed           leadership   // see agrees
	needsSnapshot    bool         // the log begins after the state machine ends; see replay
}

// Start opens the node's log and returns. It rejoins the cluster meanwhile; see Ready.
func Start(cfg Config) (*Node, error) { return start(cfg, cmp.Or(cfg.FS, vfs.Default), defaultLimits) }

func start(cfg Config, fs vfs.FS, limits limits) (*Node, error) {
	if cfg.Self == member.None || cfg.Dir == "" || cfg.Net == nil || cfg.Machine == nil {
		return nil, errors.New("consensus needs an id, a folder, a network and a state machine")
	}
	disk, err := wal.Open(fs, fs.PathJoin(cfg.Dir, LogDir), limits.segment)
	if err != nil {
		return nil, err
	}
	n := &Node{
		self: cfg.Self, seeds: cfg.Seeds, removed: cfg.Removed, snapshotSize: cfg.SnapshotSize, net: cfg.Net, machine: cfg.Machine,
		fs: fs, dir: cfg.Dir, disk: disk, limits: limits, log: cfg.Log, state: disk.State(),
		stopped: make(chan struct{}), ready: make(chan struct{}), failed: make(chan error, 1),
		inbox: newMailbox[event](), writes: newMailbox[write](), tasks: newMailbox[task](),
		compact: make(chan struct{}, 1), snapshots: make(chan struct{}, maxSnapshots),
	}
	if n.log == nil {
		n.log = slog.New(slog.DiscardHandler)
	}
	if disk.Rotted() {
		n.log.Error("the log is damaged; the node keeps what precedes the damage, and counts as a lost folder until it has caught up")
	}
	if err := n.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", cfg.Dir, err), disk.Close())
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.isReady = sync.OnceFunc(func() { close(n.ready) })
	n.metrics = newMetrics(cfg.Metrics, n)
	n.net.Handle(peer.Raft, n.receive)
	n.net.Mux().HandleFunc("POST "+copyPath, n.serveCopy)
	go n.run()
	return n, nil
}

func (n *Node) load() (err error) {
	if n.state.Self != member.None && n.state.Self != n.self {
		return fmt.Errorf("the folder belongs to %s, not %s", n.state.Self, n.self)
	}
	n.state.Self = n.self
	own, err := readLineage(n.fs, n.dir)
	if err != nil {
		return err
	}
	n.lineage.Store(&own)
	diverged, err := hasDiverged(n.fs, n.dir)
	if err != nil {
		return err
	}
	n.diverged.Store(diverged)
	n.split.heardAt = map[member.ID]time.Time{}
	n.applied.set(uint64(n.machine.Applied()))
	n.leader.Store(&leadership{})
	n.fenced.Store(&fence{})
	n.currentAt.Store(never)
	n.compactAt.Store(int64(n.limits.log + rand.IntN(n.limits.log)))
	n.storedMembership = &membership{}
	// A node with an empty log that is not known to be intact learns the membership afresh, since it may have
	// changed its history.
	trustsStored := n.state.Intact || n.state.Forced || !n.blank()
	if data := n.disk.Membership(); len(data) > 0 && trustsStored {
		n.storedMembership, err = decodeMembership(data)
		if err != nil {
			return err
		}
	}
	n.members.Store(n.storedMembership)
	n.net.SetMembers(n.Members())
	n.net.Introduce(n.seeds)
	return nil
}

func (n *Node) run() {
	var workers sync.WaitGroup
	workers.Go(n.runWriter)
	workers.Go(n.runApplier)
	workers.Go(n.runCompactor)
	n.stop(n.live())
	n.setLeader(member.None, 0)
	if err := context.Cause(n.ctx); !errors.Is(err, ErrClosed) {
		n.log.Error("consensus stopped", "error", err)
		n.failed <- err
	}
	for _, e := range n.inbox.close() {
		if e.call != nil {
			e.call(nil)
		}
	}
	workers.Wait()
	for _, t := range n.tasks.close() {
		if t.done != nil {
			t.done(nil, ErrClosed)
		}
	}
	// With the last commit index stored, a restart applies all that it had without a leader.
	if len(n.writes.close()) == 0 && n.writes.backlog() == 0 && n.state.Commit > n.disk.State().Commit {
		if err := n.disk.Write(*n.batch()); err != nil {
			n.log.Warn("can't store the commit index", "error", err)
		}
	}
	if err := n.disk.Close(); err != nil {
		n.log.Warn("can't close the log", "error", err)
	}
	close(n.stopped)
}

// live is the node's life from start to stop.
func (n *Node) live() error {
	if err := n.replay(); err != nil {
		return err
	}
	first, err := n.rejoin()
	for err == nil {
		if n.Observing() {
			return n.observe()
		}
		var behind *message
		behind, err = n.runReplica(first)
		if err != nil {
			break
		}
		if behind == nil {
			n.setLeader(member.None, 0)
			first, err = n.rejoin()
			continue
		}
		first = member.None
		if err := n.copyFrom(behind.Nodes, behind.Index); err != nil && n.ctx.Err() == nil {
			n.log.Warn("can't catch up", "error", err)
		}
	}
	return err
}

// Ready is closed once the node has rejoined, and applied all that was committed before it started.
func (n *Node) Ready() <-chan struct{} { return n.ready }

// Failed delivers the error that stopped the node, unless Close did.
func (n *Node) Failed() <-chan error { return n.failed }

// Close stops the node. The state machine is not applied to once it returns.
func (n *Node) Close() error {
	n.stop(ErrClosed)
	<-n.stopped
	return nil
}
