package local

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	pollEvery   = 25 * time.Millisecond
	pollTimeout = 2 * time.Second
	rollEvery   = 2 * time.Second
	noteEvery   = 15 * time.Second
	// patience is how long a call to the new cluster is repeated while it elects a coordinator.
	patience = time.Minute
)

// awaitNodes returns once every node here serves. It puts the admin token in the manifest,
// and gives a client that carries it. A machine's cluster file gets no token, and a nil client.
func (m *machine) awaitNodes(ctx context.Context, manifest *Manifest) (*api.Client, error) {
	defer api.Direct.CloseIdleConnections()
	lastNote, lastRoll := time.Now(), time.Now()
	for ready := 0; ready < len(manifest.Nodes); {
		next := manifest.Nodes[ready]
		token, err := m.serves(ctx, next, len(manifest.Nodes))
		if err == nil {
			manifest.Token = token
			ready++
			continue
		}
		if time.Since(lastRoll) > rollEvery {
			if m.dropRemoved(ctx, manifest) {
				ready = 0
			}
			lastRoll = time.Now()
		}
		if time.Since(lastNote) > noteEvery {
			lastNote = time.Now()
			fmt.Fprintf(m.Notes, "Waiting for %s: %v (see %s)\n", next.ID, err, m.nodes.logPath(next.ID))
		}
		select {
		case <-time.After(pollEvery):
		case err := <-m.nodes.failed:
			return nil, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if len(manifest.Nodes) == 0 {
		return nil, errors.New(`every node of this machine has been removed from the cluster; once their folders are deleted, "wick join" adds new ones`)
	}
	if m.cluster.Machine != nil {
		return nil, nil
	}
	client := m.cluster.Client(manifest.Nodes[0].URL, manifest.Token)
	client.Patience = patience
	return client, nil
}

// serves checks that a node is ready and that the coordinator has heard from as many nodes as run
// here. Only a node of this cluster takes the token, so another program on the port is not mistaken for it.
func (m *machine) serves(ctx context.Context, node Node, running int) (token string, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if err := api.New(node.URL, "").TakesCommands(ctx); err != nil || m.cluster.Machine != nil {
		return "", err
	}
	token, err = m.cluster.CurrentToken(ctx, node.URL)
	if err != nil {
		return "", err
	}
	client := m.cluster.Client(node.URL, token)
	defer client.HTTP.CloseIdleConnections()
	status, err := client.Status(ctx)
	if err == nil && status.NodesUp+status.Voteless < running {
		err = fmt.Errorf("it sees %d of %d nodes up", status.NodesUp, status.Nodes)
	}
	return token, err
}

// dropRemoved stops waiting for nodes that the cluster file lists and the cluster does not.
func (m *machine) dropRemoved(ctx context.Context, manifest *Manifest) (dropped bool) {
	wasRemoved := m.nodes.endedWell // which is all that a machine's file can find out
	if m.cluster.Machine == nil {
		members := m.askForMembers(ctx)
		wasRemoved = func(node Node) bool {
			return members != nil && !slices.ContainsFunc(members, func(n api.Node) bool { return n.ID == node.ID })
		}
	}
	manifest.Nodes = slices.DeleteFunc(manifest.Nodes, func(node Node) bool {
		if !wasRemoved(node) {
			return false
		}
		fmt.Fprintf(m.Notes, "%s has been removed from the cluster, and stays down.\n", node.ID)
		m.nodes.dismiss(node)
		dropped = true
		return true
	})
	return dropped
}

// askForMembers gives nil if no node that is ready answers.
func (m *machine) askForMembers(ctx context.Context) []api.Node {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	server, ready := m.cluster.FindNode(ctx)
	if !ready {
		return nil
	}
	token, err := m.cluster.CurrentToken(ctx, server)
	if err != nil {
		return nil
	}
	client := m.cluster.Client(server, token)
	defer client.HTTP.CloseIdleConnections()
	cluster, _ := client.Cluster(ctx)
	return cluster.Nodes
}
