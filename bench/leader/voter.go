package main

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/dispatch/coordinator"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
)

// voterSetting names the variable of the environment that holds a voterConfig.
const voterSetting = "WICK_LEADER_VOTER"

type voterConfig struct {
	Self    member.ID
	Dir     string
	Secret  peer.Secret
	Voters  int
	Workers int
	Members []member.Member // the voters come first
	Verbose bool            // it has a host to itself, and logs elections and leases there
}

// withOrigins shows the coordinator every member, though only some of them vote.
type withOrigins struct {
	*raft.Node
	members []member.Member
}

func (c withOrigins) Members() []member.Member { return c.members }

// vote runs the parts of a node that make it a leader. It has no repair, which would look for the segments' bytes.
func vote(ctx context.Context) error {
	var c voterConfig
	if err := json.Unmarshal([]byte(os.Getenv(voterSetting)), &c); err != nil {
		return err
	}
	self := c.Members[c.Self-1]
	eventLog := errorLog
	if c.Verbose {
		eventLog = slog.New(slog.NewTextHandler(os.Stderr, nil))
	}
	records, ledgerErr := ledger.Open(filepath.Join(c.Dir, "ledger"), nil)
	network, err := peer.Listen(peer.Config{Credential: c.Secret.Issue(c.Self), Listen: self.PeerAddr})
	if err == nil && c.Self == 1 {
		err = raft.Found(c.Dir, c.Self, c.Members[:c.Voters])
	}
	if err := errors.Join(ledgerErr, err); err != nil {
		return err
	}
	consensus, err := raft.Start(raft.Config{
		Self: c.Self, Dir: c.Dir, Seeds: c.Members[:c.Voters], Net: network, Machine: records, SnapshotSize: records.SnapshotSize, Metrics: prometheus.DefaultRegisterer,
		Log: eventLog,
	})
	if err != nil {
		return err
	}
	queues := coordinator.New(coordinator.Config{
		Self: c.Self, Net: network, Consensus: withOrigins{consensus, c.Members}, Ledger: records, Cost: new(pool.Encoder).Cost,
		Boot: boot, Commit: commit.New(consensus, network, records), Log: eventLog, Metrics: prometheus.DefaultRegisterer, StaleEpoch: uncounted,
		Fleet: func() wire.Fleet { return wire.Fleet{Workers: c.Workers} },
	})
	go queues.Run(ctx)
	go report(network, consensus, records)

	room := &newsroom{listeners: map[chan news]bool{}, present: func() news {
		leader, epoch := consensus.Leader()
		return news{Leader: leader, Epoch: epoch, Shares: records.Shares()}
	}}
	consensus.OnLeader(func(leader member.ID, epoch member.Epoch) {
		room.publish(news{Leader: leader, Epoch: epoch})
	})
	records.Watch(func(change ledger.Change) {
		if len(change.Saved) > 0 {
			room.publish(news{Saved: change.Saved})
		}
		if change.Shares {
			room.publish(news{Shares: records.Shares()})
		}
	})

	mux := http.NewServeMux()
	mux.Handle("/news", room)
	mux.Handle("/metrics", promhttp.Handler())
	mux.HandleFunc("/profile", pprof.Profile)
	mux.Handle("/allocs", pprof.Handler("allocs"))
	server := http.Server{Addr: strings.TrimPrefix(self.URL, "http://"), Handler: mux, ReadHeaderTimeout: time.Minute}
	return server.ListenAndServe()
}

// report has a voter pass for a member that is well, and has no slots.
func report(network *peer.Network, consensus *raft.Node, records *ledger.Ledger) {
	for range time.Tick(wire.ReportEvery) {
		leader, epoch := consensus.Leader()
		table := records.Shares()
		n := table.OfWorker(network.Self())
		if deputy := table.Holder(n, leader, epoch).Deputy; deputy != member.None {
			network.Send(deputy, peer.Uplink, wire.Encode(wire.Uplink{Report: &wire.Report{FollowsShares: true}, Share: n}))
		}
		if leader != member.None {
			network.Send(leader, peer.Uplink, wire.Encode(wire.Uplink{Holder: &wire.Holder{}}))
		}
	}
}
