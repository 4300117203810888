//go:build linux

// Package bubble runs whole clusters inside one process, on the simulated clock of testing/synctest. The commands and
// the nodes are the real ones. The network, the syncs of the disk and the processes are simulated. Tests use it through
// test/rig.
//
// The clock moves only while every goroutine waits, so a busy machine can't make a test miss a deadline. The price is
// that computing takes no time, and that a goroutine which waits for a mutex or for the kernel stops the clock.
package bubble

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/outbound"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/tcp"
)

// Program stands for the wick binary in a command line. There is no such file.
const Program = "/simulated/wick"

// firstProcessID is twice the highest that Linux allows.
const firstProcessID = 1 << 23

// gcPercent trades memory for a tenth of the time.
const gcPercent = 300

// World is the machine on which one test's processes run.
type World struct {
	network *network

	mu        sync.Mutex
	processes []*Process
}

var current atomic.Pointer[World]

// Current is the world of the test that is running, or nil if that runs on real time.
func Current() *World { return current.Load() }

func init() {
	tcp.Default = currentStack{}
	standard := http.DefaultTransport.(*http.Transport)
	standard.DialContext = tcp.Dialer(&net.Dialer{Timeout: 30 * time.Second})
}

// Run runs a test in a new world. Its clock starts at the real time, which files' timestamps go by.
//
// A process has one world at a time, and nothing else may use the network meanwhile, because wick's HTTP clients share
// their connections. So neither the test nor any of its parents may be parallel.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Setenv("BUBBLE", "1") // which panics in a parallel test
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "WICK_") {
			t.Setenv(name, "") // so that it is put back
			os.Unsetenv(name)
		}
	}
	// Goroutines run in short bursts, so more threads would mostly look for work. One also gives every machine the same nodes.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	startSignalThread()
	closeIdleConnections()
	emptyPools()
	defer emptyPools()
	defer current.Store(nil)
	defer forgiveLeaks()
	var ticks atomic.Int64
	defer watchClock(t.Name(), &ticks)()
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		w := &World{network: newNetwork()}
		current.Store(w)
		t.Cleanup(w.end)
		go func() {
			for range time.Tick(time.Second) {
				ticks.Add(1)
			}
		}()
		test(t)
	})
}

func (w *World) end() {
	all := w.matching(func(*Process) bool { return true })
	Kill(all...)
	w.network.sever(nil)
	for _, p := range all {
		_ = p.Wait() // it was killed
	}
	time.Sleep(time.Minute) // for the dials under way
	closeIdleConnections()
}

// The runtime ends the program if one bubble touches a channel or a timer of another. These functions see to it that
// nothing which is shared keeps one.

var startSignalThread = sync.OnceFunc(func() {
	unused := make(chan os.Signal, 1)
	signal.Notify(unused, syscall.SIGWINCH)
	signal.Stop(unused)
})

func closeIdleConnections() {
	api.Transport{}.CloseIdleConnections()
	outbound.Shared.CloseIdleConnections()
	http.DefaultClient.CloseIdleConnections()
}

func emptyPools() {
	runtime.GC()
	runtime.GC() // a sync.Pool keeps its items through one
}

// forgiveLeaks lets goroutines outlast the test, as those do that a real process leaves to its exit. They never run again.
func forgiveLeaks() {
	if failure := recover(); failure != nil && !strings.Contains(fmt.Sprint(failure), "main bubble goroutine has exited") {
		panic(failure)
	}
}

// stuckAfter is the real time that one simulated second may take.
const stuckAfter = 3 * time.Minute

// watchClock ends the program, with every goroutine's stack, if the simulated clock has stopped.
func watchClock(test string, ticks *atomic.Int64) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for last := int64(-1); sleep.For(ctx, stuckAfter); last = ticks.Load() {
			if ticks.Load() == last {
				_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 2)
				panic(test + `: the simulated clock has stopped; above, look for a goroutine of the bubble that is not "durable"`)
			}
		}
	}()
	return stop
}

func (w *World) add(p *Process) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p.id = firstProcessID + len(w.processes)
	w.processes = append(w.processes, p)
}

func (w *World) matching(matches func(*Process) bool) []*Process {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *Process) bool { return !matches(p) })
}

func (w *World) childrenOf(parent *Process) []*Process {
	return w.matching(func(p *Process) bool { return p.parent == parent })
}

// Process finds a process by its id.
func (w *World) Process(id int) *Process {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.processes[id-firstProcessID]
}

// SetLink sets the state of the network from one node to another, which are named by their peer addresses.
// Viewers, operators and workers always reach every node.
func (w *World) SetLink(from, to string, link Link) { w.network.setLink(route{from, to}, link) }

// stack is the network as one endpoint uses it.
type stack struct {
	network *network
	endpoint
}

func (s stack) Dial(ctx context.Context, settings *net.Dialer, address string) (net.Conn, error) {
	return s.network.dial(ctx, s.endpoint, settings, address)
}

func (s stack) Listen(_ context.Context, _ *net.ListenConfig, address string) (net.Listener, error) {
	l, err := s.network.listen(s.owner, address)
	if err != nil {
		return nil, err
	}
	return l, nil
}

// currentStack is the network of the current world, or without one the kernel's.
type currentStack struct{}

func (currentStack) pick() tcp.Stack {
	if w := Current(); w != nil {
		return stack{network: w.network}
	}
	return tcp.Kernel{}
}

func (s currentStack) Dial(ctx context.Context, settings *net.Dialer, address string) (net.Conn, error) {
	return s.pick().Dial(ctx, settings, address)
}

func (s currentStack) Listen(ctx context.Context, settings *net.ListenConfig, address string) (net.Listener, error) {
	return s.pick().Listen(ctx, settings, address)
}
