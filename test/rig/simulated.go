//go:build linux

package rig

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/tcp"
	"github.com/wick-cluster/wick/test/bubble"
)

// With RIG_REAL set, the tests that are meant for simulated time run on real processes.
var onRealProcesses = os.Getenv("RIG_REAL") != ""

func simulated() bool { return bubble.Current() != nil }

// Simulates runs a test again on simulated time, where its clusters and commands live inside this process. It reports
// false to that second run, which goes on:
//
//	func TestX(t *testing.T) {
//		if rig.Simulates(t, TestX) {
//			return
//		}
//
// Such a test can't pause a node, mount a disk or import real video, and has no subtests. See Simulated for those.
func Simulates(t *testing.T, test func(*testing.T)) bool {
	t.Helper()
	if simulated() || onRealProcesses {
		return false
	}
	client.CloseIdleConnections()
	bubble.Run(t, func(t *testing.T) {
		t.Cleanup(client.CloseIdleConnections)
		test(t)
	})
	return true
}

// Simulated has a subtest run on simulated time. Its parents must not be parallel.
func Simulated(test func(*testing.T)) func(*testing.T) {
	return func(t *testing.T) {
		if !Simulates(t, test) {
			test(t)
		}
	}
}

func requireReal(t testing.TB, what string) {
	t.Helper()
	require.False(t, simulated(), "%s needs real processes", what)
}

func (c *Cluster) world(what string) *bubble.World {
	c.t.Helper()
	if onRealProcesses {
		c.t.Skipf("%s needs simulated time", what)
	}
	require.True(c.t, simulated(), "%s needs simulated time: see rig.Simulates", what)
	return bubble.Current()
}

// Link is the state of the network from one node to another.
type Link = bubble.Link

// SetLinks sets the state of the network from some nodes to others, until Heal. It needs simulated time, and no Unbundle.
// The checker is told of a link that is slow or loses packets, but excuses no node for it. See Ail.
func (c *Cluster) SetLinks(from, to []*Node, link Link) {
	c.t.Helper()
	c.world("SetLinks")
	c.rewire(func() { c.network.set(from, to, link) })
}

// Ail gives some nodes slow or lossy links to all the others, each way, until mend is called. The checker excuses
// them until the cluster must have found that out. It needs simulated time.
func (c *Cluster) Ail(link Link, victims ...*Node) (mend func()) {
	c.t.Helper()
	set := func(link Link) {
		c.SetLinks(victims, c.Except(victims...), link)
		c.SetLinks(c.Except(victims...), victims, link)
	}
	set(link)
	end := c.stateAilment(record.CutOff, victims...)
	return func() {
		set(Link{})
		c.Coordinator() // TCP may be far into its back-off
		end()
	}
}

// CutPower is Kill, but the nodes also lose all that they have not synced. It needs simulated time; on real processes,
// see the function of this name.
func (c *Cluster) CutPower(nodes ...*Node) {
	c.t.Helper()
	world := c.world("CutPower")
	var processes []*bubble.Process
	for _, n := range nodes {
		if n.Running() {
			processes = append(processes, world.Process(n.ProcessID()))
			c.up.Faults.Set(record.Down, n.ID, true)
		}
	}
	bubble.CutPower(processes...)
	Kill(nodes...)
}

// CutPowerAtSync has the node's power fail when it is about to sync a file for the count'th time from now, and so in the
// middle of some write. It does not wait, and a count of 0 calls that off. It needs simulated time.
func (n *Node) CutPowerAtSync(count int) {
	c := n.cluster
	c.t.Helper()
	if world := c.world("CutPowerAtSync"); n.Running() {
		world.Process(n.ProcessID()).CutPowerAtSync(count, func() { c.up.Faults.Set(record.Down, n.ID, true) })
	}
}

// Pause stops the node's process, but not its encoders.
func (n *Node) Pause() {
	n.cluster.t.Helper()
	requireReal(n.cluster.t, "Pause")
	n.Node.Pause()
	// The signal stops nothing until one thread has run, and on a busy host the others may answer a request first.
	for began := time.Now(); time.Since(began) < time.Second && !isStopped(n.ProcessID()); {
		time.Sleep(time.Millisecond)
	}
}

func isStopped(pid int) bool {
	process, _ := procfs.NewProc(pid) // one that is gone has no state
	stat, err := process.Stat()
	return err == nil && stat.State == "T"
}

// Serve runs an HTTP server that the nodes can call, until the test ends.
func Serve(t testing.TB, handler http.Handler) *httptest.Server {
	t.Helper()
	listener, err := tcp.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}
