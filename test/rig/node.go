//go:build linux

package rig

import (
	"context"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/harness"
)

// Node is one node of a Cluster. Start runs its Argv, which a test may change.
type Node struct {
	*harness.Node
	API *api.Client

	cluster *Cluster
}

// Start starts a node that is not running. It does not wait for it to be ready.
func (n *Node) Start() {
	n.cluster.t.Helper()
	require.NoError(n.cluster.t, n.Node.Start())
}

// Kill ends the node with SIGKILL.
func (n *Node) Kill() { Kill(n) }

// Kill ends nodes with SIGKILL, all at once.
func Kill(nodes ...*Node) {
	var processes []*harness.Node
	for _, n := range nodes {
		processes = append(processes, n.Node)
	}
	if err := harness.Kill(processes...); err != nil {
		nodes[0].cluster.t.Fatal(err)
	}
}

// Children lists the process ids of the node's encoders.
func (n *Node) Children() []int {
	requireReal(n.cluster.t, "an encoder's process")
	return slices.Sorted(maps.Keys(cpuOfChildren("", n)))
}

// cpuOfChildren gives the seconds of CPU that each encoder of these nodes has used, by its process id. It counts
// only programs whose names begin with the prefix.
func cpuOfChildren(prefix string, nodes ...*Node) map[int]float64 {
	seconds := map[int]float64{}
	all, _ := procfs.AllProcs()
	for _, process := range all {
		stat, err := process.Stat() // it may have just ended
		isParent := func(n *Node) bool { return n.ProcessID() == stat.PPID }
		if err == nil && stat.PPID != 0 && strings.HasPrefix(stat.Comm, prefix) && slices.ContainsFunc(nodes, isParent) {
			seconds[stat.PID] = stat.CPUTime()
		}
	}
	return seconds
}

// SignalEncoders sends a signal to the node's child processes, and gives their number.
func (n *Node) SignalEncoders(s syscall.Signal) int {
	children := n.Children()
	for _, pid := range children {
		_ = syscall.Kill(pid, s) // it may have just ended
	}
	return len(children)
}

// Worker gives the node that has the lease on a segment, or nil.
func (n *Node) Worker(key media.Key) *Node {
	var jobs api.Jobs
	_ = n.API.Call(context.Background(), http.MethodGet, "/api/v1/titles/"+string(key.Title)+"/jobs", nil, &jobs)
	for _, job := range jobs.Jobs {
		if job.Rendition == key.Rendition.String() && job.Index == int(key.Index) && job.Node != "" {
			return n.cluster.Node(job.Node)
		}
	}
	return nil
}

// AwaitWorker waits until a segment is leased and gives its worker, or nil if it is saved already.
func (n *Node) AwaitWorker(key media.Key) (worker *Node) {
	n.cluster.t.Helper()
	Await(n.cluster.t, key.String()+" is leased", func() bool {
		worker = n.Worker(key)
		return worker != nil || n.Record(key).Saved
	})
	return worker
}

// Metric adds up the samples of a metric. The series may end in labels: name{class="playback"}.
func (n *Node) Metric(series string) float64 {
	n.cluster.t.Helper()
	return n.Scrape().Metric(series)
}

// Scrape is one reading of a node's metrics. Metrics that are compared under load must come from the same one.
type Scrape struct {
	node *Node
	text string
}

// Scrape reads the node's metrics.
func (n *Node) Scrape() Scrape {
	n.cluster.t.Helper()
	reply := n.Get("/metrics")
	require.NoError(n.cluster.t, reply.Err)
	return Scrape{n, string(reply.Body)}
}

// Metric is Node.Metric, as of this reading.
func (s Scrape) Metric(series string) (sum float64) {
	t := s.node.cluster.t
	t.Helper()
	found := false
	for line := range strings.Lines(s.text) {
		if rest, ok := strings.CutPrefix(line, series); ok && strings.ContainsAny(rest[:1], " {") {
			value, err := strconv.ParseFloat(strings.TrimSpace(rest[strings.LastIndexByte(rest, ' '):]), 64)
			require.NoError(t, err)
			sum, found = sum+value, true
		}
	}
	require.True(t, found, "%s has no metric %s", s.node.ID, series)
	return sum
}

// Log is all that the node has logged, over all its lives.
func (n *Node) Log() string {
	text, _ := os.ReadFile(n.LogPath())
	return string(text)
}
