package raft

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// BenchmarkFleet runs consensus alone, one process a node, over real sockets and a real disk:
//
//	go test ./internal/cluster/raft -run '^$' -bench Fleet -benchtime 1x -fleet.nodes 200
var (
	fleetNodes   = flag.Int("fleet.nodes", 20, "processes in BenchmarkFleet")
	fleetPerHost = flag.Int("fleet.per-host", 25, "nodes that share a host label")
	fleetPort    = flag.Int("fleet.port", 11500, "the first of its ports")
	fleetSize    = flag.Int("fleet.bytes", 2400, "the size of a command")
	fleetRate    = flag.Int("fleet.rate", 50, "commands a second")
	fleetTime    = flag.Duration("fleet.time", 15*time.Second, "how long it commits")
	fleetRounds  = flag.Int("fleet.failovers", 5, "how many leaders it pauses, and how many it kills")
)

const fleetNodeEnv = "WICK_TEST_FLEET_NODE"

func TestMain(m *testing.M) {
	if os.Getenv(fleetNodeEnv) == "" {
		os.Exit(m.Run())
	}
	if err := runFleetNode(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// order goes to a node's standard input. The first starts it, and each later one gets a report.
type order struct {
	Self    member.ID
	Dir     string
	Secret  peer.Secret
	Members []member.Member

	Commands, Size int
	Gap            time.Duration
}

// report comes from a node's standard output.
type report struct {
	Ready, Leads bool
	Latencies    []time.Duration
	CPU          time.Duration
	Sent         float64
}

// counter is a state machine that costs nothing.
type counter struct {
	StateMachine
	applied atomic.Uint64
}

func (c *counter) Apply(index member.LogIndex, _ member.Epoch, _ []byte) (any, error) {
	c.applied.Store(uint64(index))
	return nil, nil
}
func (c *counter) Applied() member.LogIndex        { return member.LogIndex(c.applied.Load()) }
func (c *counter) Flush() (member.LogIndex, error) { return 0, nil }

func runFleetNode() error {
	orders := json.NewDecoder(os.Stdin)
	var o order
	if err := orders.Decode(&o); err != nil {
		return err
	}
	log := slog.New(slog.DiscardHandler)
	if os.Getenv("WICK_TEST_LOG") != "" {
		log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", o.Self)
	}
	net, err := peer.Listen(peer.Config{Credential: o.Secret.Issue(o.Self), Listen: o.Members[o.Self-1].PeerAddr, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	n, err := Start(Config{Self: o.Self, Dir: o.Dir, Net: net, Machine: &counter{}, Log: log, Metrics: registry})
	if err != nil {
		return err
	}
	tell := func(r report) { _ = json.NewEncoder(os.Stdout).Encode(r) }
	// As under wick up, only the leader may use every core.
	cores := runtime.GOMAXPROCS(2)
	n.OnLeader(func(leader member.ID, _ member.Epoch) {
		if leader == n.self {
			runtime.GOMAXPROCS(cores)
		} else {
			runtime.GOMAXPROCS(2)
		}
	})
	n.OnLead(func(context.Context, member.Epoch) { tell(report{Leads: true}) })
	go func() { <-n.Ready(); tell(report{Ready: true}) }()
	for orders.Decode(&o) == nil {
		r := report{Latencies: submitOpenLoop(n, o)}
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		r.CPU = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		families, _ := registry.Gather()
		for _, f := range families {
			if f.GetName() == "wick_raft_sent_bytes_total" {
				r.Sent = f.GetMetric()[0].GetCounter().GetValue()
			}
		}
		tell(r)
	}
	return nil
}

// submitOpenLoop counts a command that fails as a minute.
func submitOpenLoop(n *Node, o order) []time.Duration {
	latencies, data := make([]time.Duration, o.Commands), make([]byte, o.Size)
	_, epoch := n.Leader()
	var pending sync.WaitGroup
	next := time.Now()
	for i := range latencies {
		time.Sleep(time.Until(next))
		began := time.Now()
		next = next.Add(o.Gap)
		pending.Add(1)
		n.Submit(epoch, data, func(_ any, err error) {
			latencies[i] = time.Since(began)
			if err != nil {
				latencies[i] = time.Minute
			}
			pending.Done()
		})
	}
	pending.Wait()
	return latencies
}

type fleet struct {
	b       *testing.B
	base    order
	nodes   map[member.ID]*fleetNode
	ready   chan member.ID
	leads   chan member.ID
	leader  member.ID
	elected int
}

type fleetNode struct {
	*exec.Cmd
	orders  io.Writer
	reports chan report
}

func (f *fleet) dir(id member.ID) string { return filepath.Join(f.base.Dir, id.String()) }

func (f *fleet) start(ids ...member.ID) {
	for _, id := range ids {
		n := &fleetNode{Cmd: exec.Command(os.Args[0]), reports: make(chan report, 1)}
		n.Env, n.Stderr = append(os.Environ(), fleetNodeEnv+"=1"), os.Stderr
		var err error
		n.orders, err = n.StdinPipe()
		require.NoError(f.b, err)
		out, err := n.StdoutPipe()
		require.NoError(f.b, err)
		require.NoError(f.b, n.Start())
		f.nodes[id] = n
		o := f.base
		o.Self, o.Dir = id, f.dir(id)
		go func() {
			_ = json.NewEncoder(n.orders).Encode(o)
			for reports := json.NewDecoder(bufio.NewReader(out)); ; {
				var r report
				switch err := reports.Decode(&r); {
				case err != nil:
					return
				case r.Ready:
					f.ready <- id
				case r.Leads:
					f.leads <- id
				default:
					n.reports <- r
				}
			}
		}()
	}
	for range ids {
		f.receive(f.ready)
	}
}

func (f *fleet) receive(from chan member.ID) member.ID {
	select {
	case id := <-from:
		return id
	case <-time.After(time.Minute):
		f.b.Fatal("the fleet is stuck")
		return member.None
	}
}

func (f *fleet) kill(ids ...member.ID) {
	for _, id := range ids {
		_ = f.nodes[id].Process.Kill()
	}
}

func (f *fleet) reap(ids ...member.ID) {
	for _, id := range ids {
		_ = f.nodes[id].Wait()
		delete(f.nodes, id)
	}
}

func (f *fleet) ask(id member.ID, o order) chan report {
	o.Secret = f.base.Secret
	require.NoError(f.b, json.NewEncoder(f.nodes[id].orders).Encode(o))
	return f.nodes[id].reports
}

// settle waits, and counts the elections that nothing called for.
func (f *fleet) settle(d time.Duration) {
	for time.Sleep(d); len(f.leads) > 0; f.elected++ {
		f.leader = <-f.leads
	}
}

// measure reports what the nodes spend while the leader carries out an order.
func (f *fleet) measure(name string, o order, wait time.Duration) {
	totals := func() (leader, all report) {
		for id := range f.nodes {
			f.ask(id, order{})
		}
		for id, n := range f.nodes {
			r := <-n.reports
			all.CPU += r.CPU
			if id == f.leader {
				leader = r
			}
		}
		return leader, all
	}
	leader0, all0 := totals()
	began := time.Now()
	latencies := (<-f.ask(f.leader, o)).Latencies
	time.Sleep(wait)
	took := time.Since(began)
	leader1, all1 := totals()
	f.b.ReportMetric(float64(leader1.CPU-leader0.CPU)/float64(took), name+"-leader-cores")
	f.b.ReportMetric(float64(all1.CPU-all0.CPU)/float64(took), name+"-all-cores")
	f.b.ReportMetric((leader1.Sent-leader0.Sent)*8/1e6/took.Seconds(), name+"-leader-Mbit/s")
	f.percentiles(name, latencies, 50, 99)
	f.settle(0)
}

func (f *fleet) percentiles(name string, times []time.Duration, percents ...int) {
	slices.Sort(times)
	for _, p := range percents {
		if len(times) > 0 {
			f.b.ReportMetric(times[(len(times)-1)*p/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, p))
		}
	}
}

// failover times a fault under load until OnLead runs elsewhere.
func (f *fleet) failover(name string, rounds int, fault, undo func(leader member.ID)) {
	var times []time.Duration
	for range rounds {
		f.settle(3 * time.Second)
		old := f.leader
		done := f.ask(old, order{Commands: *fleetRate, Size: *fleetSize, Gap: time.Second / time.Duration(*fleetRate)})
		time.Sleep(300*time.Millisecond + rand.N(heartbeat))
		began := time.Now()
		fault(old)
		f.leader = f.receive(f.leads)
		times = append(times, time.Since(began))
		undo(old)
		if f.nodes[old].reports == done {
			<-done
		}
	}
	f.percentiles(name, times, 50, 100)
}

func BenchmarkFleet(b *testing.B) {
	f := &fleet{
		b: b, base: order{Dir: b.TempDir(), Secret: peer.NewSecret()}, nodes: map[member.ID]*fleetNode{},
		ready: make(chan member.ID, *fleetNodes), leads: make(chan member.ID, 1000),
	}
	var ids []member.ID
	for i := range *fleetNodes {
		ids = append(ids, member.ID(i+1))
		f.base.Members = append(f.base.Members, member.Member{
			ID: ids[i], Host: fmt.Sprint("h", i / *fleetPerHost), PeerAddr: fmt.Sprint("127.0.0.1:", *fleetPort+i),
		})
	}
	var founding errgroup.Group
	founding.SetLimit(32)
	for _, id := range ids {
		founding.Go(func() error { return found(vfs.Default, f.dir(id), id, f.base.Members, 0, defaultLimits) })
	}
	require.NoError(b, founding.Wait())
	b.Cleanup(func() {
		for id := range f.nodes {
			f.kill(id)
			f.reap(id)
		}
	})
	began := time.Now()
	f.start(ids...)
	b.ReportMetric(time.Since(began).Seconds(), "start-s")
	f.leader = f.receive(f.leads)
	f.settle(4 * time.Second)

	f.measure("idle", order{}, 3*time.Second)
	gap := time.Second / time.Duration(*fleetRate)
	f.measure("commit", order{Commands: int(*fleetTime / gap), Size: *fleetSize, Gap: gap}, 0)
	if rounds := *fleetRounds; rounds > 0 {
		send := func(s syscall.Signal) func(member.ID) {
			return func(id member.ID) { require.NoError(b, f.nodes[id].Process.Signal(s)) }
		}
		f.failover("paused", rounds, send(syscall.SIGSTOP), send(syscall.SIGCONT))
		var dead []member.ID
		f.failover("half-killed", rounds, func(leader member.ID) {
			others := without(ids, leader)
			rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			dead = append([]member.ID{leader}, others[:(len(ids)-1)/2-1]...)
			f.kill(dead...)
		}, func(member.ID) {
			f.reap(dead...)
			f.start(dead...)
		})
		f.percentiles("4MB", (<-f.ask(f.leader, order{Commands: 1, Size: 4 << 20})).Latencies, 50)
		f.settle(2 * time.Second)
	}
	b.ReportMetric(float64(f.elected), "needless-elections")
}
