//go:build linux

package rig

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/harness"
)

// Worker is a running "wick work". It is killed when the test ends, and a failed test shows its log.
type Worker struct {
	*harness.Process
	cluster *Cluster
	logPath string
}

// WorkerToken creates a token for workers.
func (c *Cluster) WorkerToken(name string) string {
	c.t.Helper()
	return strings.TrimSuffix(c.Wick("token", "create", name, "--role", "worker"), "\n")
}

// StartWorker starts a worker that joins by a node. It does not wait for it.
func (c *Cluster) StartWorker(token string, by *Node, flags ...string) *Worker {
	c.t.Helper()
	return c.StartWorkerOf(c.up.Binary, token, by, flags...)
}

// StartWorkerOf is StartWorker with a given program.
func (c *Cluster) StartWorkerOf(program, token string, by *Node, flags ...string) *Worker {
	c.t.Helper()
	cmd := Command(program, append([]string{"work", "--join", by.URL}, flags...)...)
	if simulated() { // which has no environment
		cmd.Args = append(cmd.Args, "--token", token)
	} else {
		cmd.Env = append(cmd.Env, "WICK_TOKEN="+token)
	}
	w := &Worker{cluster: c, logPath: filepath.Join(c.t.TempDir(), "worker.log")}
	var err error
	w.Process, err = harness.Start(cmd, w.logPath)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		_ = w.Kill() // it may have ended
		_ = w.Wait()
		checkForAlarms(c.t, "a worker", w.Log())
		if c.t.Failed() {
			c.t.Logf("a worker's log:\n%s", w.Log())
		}
	})
	return w
}

// AwaitWorkers waits until a node's status counts so many workers.
func (n *Node) AwaitWorkers(count int) {
	n.cluster.t.Helper()
	Await(n.cluster.t, fmt.Sprint("status counts ", count, " workers"), func() bool { return n.Status().Workers == count })
}

// Log is all that the worker has written.
func (w *Worker) Log() string {
	text, _ := os.ReadFile(w.logPath)
	return string(text)
}

// ID is the id under which the worker last logged, or empty before it has joined.
func (w *Worker) ID() (id string) {
	for line := range strings.Lines(w.Log()) {
		var entry struct{ Node string }
		if json.Unmarshal([]byte(line), &entry) == nil && entry.Node != "" {
			id = entry.Node
		}
	}
	return id
}

// Send sends the worker a signal.
func (w *Worker) Send(s syscall.Signal) {
	w.cluster.t.Helper()
	w.cluster.Note("worker %s gets the signal %q", w.ID(), s)
	require.NoError(w.cluster.t, w.Signal(s))
}
