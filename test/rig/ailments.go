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

// The faults here leave a node half working. The checker is told that it is not up, and so holds
// only the other nodes to the promised times.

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
	need.Program(t, "ip")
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
	c.stateLoss(true, victims...)
	require.NoError(c.t, c.filter.Lose(percent, processes...))
	return func() {
		require.NoError(c.t, c.filter.Mend())
		c.Coordinator() // TCP may be far into its back-off
		c.stateLoss(false, victims...)
	}
}

// stateLoss tells the checker that some nodes begin or cease to lose packets.
func (c *Cluster) stateLoss(on bool, victims ...*Node) {
	for _, n := range victims {
		c.up.Faults.Set(record.CutOff, n.ID, on)
	}
}

// SlowCPU lets the node run for only so long in each period, as a CPU quota does, until mend is called.
func (n *Node) SlowCPU(runs, period time.Duration) (mend func()) {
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
	end := n.cluster.up.Faults.Begin(record.Down, n.ID)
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
