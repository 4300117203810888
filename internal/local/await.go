package local

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/api"
)

const (
	pollEvery   = 25 * time.Millisecond
	pollTimeout = 2 * time.Second
	noteEvery   = 15 * time.Second
	// patience is how long a call to the new cluster is repeated while it elects a coordinator.
	patience = time.Minute
)

// awaitNodes returns once every node here serves. It puts the admin token in the manifest,
// and gives a client that carries it.
func (m *machine) awaitNodes(ctx context.Context, manifest *Manifest) (*api.Client, error) {
	defer http.DefaultClient.CloseIdleConnections()
	lastNote := time.Now()
	for waiting := manifest.Nodes; len(waiting) > 0; {
		next := waiting[0]
		token, err := m.serves(ctx, next)
		if err == nil {
			manifest.Token, waiting = token, waiting[1:]
			continue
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
	client := api.New(manifest.Nodes[0].URL, manifest.Token)
	client.Patience = patience
	return client, nil
}

// serves checks that a node is ready and that the coordinator has heard from as many nodes as run
// here. Only a node of this cluster takes the token, so a stranger on the port is not mistaken for it.
func (m *machine) serves(ctx context.Context, node Node) (token string, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if err := api.New(node.URL, "").Ready(ctx); err != nil {
		return "", err
	}
	if token, err = m.cluster.CurrentToken(ctx, node.URL); err != nil {
		return "", err
	}
	status, err := api.New(node.URL, token).Status(ctx)
	if err == nil && status.NodesUp < len(m.members) {
		err = fmt.Errorf("it sees %d of %d nodes up", status.NodesUp, status.Nodes)
	}
	return token, err
}
