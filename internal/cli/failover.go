package cli

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// learnAfter is how long a command runs before it asks who the members are. Most have ended by then.
const learnAfter = time.Second

// fallbacks are the nodes at which a command can go on.
type fallbacks struct {
	// given are those that the operator has left the choice among.
	given []string

	mu sync.Mutex
	// members stand in only for a node that gives no answer at all. One that was named and refuses has had the last word.
	members []string
}

func (f *fallbacks) find(ctx context.Context, failed string) string {
	candidates := slices.Clone(f.given)
	f.mu.Lock()
	members := f.members
	f.mu.Unlock()
	if len(members) > 0 && findServer(ctx, failed) == "" {
		candidates = append(candidates, members...)
	}
	candidates = slices.DeleteFunc(candidates, func(server string) bool { return server == failed })

	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	if found, ready := api.FindReady(ctx, candidates); ready {
		return found
	}
	return ""
}

// learn asks a node for the members' URLs. It keeps them only if the node's own is the one by which it is
// reached. Through a tunnel or a balancer they may lead to other machines, which must not get the token.
func (f *fallbacks) learn(ctx context.Context, node *api.Client) {
	var cluster api.Cluster
	for answered := false; !answered && sleep.For(ctx, learnAfter); { // the node may be down just now
		var err error
		cluster, err = node.Cluster(ctx)
		// A token for titles may not ask, and the command then stays where it is.
		refusal, refused := errors.AsType[*api.Error](err)
		refusedForGood := refused && refusal.Status < http.StatusInternalServerError
		answered = err == nil || refusedForGood
	}
	var urls []string
	for _, n := range cluster.Nodes {
		urls = append(urls, n.URL)
	}
	if slices.Contains(urls, node.Server()) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.members = urls
	}
}

// findServer prefers a node that is ready, but settles for any that answers: status matters most when none is ready.
func findServer(ctx context.Context, among ...string) string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout/2)
	defer cancel()
	server, _ := api.FindReady(ctx, among)
	return server
}
