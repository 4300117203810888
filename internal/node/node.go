// Package node wires the parts of one member together, and starts and stops them in order.
//
// Run is the whole life of a node:
//
//  1. It listens at once, so that a restart drops no connection. Requests wait until there are routes.
//  2. open locks the folder, opens the ledger and the store of copies, and starts consensus.
//  3. startWork starts the encoders, the worker, the coordinator and repair.
//  4. routes builds the handlers for viewers and operators. The node is ready once it has caught up (ready.go).
//  5. leave resigns as coordinator, and finishes or hands over the replies under way (stop.go).
//
// The parts are then closed in the reverse order. Package work is the same for a worker that is not a member, and
// package local starts many nodes on one machine.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/dispatch/audit/suspects"
	"github.com/wick-cluster/wick/internal/dispatch/coordinator"
	"github.com/wick-cluster/wick/internal/dispatch/worker"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/dirlock"
	"github.com/wick-cluster/wick/internal/node/encoders"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/serve/stills"
	"github.com/wick-cluster/wick/internal/settings"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/source"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/repair"
	"github.com/wick-cluster/wick/internal/tcp"
	"github.com/wick-cluster/wick/internal/traffic"
)

// The parts of a node's folder.
const (
	ledgerDir   = "ledger"
	segmentsDir = "segments"
	damagedDir  = "ledger.damaged"
	scratchDir  = "scratch"
)

// Config describes one node.
type Config struct {
	Self    member.ID
	Cluster *clusterfile.File
	Dir     string

	ClusterPath string // where Cluster was read

	Listener   net.Listener // for viewers and operators; Run closes it
	TLS        *tls.Config  // if set, Listener speaks HTTPS too
	PeerListen string
	// Restarted is when this process took the Listener over from an earlier one, if it did.
	Restarted time.Time
	// Inherited are the connections that the process before a restart has left, and Successor gets this one's.
	Inherited []origin.Unfinished
	Successor Successor

	Slots int
	Flags settings.Flags // which act while the cluster has no values of its own
	Procs int            // if set, the threads that run Go code while the node is not the coordinator

	EncodeMemory int64 // bytes that encodes may hold; zero picks a share of the memory

	Limits      origin.Limits
	Connections int // HTTP connections at once
	CacheBytes  int // of segments in memory

	AccessLogBytes int64 // on the disk; zero keeps no access log

	Repair       repair.Limits
	PrewarmFloor uint64 // free bytes below which prewarm stops; zero picks a share of the disk

	StandInChild []string // the argv that runs standin.Child; see standin.Config
	Encoders     []string // builds of wick-encoder; empty means the one beside wick
	FFmpeg       []string // ffmpeg programs; empty means the one on PATH

	// Disk holds the log, the ledger and the copies, and Peers opens the sockets between nodes. Nil means the machine's own.
	Disk  vfs.FS
	Peers tcp.Stack

	Version string
	Log     *slog.Logger
}

// node is a running node. Its parts are listed in the order in which they start.
type node struct {
	Config
	started time.Time
	boot    member.Boot
	metrics *prometheus.Registry

	folder     string // the store's name
	beganEmpty bool
	ledgerDisk *disk.Sentinel // nil if that is the store's disk

	ledger    *ledger.Ledger
	store     *disk.Store
	net       *peer.Network
	consensus *raft.Node
	settings  func() *settings.Acting
	commit    *commit.Client
	demand    *demand.Client
	archive   *archive.Archive
	copies    *copies.Service
	sources   *source.Library
	pool      *pool.Encoder
	repairer  *repair.Service
	inquiry   *repair.Inquiry
	worker    *worker.Worker
	roster    *roster.Roster
	suspects  *suspects.List
	meter     *traffic.Meter
	encoder   encode.Encoder
	stills    *stills.Maker

	readLease    *readlease.Keeper
	hasTakedowns *sleep.Poller
	decisions    *decisions.File
	peerAPI      *lateHandler // for commands that have the cluster file

	standstill standstill
	builds     atomic.Pointer[buildList]

	noted   atomic.Bool // the ledger names this boot, so the node is current and its receipts count
	leaving atomic.Bool
	// mayBeRemoved says that a lost ledger has removed this node, or an earlier one with its id.
	mayBeRemoved atomic.Bool
	halted       chan error
	closers      []func() error

	stopsCleanly bool // for a signal or a restart, and not for a fault

	newHistory atomic.Pointer[newHistory] // set once an operator has asked this node to begin one
}

