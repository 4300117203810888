package survey

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node can answer the operator and yet be cut off from the others, or stop answering. It would never become ready.
// So a wait ends once no node has come any further for some time, and for longer if there is no cluster yet.
const (
	stragglerPatience = 15 * time.Second
	majorityPatience  = 45 * time.Second
)

// AwaitReady waits for the members that took part in a founding or a recovery. It describes each that has
// not become ready, and fails if none has.
func (s *Survey) AwaitReady(ctx context.Context) (stragglers []string, _ error) {
	return awaitReady(ctx, s.Present(), func(ctx context.Context, n *Node) (api.Remains, error) { return n.Client.Remains(ctx) })
}

// progress is how far a node has come.
type progress struct {
	node, history, unready string
	logIndex               uint64
}

func awaitReady(ctx context.Context, waiting []*Node, ask func(context.Context, *Node) (api.Remains, error)) ([]string, error) {
	seen, lastNews, patience := map[progress]bool{}, time.Now(), majorityPatience
	for {
		askAgain(ctx, waiting, ask)
		for _, n := range waiting {
			now := progress{n.ID, n.Remains.History, n.Remains.Unready, n.Remains.LogIndex}
			if !seen[now] {
				seen[now], lastNews = true, time.Now()
			}
			if isReady(n) {
				patience = stragglerPatience
			}
		}
		waiting = slices.DeleteFunc(waiting, isReady)
		if len(waiting) == 0 {
			return nil, nil
		}
		if time.Since(lastNews) > patience {
			break
		}
		if !sleep.For(ctx, askEvery) {
			return nil, context.Cause(ctx)
		}
	}
	stragglers := describeUnready(waiting)
	if patience == majorityPatience {
		return nil, fmt.Errorf("no node has become ready. They go on trying, so check that they can reach each other's peer ports:\n%s", strings.Join(stragglers, "\n"))
	}
	return stragglers, nil
}

func askAgain(ctx context.Context, nodes []*Node, ask func(context.Context, *Node) (api.Remains, error)) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, n := range nodes {
		asking.Go(func() { n.Remains, n.Err = ask(ctx, n) })
	}
	asking.Wait()
}

func describeUnready(nodes []*Node) (lines []string) {
	for _, n := range nodes {
		reason := n.Remains.Unready
		if n.Err != nil {
			reason = "it does not answer"
		}
		lines = append(lines, n.ID+" is not ready: "+reason)
	}
	return lines
}
