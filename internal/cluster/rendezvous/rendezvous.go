// Package rendezvous gives each name to one of the nodes that are up, with no coordination. A node that
// comes or goes moves only its own share. Nodes may disagree for a moment, so this only saves work.
package rendezvous

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// upCheck is how often a call looks whether its node is still up.
const upCheck = 100 * time.Millisecond

// Nodes is the cluster as one node sees it.
type Nodes struct {
	Net *peer.Network
	Up  func(member.ID) bool
}

// Owner is the node that a name belongs to. If none is known to be up, it is this one.
func (n *Nodes) Owner(name string) member.ID {
	best, highest := n.Net.Self(), uint64(0)
	var seed [16]byte
	binary.BigEndian.PutUint64(seed[:], xxhash.Sum64String(name))
	for _, m := range n.Net.Members() {
		binary.BigEndian.PutUint64(seed[8:], uint64(m.ID))
		if score := xxhash.Sum64(seed[:]); score > highest && n.Up(m.ID) {
			best, highest = m.ID, score
		}
	}
	return best
}

// WhileUp ends when a node is no longer up. It bounds a call for which no timeout would do.
func (n *Nodes) WhileUp(ctx context.Context, node member.ID) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		for tick := time.Tick(upCheck); n.Up(node); {
			select {
			case <-tick:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, stop
}

// Ask makes a call to a name's owner. If that fails for any reason, or is this node, the answer is
// that of here: the other may lack a mount, an encoder or the new program.
func Ask[Request, Reply any](ctx context.Context, n *Nodes, name, path string, req Request, here func(context.Context, Request) (Reply, error)) (Reply, error) {
	if node := n.Owner(name); node != n.Net.Self() {
		var reply Reply
		if n.Call(ctx, node, path, req, &reply) == nil {
			return reply, nil
		}
	}
	return here(ctx, req)
}

// Others lists the other nodes that are up.
func (n *Nodes) Others() (up []member.ID) {
	for _, m := range n.Net.Members() {
		if m.ID != n.Net.Self() && n.Up(m.ID) {
			up = append(up, m.ID)
		}
	}
	return up
}

// Substitutes picks a few of the others at random, to try what this node could not do.
func (n *Nodes) Substitutes() []member.ID {
	const few = 3
	others := n.Others()
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others[:min(few, len(others))]
}

// Call waits for a node's reply for as long as that node is up.
func (n *Nodes) Call(ctx context.Context, node member.ID, path string, request, reply any) error {
	ctx, stop := n.WhileUp(ctx, node)
	defer stop()
	return n.Net.Call(ctx, node, path, request, reply)
}

// AskAround asks some nodes at once, and gives the first good answer.
func AskAround[T any](ctx context.Context, nodes []member.ID, ask func(context.Context, member.ID) (T, bool)) (none T, from member.ID) {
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