// Run runs a node until ctx ends or the node fails. It listens from the start, and holds
// requests while it catches up with the cluster.
func Run(ctx context.Context, cfg Config) (err error) {
	defer cfg.Listener.Close()
	cfg.Disk = cmp.Or(cfg.Disk, vfs.Default)
	n := &node{Config: cfg, started: time.Now(), boot: newBoot(), metrics: prometheus.NewRegistry(), halted: make(chan error, 1)}
	defer func() { err = errors.Join(err, n.close()) }()

	routes := newLateHandler()
	server := origin.NewServer(answerProbesEarly(routes), origin.ServerConfig{Connections: n.Connections, TLS: n.TLS, Log: n.Log})
	served := make(chan error, 1)
	go func() { served <- server.Serve(cfg.Listener) }()
	defer server.Close()
	server.TakeOver(n.Inherited)

	if err := n.open(ctx); err != nil {
		return err
	}
	n.startWork()
	routes.set(n.routes())
	n.Log.Info("started", "version", n.Version, "listen", cfg.Listener.Addr().String(), "peer_listen", n.net.Addr(), "slots", n.Slots)

	select {
	case <-ctx.Done():
		n.leave(server, ctx.Err())
		n.stopsCleanly = true
		return nil
	case why := <-n.halted:
		if !errors.Is(why, errTwin) { // which must take no more copies in the node's name
			n.leave(server, why)
		}
		n.stopsCleanly = errors.Is(why, ErrRestart)
		if errors.Is(why, errNewHistory) {
			return n.beginHistory()
		}
		return why
	case err := <-served:
		return fmt.Errorf("serve HTTP: %w", err)
	case <-n.ledger.Damaged():
		n.leave(server, ErrRestart)
		return ErrRestart
	case err := <-n.consensus.Failed():
		if n.ledgerDamaged() {
			return ErrRestart
		}
		if errors.Is(err, raft.ErrRemoved) {
			n.Log.Info("removed from the cluster; the node's folder can be deleted", "folder", n.Dir)
			if n.decisions.Unmerged(n.ledger) {
				n.Log.Warn(`if a recovery left this node out, its segments/ may have the only record of takedowns: keep that while "wick status" names this node`)
			}
			if roster.Leaving(n.ledger, n.Self) { // without its own notice in its ledger it was left out, and may lack takedowns
				n.leave(server, err)
			}
			if err := dirlock.NoteRemoval(n.Dir); err != nil {
				n.Log.Warn("could not note the removal in the folder", "error", err)
			}
			n.lingerIfLeftOut(ctx, server)
			return nil
		}
		return err
	}
}

// open takes the node's folder and peer port, and begins to catch up.
func (n *node) open(ctx context.Context) error {
	credential, err := n.Cluster.Credential(n.Self)
	if err != nil {
		return err
	}
	lock, err := dirlock.Acquire(n.Dir)
	if err != nil {
		return err
	}
	n.onClose(lock.Close)
	if err := n.markFolder(); err != nil {
		return err
	}

	n.ledger, err = n.openLedger()
	if err != nil {
		return err
	}
	n.onClose(func() error {
		if n.stopsCleanly {
			n.flushLedger()
		}
		return n.ledger.Close()
	})

	n.store, err = disk.Open(disk.Config{FS: n.Disk, Dir: filepath.Join(n.Dir, segmentsDir), PrewarmFloor: n.PrewarmFloor, Log: n.Log})
	if err != nil {
		return err
	}
	n.folder, n.beganEmpty = n.store.Name(), n.store.Empty()
	n.ledgerDisk = n.store.SentinelAt(filepath.Join(n.Dir, n.folderMark()))

	n.peerAPI = newLateHandler()
	n.net, err = peer.Listen(peer.Config{Credential: credential, Operator: n.peerAPI, Listen: n.PeerListen, Stack: n.Peers, Log: n.Log})
	if err != nil {
		return err
	}
	n.onClose(n.net.Close)
	n.net.JudgeGrants(func(grant string) bool { return admin.GrantHolds(n.ledger, grant) })
	n.applyTrust(nil) // until the disk has been read
	self, _ := n.Cluster.Member(n.Self)
	if _, err := n.checkAddress(ctx, self); err != nil {
		return err
	}

	n.consensus, err = raft.Start(raft.Config{
		Self: n.Self, FS: n.Disk, Dir: n.Dir, Seeds: n.Cluster.Members,
		Net: n.net, Machine: n.ledger, SnapshotSize: n.ledger.SnapshotSize, Log: n.Log, Metrics: n.metrics,
		Removed: func(id member.ID) bool { return roster.Leaving(n.ledger, id) },
	})
	if err != nil {
		return err
	}
	n.onClose(n.consensus.Close)
	n.followSettings()
	n.net.HandleRemoved(n.consensus.TellMembers)
	n.tellPeersIfNoted()
	n.decisions = decisions.Open(n.store, n.consensus.History())
	n.followTrust()
	n.commit = commit.New(n.consensus, n.net, n.ledger)
	return nil
}

