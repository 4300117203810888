package raft

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// MaxCommand is the size of the largest command.
const MaxCommand = 60 << 20

type leadership struct {
	id    member.ID
	epoch member.Epoch
}

// watchers are those who want to know who leads.
type watchers struct {
	confirmed   atomic.Pointer[time.Time]  // on the leader: when a majority last vouched for it
	likelyUntil atomic.Pointer[time.Time]  // on the leader: see MajorityLikely
	degraded    atomic.Pointer[member.Set] // on the leader: see Degraded

	watchMu  sync.Mutex
	onLeader []func(member.ID, member.Epoch)
	onLead   []func(context.Context, member.Epoch)
	startNow func(func(context.Context, member.Epoch)) // set once this node has begun to lead
}

// Leader is the leader as this node knows it. With none, the epoch is that of the last one.
func (n *Node) Leader() (member.ID, member.Epoch) {
	l := n.leader.Load()
	return l.id, l.epoch
}

// OnLeader calls f at each change of Leader, and at once if there is a leader now. f must not
// block, nor call OnLeader or OnLead.
func (n *Node) OnLeader(f func(member.ID, member.Epoch)) {
	n.watchMu.Lock()
	defer n.watchMu.Unlock()
	n.onLeader = append(n.onLeader, f)
	if id, epoch := n.Leader(); id != member.None {
		f(id, epoch)
	}
}

// OnLead runs f on its own goroutine whenever this node leads and has applied its term's first
// entry, which may be now. The context ends with the leadership.
func (n *Node) OnLead(f func(ctx context.Context, epoch member.Epoch)) {
	n.watchMu.Lock()
	defer n.watchMu.Unlock()
	n.onLead = append(n.onLead, f)
	if n.startNow != nil {
		n.startNow(f)
	}
}

func (n *Node) setLeader(id member.ID, term uint64) {
	old, now := *n.leader.Load(), leadership{id, member.Epoch(term)}
	if id == member.None {
		now.epoch = old.epoch
	}
	if now == old {
		return
	}
	if id != member.None {
		n.split.superseded.Store(false)
	}
	n.watchMu.Lock()
	defer n.watchMu.Unlock()
	n.leader.Store(&leadership{now.id, now.epoch})
	for _, f := range n.onLeader {
		f(now.id, now.epoch)
	}
}

func (n *Node) beginLeading(ctx context.Context, epoch member.Epoch) {
	n.watchMu.Lock()
	defer n.watchMu.Unlock()
	n.startNow = func(f func(context.Context, member.Epoch)) {
		if ctx.Err() == nil {
			go f(ctx, epoch)
		}
	}
	for _, f := range n.onLead {
		n.startNow(f)
	}
}

// QuorumAge is how long ago this node sent the latest message that a majority has answered. It is
// the longest duration there is on a node that does not lead.
func (n *Node) QuorumAge() time.Duration {
	if at := n.confirmed.Load(); at != nil {
		return time.Since(*at)
	}
	return math.MaxInt64
}

// Submit appends a command to the log if this node leads in the given epoch. It never blocks.
// done runs once, on another goroutine, and must not block: with the state machine's result after
// this node has applied the command, or with an error. Commands are applied in order of submission.
func (n *Node) Submit(epoch member.Epoch, data []byte, done func(result any, err error)) {
	if len(data) > MaxCommand {
		go done(nil, fmt.Errorf("the command has %d bytes, and the limit is %d", len(data), MaxCommand))
		return
	}
	entry := append(append(make([]byte, 0, len(data)+1), entryCommand), data...)
	n.asLeader(epoch, len(entry), func(err error) { done(nil, err) }, func(l *leader) error {
		return l.propose(entry, done)
	})
}

// Propose appends a command on the leader, and returns its result once this node has applied it.
func (n *Node) Propose(ctx context.Context, data []byte) (any, error) {
	_, epoch := n.Leader()
	return awaitResult(ctx, func(done func(any, error)) { n.Submit(epoch, data, done) })
}

// Resign hands the leadership to a follower that is up to date.
func (n *Node) Resign(ctx context.Context) error {
	return n.command(ctx, func(l *leader, done func(any, error)) error {
		l.resign("it was asked to")
		go done(nil, nil)
		return nil
	})
}

// asLeader runs f on the node's goroutine if the node leads in the epoch. Any error goes to fail,
// on another goroutine.
func (n *Node) asLeader(epoch member.Epoch, size int, fail func(error), f func(*leader) error) {
	if *n.leader.Load() != (leadership{n.self, epoch}) {
		go fail(ErrNotLeader)
		return
	}
	n.call(size, func(r *replica) {
		err := ErrNotLeader
		if r != nil && r.leading != nil && r.state.Term == uint64(epoch) {
			err = f(r.leading)
		}
		if err != nil {
			go fail(err)
		}
	})
}

// command runs f on the leader, and waits until it fails or calls done.
func (n *Node) command(ctx context.Context, f func(l *leader, done func(any, error)) error) error {
	_, epoch := n.Leader()
	_, err := awaitResult(ctx, func(done func(any, error)) {
		n.asLeader(epoch, 0, func(err error) { done(nil, err) }, func(l *leader) error { return f(l, done) })
	})
	return err
}

func awaitResult(ctx context.Context, begin func(done func(any, error))) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	begin(func(result any, err error) { done <- outcome{result, err} })
	select {
	case o := <-done:
		return o.result, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
