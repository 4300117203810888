//go:build linux

package rig

import (
	"context"
	"errors"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/programs"
)

// The faults here leave a node half working. The cluster needs some seconds of evidence to find that out, and
// the checker excuses the node for that long. From then on its starts are charged like any other's.

// TimeToFindAiling is that time.
const TimeToFindAiling = 8 * time.Second

// inOwnNetwork is set for a test process that UpLossy has started.
const inOwnNetwork = "RIG_IN_OWN_NETWORK"

// Lossy is a cluster whose packets can be lost.
type Lossy struct {
	*Cluster
	filter *harness.Filter
}

// UpLossy runs the test again in a process with a network namespace of its own, and there calls run
// with a cluster. It needs root and nft.
func UpLossy(t *testing.T, o Options, run func(*Lossy)) {
	t.Helper()
	need.Program(t, "nft")
	if os.Getenv(inOwnNetwork) == "" {
		runInOwnNetwork(t)
		return
	}
	filter, err := harness.NewFilter()
	require.NoError(t, err)
	require.NoError(t, filter.UseEthernetPackets())
	c := Up(t, o)
	c.Restart(func() { filter.Enrol(c.up.Nodes) })
	run(&Lossy{c, filter})
}

// InOwnNetwork reports whether the test has a network namespace of its own. If not, it first runs the
// test again in one, and the caller should then return.
func InOwnNetwork(t *testing.T) bool {
	t.Helper()
	ip := need.Program(t, "ip")
	if os.Getenv(inOwnNetwork) == "" {
		runInOwnNetwork(t)
		return false
	}
	Run(t, ip, "link", "set", "lo", "up")
	return true
}

func runInOwnNetwork(t *testing.T) {
	t.Helper()
	Binary(t)
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	again := Command("/proc/self/exe", "-test.v", "-test.run", only)
	again.Env = append(again.Env, inOwnNetwork+"=1", programs.FolderVariable+"="+string(built))
	again.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	out, err := again.CombinedOutput()
	if errors.Is(err, syscall.EPERM) {
		need.Missing(t, "root, for a network namespace")
	}
	t.Logf("in its own network namespace:\n%s", out)
	require.NoError(t, err)
	require.Contains(t, string(out), "--- PASS: "+t.Name())
}

// Lose drops a share of the packets between some nodes and their peers, each way, until mend is called.
func (c *Lossy) Lose(percent int, victims ...*Node) (mend func()) {
	c.t.Helper()
	var processes []*harness.Node
	for _, n := range victims {
		processes = append(processes, n.Node)
	}
	end := c.stateAilment(record.CutOff, victims...)
	require.NoError(c.t, c.filter.Lose(percent, processes...))
	return func() {
		require.NoError(c.t, c.filter.Mend())
		c.Coordinator() // TCP may be far into its back-off
		end()
	}
}

// stateAilment excuses some nodes until end is called, or until the cluster must have found them ailing.
func (c *Cluster) stateAilment(as record.StatedKind, victims ...*Node) (end func()) {
	state := func(on bool) {
		for _, n := range victims {
			c.up.Faults.Set(as, n.ID, on)
		}
	}
	state(true)
	endSlowness := c.up.Faults.Begin(record.Slow, victims[0].ID)
	found := time.AfterFunc(TimeToFindAiling, func() { state(false) })
	return func() {
		endSlowness()
		if found.Stop() {
			state(false)
		}
	}
}

// SlowCPU lets the node run for only so long in each period, as a CPU quota does, until mend is called.
func (n *Node) SlowCPU(runs, period time.Duration) (mend func()) {
	requireReal(n.cluster.t, "SlowCPU")
	process, err := os.FindProcess(n.ProcessID())
	require.NoError(n.cluster.t, err)
	return n.stutter(runs, period, func() { _ = process.Signal(syscall.SIGSTOP) }, func() { _ = process.Signal(syscall.SIGCONT) })
}

// Slow lets the disk take writes for only so long in each period, until mend is called.
func (d *Disk) Slow(works, period time.Duration) (mend func()) {
	fsfreeze := func(flag string) func() {
		return func() { assert.NoError(d.node.cluster.t, Command("fsfreeze", flag, d.dir).Run()) }
	}
	return d.node.stutter(works, period, fsfreeze("-f"), fsfreeze("-u"))
}

func (n *Node) stutter(works, period time.Duration, halt, resume func()) (mend func()) {
	ctx, cancel := context.WithCancel(context.Background())
	end := n.cluster.stateAilment(record.Down, n)
	var running sync.WaitGroup
	running.Go(func() {
		defer end()
		for more := true; more; more = sleep.For(ctx, works) {
			halt()
			sleep.For(ctx, period-works)
			resume()
		}
	})
	mend = func() { cancel(); running.Wait() }
	n.cluster.t.Cleanup(mend)
	return mend
}