// startWork starts the parts that make and keep segments.
func (n *node) startWork() {
	staleEpoch := n.registerMetrics()
	n.shareCores()
	n.holdReadLease()

	n.demand = demand.New(demand.Config{Net: n.net, Consensus: n.consensus, Ledger: n.ledger, Shares: n.ledger.Shares, Log: n.Log})
	n.ledger.Watch(func(c ledger.Change) { n.demand.NoteSaved(c.Saved) })
	n.archive = n.openArchive()
	n.copies = copies.New(copies.Config{
		Archive: n.archive,
		Join: func(plan *media.Plan, key media.Key, parts [][]byte) ([]byte, error) {
			return n.encoder.Join(plan, key, parts)
		},

		Self: n.Self, Boot: n.boot, Store: n.store, Net: n.net, Ledger: n.ledger,
		History: n.consensus.History, Up: n.demand.Up, Room: n.demand.Room, LedgerStalled: n.standstill.holds, LedgerDisk: n.ledgerDisk,
		CacheBytes: n.CacheBytes, Log: n.Log, Metrics: n.metrics,
	})
	n.onClose(func() error {
		n.copies.Close()
		return nil
	})
	renewer, startRenewal := n.openSources()
	poolConfig := pool.Config{Programs: n.Encoders, Slots: n.Slots, Memory: n.encodeMemory() / 2, Sources: n.sources, Flawed: renewer.Flawed, Log: n.Log}
	every, processes := encoders.Open(poolConfig, n.StandInChild, ffmpeg.Config{Paths: n.FFmpeg})
	n.encoder, n.pool, n.stills = every, processes, stills.NewMaker(every, max(2, n.Slots/2))
	n.onClose(n.encoder.Close)
	startRenewal()
	n.stills.Share(n.owners(), renewer.Unread)

	n.meter = n.startMeter()
	n.repairer = repair.New(repair.Config{
		Self: n.Self, Net: n.net, Ledger: n.ledger, Store: n.store, Copies: n.copies, Commit: n.commit, Demand: n.demand,
		Archive: n.archive, Limits: n.Repair, SlotsAreShort: n.demand.SlotsAreShort, CommitLag: n.demand.UnconfirmedFor,
		Log: n.Log, Metrics: n.metrics,
	})
	n.inquiry = repair.NewInquiry(n.net, n.repairer)
	queues := coordinator.New(coordinator.Config{
		Self: n.Self, Net: n.net, Consensus: n.consensus, Ledger: n.ledger, Cost: n.encoder.Cost, Prewarm: n.prewarms, Fleet: n.demand.Fleet,
		Boot: n.boot, Commit: n.commit, Log: n.Log, Metrics: n.metrics, StaleEpoch: staleEpoch,
		HasArchive: n.hasArchive, Played: n.playedAmong, HasCopies: n.inquiry.HasCopies,
	})
	n.worker = worker.New(worker.Config{
		Slots: n.Slots, Net: n.net, Consensus: n.consensus, Shares: n.ledger.Shares, Encoder: n.encoder, Copies: n.copies, Holder: n.heartbeat, Audit: n.startAudit(),
		Memory: n.encodeMemory(), Unavailable: n.unavailable, Notice: renewer.Notice, Log: n.Log, Metrics: n.metrics, StaleEpoch: staleEpoch,
	})
	n.welcomeWorkers(renewer.Flawed)
	n.demand.MakeLocally = n.worker.MakeLocally
	n.roster = roster.New(roster.Config{
		AwaitsRestore: n.awaitsRestore, Net: n.net, Consensus: n.consensus, Commit: n.commit, Ledger: n.ledger, View: n.demand.View, Emptied: n.repairer.Emptied,
		RotateKeys: func() ([]ledger.Setting, error) { return admin.KeyRotation(n.ledger, n.Cluster) },
	})
	n.spawn(
		n.warmEncoders, n.keepBootNoted, n.watchForTwin, n.watchForStandstill, n.awaitRoom,
		n.keepVersionUp, n.keepErasing, n.commit.FinishStaged,
		queues.Run, n.demand.Run, n.worker.Run, n.repairer.Run, n.roster.Run,
	)
}

// spawn runs each task on a goroutine until the node closes.
func (n *node) spawn(tasks ...func(context.Context)) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	n.onClose(func() error {
		stop()
		running.Wait()
		return nil
	})
}

// watchLedger gives a channel that is ready after each change that matters. Changes that come before it is read
// count as one.
func (n *node) watchLedger(matters func(ledger.Change) bool) <-chan struct{} {
	changed := make(chan struct{}, 1)
	n.ledger.Watch(func(change ledger.Change) {
		if matters(change) {
			select {
			case changed <- struct{}{}:
			default:
			}
		}
	})
	return changed
}

func (n *node) onClose(f func() error) { n.closers = append(n.closers, f) }

func (n *node) close() (err error) {
	for _, f := range slices.Backward(n.closers) {
		err = errors.Join(err, f())
	}
	n.closers = nil
	return err
}
