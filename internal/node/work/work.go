// Package work runs a worker: a process that encodes for a cluster without being one of its members.
//
// It has no vote, copies, ledger or port for other nodes, and keeps nothing that it would miss. So it may
// start or vanish at any time, and each start is a new worker with a new id.
package work

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/dispatch/directory"
	"github.com/wick-cluster/wick/internal/dispatch/worker"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/node/encoders"
	"github.com/wick-cluster/wick/internal/source"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/tcp"
)

// Config describes a worker.
type Config struct {
	Join  []string // URLs of members
	Token string
	Host  string // the machine's name, if not its hostname
	Zone  string // if set, that zone's viewers are the first to get this worker

	Slots        int
	EncodeMemory int64  // bytes that encodes may hold; zero picks a share of the memory
	Dir          string // if set, a folder in which to cache the hashes of sources' blocks
	Notebook     string // see audit.Config

	StandInChild []string // the argv that runs standin.Child
	Encoders     []string // builds of wick-encoder; empty means the one beside wick
	FFmpeg       []string // ffmpeg programs; none by default, since to test one doubles the time to start

	Listener net.Listener // if set, it serves /metrics and /readyz; Run closes it
	Peers    tcp.Stack    // opens the sockets to members; nil means the machine's own
	Version  string
	Log      *slog.Logger
}

// Run runs a worker until ctx ends, and then hands its work over. It fails if it can't join, or once its token is revoked.
func Run(ctx context.Context, cfg Config) error {
	cfg.Host = cmp.Or(cfg.Host, hostname())
	monitor := newMonitor(cfg.Listener)
	defer monitor.close()
	s, err := join(ctx, cfg, nil)
	var auditor *audit.Auditor
	for err == nil {
		s.auditor = auditor
		err = s.run(ctx, monitor)
		auditor = s.auditor
		if !errors.Is(err, directory.ErrStartOver) {
			break
		}
		cfg.Log.Warn("joining again", "reason", err)
		s, err = join(ctx, cfg, s)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// A session is a worker's life under one id.
type session struct {
	Config
	net     *peer.Network
	cluster *directory.Follower
	members *rendezvous.Nodes
	metrics *prometheus.Registry
	auditor *audit.Auditor // until it runs, that of the session before
}

func (s *session) run(ctx context.Context, monitor *monitor) error {
	defer s.net.Close()
	// The parts outlive ctx, since they hand the work over.
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()

	sources := source.NewLibrary(source.Config{Members: s.members, Sums: s.Dir})
	defer sources.Close()
	source.RegisterMetrics(s.metrics)
	memory := cmp.Or(s.EncodeMemory, encoders.DefaultMemory())
	encoder, realVideo := encoders.Open(pool.Config{
		Programs: s.Encoders, Slots: s.Slots, Memory: memory / 2, Sources: sources, Log: s.Log,
		Flawed: func(track media.TitleID, flaw string) { go s.reportFlaw(life, track, flaw) },
	}, s.StandInChild, ffmpeg.Config{Paths: s.FFmpeg, NoDefault: true})
	defer encoder.Close()

	auditor := audit.New(audit.Config{Members: s.members, CheckFirst: true, Notebook: s.Notebook, Host: s.Host, Log: s.Log})
	if s.auditor != nil {
		auditor.Inherit(s.auditor)
	}
	s.auditor = auditor
	copies := client.New(life, client.Config{
		Self: s.net.Self(), Net: s.net, Up: s.cluster.Up, Room: s.cluster.Room, Draining: s.cluster.Draining,
		Traffic: transfer.NewTraffic(), Shunned: &transfer.Shunned{}, Metrics: transfer.NewMetrics(s.metrics),
	})
	w := worker.New(worker.Config{
		Slots: s.Slots, Memory: memory, Net: s.net, Consensus: s.cluster, Shares: s.cluster.Shares, Encoder: encoder, Copies: copies, Audit: auditor,
		Host: s.Host, Zone: s.Zone, Needed: s.cluster.Builds, Log: s.Log, Metrics: s.metrics, StaleEpoch: worker.NewStaleEpochCounter(s.metrics),
	})
	monitor.watch(s)

	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	ended := make(chan error, 1)
	running.Go(func() { ended <- s.cluster.Run(life, w.Report) })
	running.Go(func() { w.Run(life) })
	running.Go(func() { auditor.Run(life) })
	running.Go(func() { encoders.Warm(life, realVideo, s.cluster.Builds) })

	coordinator, _ := s.cluster.Leader()
	s.Log.Info("joined", "version", s.Version, "slots", s.Slots, "coordinator", coordinator)
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		s.Log.Info("stopping")
		w.Leave()
		return nil
	}
}

// reportFlaw has a member record damage that a segment played on through.
func (s *session) reportFlaw(ctx context.Context, track media.TitleID, flaw string) {
	to := s.members.Owner(string(track))
	ctx, cancel := s.members.WhileUp(ctx, to)
	defer cancel()
	_ = s.net.Call(ctx, to, source.FlawPath, source.Flaw{Track: track, Reason: flaw}, nil) // the worker's log has it too
}
