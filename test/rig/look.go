//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// A look at a node that times out, or lacks the coordinator's part, is no answer. Taken for a zero value, it would
// fail a test that expects something, and pass one that expects nothing. So a look is repeated until it is whole.

// glance bounds a question to a node that may be paused.
func glance() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), 2*time.Second)
}

// look asks until it gets no error, and fails the test if that takes too long.
func look[T any](n *Node, what string, ask func(context.Context) (T, error)) T {
	n.cluster.t.Helper()
	for giveUp := time.Now().Add(Patience); ; time.Sleep(pollEvery) {
		ctx, cancel := glance()
		answer, err := ask(ctx)
		cancel()
		if err == nil {
			return answer
		}
		if time.Now().After(giveUp) {
			n.cluster.witness.dump(fmt.Sprintf("%s did not tell %s", n, what), "")
			require.NoError(n.cluster.t, err, "%s did not tell %s", n, what)
		}
	}
}

func (n *Node) readiness() error {
	ctx, cancel := glance()
	defer cancel()
	err := n.API.TakesCommands(ctx)
	if err != nil && strings.Contains(err.Error(), "disk stalled") { // which turns away commands, but no viewers
		err = n.API.Ready(ctx)
	}
	return err
}

// Ready reports whether /readyz answers 200, or would but for a backup that the cluster awaits.
func (n *Node) Ready() bool { return n.readiness() == nil }

// Unready reports whether the node says that it is not ready. One that is silent is neither Ready nor Unready.
func (n *Node) Unready() bool {
	_, refused := errors.AsType[*api.Error](n.readiness())
	return refused
}

// Status is the node's status, once it follows a coordinator that it has heard from.
func (n *Node) Status() api.Status {
	n.cluster.t.Helper()
	return look(n, "its status", func(ctx context.Context) (api.Status, error) {
		status, err := n.API.Status(ctx)
		if isWhole := status.Coordinator != "" && status.NodesUp > 0; err == nil && !isWhole {
			err = errors.New("it has no word from a coordinator")
		}
		return status, err
	})
}

// Peek is one try at the status, for a poll of a node that may be silent or have no coordinator. It gives the zero
// value if there is no answer, so wait only for something else. It is safe on any goroutine.
func (n *Node) Peek() api.Status {
	ctx, cancel := glance()
	defer cancel()
	status, _ := n.API.Status(ctx)
	return status
}

// Overview is the node's cluster page, with the coordinator's part.
func (n *Node) Overview() api.Cluster {
	n.cluster.t.Helper()
	return look(n, "what its coordinator sees", func(ctx context.Context) (api.Cluster, error) {
		cluster, err := n.API.Cluster(ctx)
		if err == nil && cluster.Partial != "" {
			err = errors.New(cluster.Partial)
		}
		return cluster, err
	})
}

// Sees gives what this node's Overview says of a member.
func (n *Node) Sees(other *Node) api.Node {
	n.cluster.t.Helper()
	listed := n.Overview().Nodes
	at := slices.IndexFunc(listed, func(m api.Node) bool { return m.ID == other.ID })
	require.GreaterOrEqual(n.cluster.t, at, 0, "%s does not list %s", n, other)
	return listed[at]
}

// SeesWorker gives what the coordinator says of a worker, or the zero value if it does not list it.
func (n *Node) SeesWorker(w *Worker) api.Worker {
	n.cluster.t.Helper()
	listed, id := look(n, "its workers", n.API.Workers), w.ID()
	if at := slices.IndexFunc(listed, func(m api.Worker) bool { return m.ID == id }); at >= 0 {
		return listed[at]
	}
	return api.Worker{}
}
