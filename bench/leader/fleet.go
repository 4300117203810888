package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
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
	layout
	secret  peer.Secret
	members []member.Member
	voters  map[member.ID]*harness.Cmd // those on this host
	leader  atomic.Pointer[news]
	shares  atomic.Pointer[share.Table]
	cdn     cdn

	network *peer.Network // of one of the origins
	origins []*demand.Client
	workers []func() // each makes one vanish
	tally   atomic.Pointer[tally]
	reports errgroup.Group // that are being written
}

func startFleet(ctx context.Context, dir string) (f *fleet, err error) {
	f = &fleet{voters: map[member.ID]*harness.Cmd{}}
	f.leader.Store(new(news))
	f.tally.Store(new(tally))
	var layoutErr, libraryErr error
	f.secret, err = readSecret()
	f.layout, layoutErr = readLayout()
	if f.hasLoad() {
		f.library, libraryErr = newLibrary()
	}
	if err := errors.Join(err, layoutErr, libraryErr); err != nil {
		return f, err
	}
	f.members = f.layout.members()
	for _, m := range f.members {
		isVoter := int(m.ID) <= *voters
		if isVoter {
			go f.follow(ctx, m)
		}
		switch {
		case f.hostOf(m.ID) != f.self:
		case isVoter:
			err = f.startVoter(voterConfig{Self: m.ID, Dir: filepath.Join(dir, m.ID.String()), Secret: f.secret, Voters: *voters, Workers: *workers, Members: f.members, Verbose: !f.hasLoad()})
		default:
			err = f.startOrigin(ctx, m.ID)
		}
		if err != nil {
			return f, err
		}
	}
	if f.isFirst() {
		if err := f.fillLedger(ctx); err != nil {
			return f, err
		}
	}
	for range f.portion(*workers) {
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
	if err := cmd.Start(); err != nil {
		return err
	}
	f.voters[c.Self] = cmd
	return nil
}

// Leader is the last that any voter has named.
func (f *fleet) Leader() (member.ID, member.Epoch) {
	n := f.leader.Load()
	return n.Leader, n.Epoch
}

// Shares is the newest table that any voter has applied.
func (f *fleet) Shares() *share.Table { return f.shares.Load() }

// awaitShares waits until the idle fleet has been divided as it will be.
func (f *fleet) awaitShares() {
	for settled := false; !settled; {
		before := f.Shares()
		time.Sleep(sharing.DefaultPolicy().Settle + 2*time.Second)
		settled = f.Shares() == before
	}
}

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
	client := demand.New(demand.Config{Net: network, Consensus: f, Shares: f.Shares, Ledger: f.library, Log: errorLog})
	f.network, f.origins = network, append(f.origins, client)
	go client.Run(ctx)
	f.work(ctx, network, func() wire.Holder { return wire.Holder{Unfit: true} })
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
		Slots: *slots, Net: network, Consensus: f, Shares: f.Shares, Encoder: &timers{fleet: f}, Copies: noCopies{}, Holder: holder,
		Audit: audit.New(audit.Config{}), Log: errorLog, Metrics: prometheus.NewRegistry(), StaleEpoch: uncounted,
	})
	time.AfterFunc(rand.N(wire.ReportEvery), func() { w.Run(ctx) })
}
