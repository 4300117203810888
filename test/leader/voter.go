package main

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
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
	"github.com/wick-cluster/wick/internal/media"
)

const (
	voters = 3
	// voterSetting names the variable of the environment that holds a voterConfig.
	voterSetting = "WICK_LEADER_VOTER"
)

type voterConfig struct {
	Self    member.ID
	Dir     string
	Secret  peer.Secret
	Workers int
	Members []member.Member // the voters come first
}

// news goes from a voter to the fleet, which has no log of its own.
type news struct {
	Leader member.ID
	Epoch  member.Epoch
	Saved  []media.Key
}

// withOrigins shows the coordinator every member, though only three of them vote.
type withOrigins struct {
	*raft.Node
	members []member.Member
}

func (c withOrigins) Members() []member.Member { return c.members }

// vote runs the parts of a node that make it a leader. It has no repair, which would look for the segments' bytes.
func vote(context.Context) error {
	var c voterConfig
	if err := json.Unmarshal([]byte(os.Getenv(voterSetting)), &c); err != nil {
		return err
	}
	self := c.Members[c.Self-1]
	records, ledgerErr := ledger.Open(filepath.Join(c.Dir, "ledger"), nil)
	network, err := peer.Listen(peer.Config{Credential: c.Secret.Issue(c.Self), Listen: self.PeerAddr})
	if err == nil && c.Self == 1 {
		err = raft.Found(c.Dir, c.Self, c.Members[:voters])
	}
	if err := errors.Join(ledgerErr, err); err != nil {
		return err
	}
	mirrored := &mirror{Network: network, origins: c.Members[voters:]}
	consensus, err := raft.Start(raft.Config{
		Self: c.Self, Dir: c.Dir, Seeds: c.Members[:voters], Net: mirrored, Machine: records, Metrics: prometheus.DefaultRegisterer,
	})
	if err != nil {
		return err
	}
	commit.New(consensus, network, records)
	coordinator.New(coordinator.Config{
		Self: c.Self, Net: network, Consensus: withOrigins{consensus, c.Members}, Ledger: records, Cost: new(pool.Encoder).Cost,
		Log: errorLog, Metrics: prometheus.DefaultRegisterer, StaleEpoch: uncounted,
		Fleet: func() wire.Fleet { return wire.Fleet{Workers: c.Workers} },
	})

	outbox := make(chan news, 1024)
	consensus.OnLeader(func(leader member.ID, epoch member.Epoch) {
		mirrored.leads.Store(leader == c.Self)
		outbox <- news{Leader: leader, Epoch: epoch}
	})
	records.Watch(func(change ledger.Change) {
		leader, _ := consensus.Leader()
		if leader != c.Self && len(change.Saved) > 0 {
			outbox <- news{Saved: change.Saved}
		}
	})
	go func() {
		for out := gob.NewEncoder(os.Stdout); out.Encode(<-outbox) == nil; {
			continue
		}
	}()

	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.Handler())
	mux.HandleFunc("/profile", pprof.Profile)
	mux.Handle("/allocs", pprof.Handler("allocs"))
	server := http.Server{Addr: strings.TrimPrefix(self.URL, "http://"), Handler: mux, ReadHeaderTimeout: time.Minute}
	return server.ListenAndServe()
}
