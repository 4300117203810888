package source

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// others lists the other nodes that are up.
func (l *Library) others() (up []member.ID) {
	if nodes := l.config.Nodes; nodes != nil {
		for _, m := range nodes.Net.Members() {
			if m.ID != nodes.Net.Self() && nodes.Up(m.ID) {
				up = append(up, m.ID)
			}
		}
	}
	return up
}

// peerPatience is how long a node is waited for, if to do without it would take longer.
func (l *Library) peerPatience() time.Duration { return max(time.Second, l.heardWithin) }

// askAround asks some nodes at once, and gives the first good answer.
func askAround[T any](ctx context.Context, nodes []member.ID, ask func(context.Context, member.ID) (T, bool)) (none T, from member.ID) {
	type answer struct {
		value T
		from  member.ID
		good  bool
	}
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			value, good := ask(ctx, node)
			answers <- answer{value, node, good}
		}()
	}
	for range nodes {
		if a := <-answers; a.good {
			return a.value, a.from
		}
	}
	return none, member.None
}
