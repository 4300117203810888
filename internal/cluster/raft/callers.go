package raft

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A cluster file and an old folder list the members of their day. Those that joined later are in
// neither, and are found only because they call. So a node that has just started listens, before it
// agrees to a founding and before an operator relies on its list.

// hearing is how long a running member needs to reach a node that has started. It outlasts a dial
// that was lost, and the pause between two campaigns or roll calls.
const hearing = 3 * time.Second

// callers are the nodes that have called this one, as members of a cluster, while it waited.
type callers struct {
	mu sync.Mutex
	at map[member.ID]time.Time
}

func (c *callers) note(id member.ID, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.at == nil {
		c.at = map[member.ID]time.Time{}
	}
	c.at[id] = now
}

// Callers lists the nodes that have lately called this one while it waited to be let in.
func (n *Node) Callers() []member.ID {
	c := &n.callers
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.at, func(_ member.ID, at time.Time) bool { return time.Since(at) > splitMemory })
	return slices.Sorted(maps.Keys(c.at))
}

// Listening reports whether the node has started too recently for every running member to have called it.
func (n *Node) Listening() bool { return time.Now().Before(n.listensUntil) }

// noteCaller takes a message as a sign of an earlier cluster, unless it comes from a seed that knows none.
// A candidate is asked for its members, since a cluster that has lost its majority sends nothing else.
func (v *rejoiner) noteCaller(from member.ID, m *message) {
	seed := slices.ContainsFunc(v.seeds, func(s member.Member) bool { return s.ID == from })
	knowsNone := m.Kind == kindWho && m.Index == 0 || m.Kind == kindKnown && m.Membership == nil
	if !seed || !knowsNone {
		v.callers.note(from, v.now)
	}
	if own := v.membership().version(); m.Kind == kindPreVote && m.Index > own {
		v.send(from, &message{Kind: kindWho, Index: own})
	}
}
