package main

import (
	"context"
	"crypto/ed25519"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/dispatch/worker"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/test/harness"
)

var (
	errorLog  = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	uncounted = prometheus.NewCounter(prometheus.CounterOpts{Name: "uncounted"})
)

// fleet is the voters' processes, and everything that puts load on them.
type fleet struct {
	*library
	secret  peer.Secret
	members []member.Member
	voters  []*exec.Cmd
	leader  atomic.Pointer[news]

	network *peer.Network // of one of the origins
	origins []*demand.Client
	workers []func() // each makes one vanish
	tally   atomic.Pointer[tally]
}

func startFleet(ctx context.Context, dir string) (f *fleet, err error) {
	f = &fleet{secret: peer.NewSecret()}
	f.leader.Store(new(news))
	f.tally.Store(new(tally))
	f.library, err = newLibrary()
	if err != nil {
		return f, err
	}
	if err := f.listMembers(); err != nil {
		return f, err
	}
	for _, m := range f.members {
		if m.ID <= voters {
			err = f.startVoter(voterConfig{Self: m.ID, Dir: filepath.Join(dir, m.ID.String()), Secret: f.secret, Workers: *workers, Members: f.members})
		} else {
			err = f.startOrigin(ctx, m.ID)
		}
		if err != nil {
			return f, err
		}
	}
	if err := f.fillLedger(ctx); err != nil {
		return f, err
	}
	for range *workers {
		if err := f.startWorker(ctx); err != nil {
			return f, err
		}
	}
	time.Sleep(3 * time.Second) // for their handshakes
	return f, nil
}

func (f *fleet) stop() {
	for _, voter := range f.voters {
		_ = voter.Process.Kill() // it may have been killed already
		_ = voter.Wait()
	}
}

// listMembers finds free ports. It holds each until it has all, so that none is given out twice.
func (f *fleet) listMembers() error {
	var held []net.Listener
	defer func() {
		for _, port := range held {
			_ = port.Close() // nothing was written
		}
	}()
	for id := member.ID(1); int(id) <= voters+*origins; id++ {
		peers, peersErr := net.Listen("tcp", "127.0.0.1:0")
		web, err := net.Listen("tcp", "127.0.0.1:0")
		if err := errors.Join(peersErr, err); err != nil {
			return err
		}
		held = append(held, peers, web)
		f.members = append(f.members, member.Member{ID: id, Host: id.String(), PeerAddr: peers.Addr().String(), URL: "http://" + web.Addr().String()})
	}
	return nil
}

func (f *fleet) startVoter(c voterConfig) error {
	setting, err := json.Marshal(c)
	if err != nil {
		return err
	}
	cmd := harness.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), usualRuntime(), voterSetting+"="+string(setting)), os.Stderr
	if *threads > 0 {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", *threads))
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	f.voters = append(f.voters, cmd)
	go f.hear(out)
	return nil
}

func (f *fleet) hear(voter io.Reader) {
	for in := gob.NewDecoder(voter); ; {
		var n news
		if in.Decode(&n) != nil {
			return
		}
		if n.Leader != member.None && n.Epoch > f.leader.Load().Epoch {
			f.leader.Store(&n)
		}
		for _, key := range n.Saved {
			f.markSaved(key)
		}
	}
}

// Leader is the last that any voter has named.
func (f *fleet) Leader() (member.ID, member.Epoch) {
	n := f.leader.Load()
	return n.Leader, n.Epoch
}

// Joining lists nobody, since the members never change.
func (*fleet) Joining() []member.ID { return nil }

// fillLedger imports the catalogue, and makes the origins' receipts count.
func (f *fleet) fillLedger(ctx context.Context) error {
	for began := time.Now(); f.leader.Load().Leader == member.None; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			return errors.New("the voters elected no leader")
		}
	}
	commands := make([]ledger.Command, 1)
	for _, m := range f.members {
		commands[0].Boots = append(commands[0].Boots, ledger.BootNote{Node: m.ID, Boot: boot})
	}
	for chunk := range slices.Chunk(f.titles, 500) {
		commands = append(commands, ledger.Command{Titles: chunk})
	}
	for _, command := range commands {
		var result ledger.Result
		if err := f.network.Call(ctx, f.leader.Load().Leader, "/v1/commit", command.Encode(), &result); err != nil {
			return err
		}
		if result.Refused != "" {
			return fmt.Errorf("import: %s", result.Refused)
		}
	}
	return nil
}

func (f *fleet) startOrigin(ctx context.Context, id member.ID) error {
	network, err := peer.Listen(peer.Config{Credential: f.secret.Issue(id)})
	if err != nil {
		return err
	}
	network.SetMembers(f.members)
	acknowledgeLog(network)
	client := demand.New(demand.Config{Net: network, Consensus: f, Ledger: f.library, Log: errorLog})
	f.network, f.origins = network, append(f.origins, client)
	go client.Run(ctx)
	f.work(ctx, network, func() wire.Holder { return wire.Holder{} })
	return nil
}

func (f *fleet) startWorker(ctx context.Context) error {
	key := peer.NewKey()
	terms := peer.Worker{ID: member.NewWorkerID(), Grant: "benchmark", Expires: time.Now().Add(time.Hour)}
	chain, err := f.network.CertifyWorker(terms, key.Public().(ed25519.PublicKey))
	if err != nil {
		return err
	}
	network, err := peer.Listen(peer.Config{Credential: peer.Credential{Authority: f.secret.Authority(), Key: key, Chain: chain}})
	if err != nil {
		return err
	}
	network.SetMembers(f.members)
	ctx, stop := context.WithCancel(ctx)
	f.workers = append(f.workers, func() {
		_ = network.Close() // first, so that it can't say goodbye
		stop()
	})
	f.work(ctx, network, nil)
	return nil
}

func (f *fleet) work(ctx context.Context, network *peer.Network, holder func() wire.Holder) {
	w := worker.New(worker.Config{
		Slots: *slots, Net: network, Consensus: f, Encoder: &timers{fleet: f}, Copies: noCopies{}, Holder: holder,
		Audit: audit.New(audit.Config{}), Log: errorLog, Metrics: prometheus.NewRegistry(), StaleEpoch: uncounted,
	})
	time.AfterFunc(rand.N(wire.ReportEvery), func() { w.Run(ctx) })
}
