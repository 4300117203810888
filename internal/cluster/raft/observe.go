package raft

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A node acknowledges only what its disk can rebuild. On a full disk, a state machine may hold a snapshot in memory
// alone, and entries that follow it would be of no use after a restart. So from then on the node only observes. It
// copies committed entries from the leader and applies them, which lets it answer reads and free room. But it gives
// no acknowledgement and no vote, and its log stays as it was, so that it still fits the machine on the disk.

// Observing reports whether the node has ceased to count toward a majority until it is started again.
func (n *Node) Observing() bool { return n.observed.Load() != nil }

// copied is the position from which the node needs committed entries.
func (n *Node) copied() wal.Position {
	if at := n.observed.Load(); at != nil {
		return *at
	}
	at, _ := n.disk.At(n.state.Commit)
	return at
}

// observeEntries is takeEntries for a node that observes.
func (n *Node) observeEntries(prev wal.Position, entries []wal.Entry) error {
	if prev != n.copied() || !wal.Follow(prev, entries) {
		return errors.New("the entries don't follow this node's state machine")
	}
	next, err := n.membership().after(entries)
	if err != nil {
		return err
	}
	n.adopt(next)
	for _, e := range entries {
		n.apply(task{entry: e})
	}
	n.observed.Store(new(entries[len(entries)-1].Position()))
	return n.awaitApplier()
}

// observer is a node that observes.
type observer struct {
	*Node
	heardAt time.Time // from the leader
	target  sighting  // what the leader had applied, until this node has too
	wanted  uint64    // a committed index
	retryAt time.Time
}

// observe runs until the node stops.
func (n *Node) observe() error {
	n.log.Error("the disk has no room for a snapshot; this node follows the cluster in memory, and has no vote until it has room")
	go func() {
		if n.Barrier(n.ctx) == nil {
			n.isReady()
		}
	}()
	o := &observer{Node: n}
	timer := n.inbox.newAlarm()
	defer timer.Stop()
	for {
		if err := n.await(n.inbox.bell); err != nil {
			return err
		}
		for _, e := range n.inbox.take() {
			if e.call != nil {
				e.call(nil)
			} else if !n.diverged.Load() && n.accepts(e.from, e.message) {
				o.handle(e.from, e.message)
			}
		}
		n.inbox.done()
		timer.set(o.act())
	}
}

func (o *observer) handle(from member.ID, m *message) {
	switch _, epoch := o.Leader(); m.Kind {
	case kindAppend:
		if m.Term < max(uint64(epoch), o.copied().Term) {
			return
		}
		o.setLeader(from, m.Term)
		o.heardAt, o.wanted = time.Now(), max(o.wanted, m.Applied)
		if o.target.at.IsZero() {
			o.target = sighting{m.Applied, o.heardAt}
		}
	case kindReadAt:
		o.onReadAt(m)
		o.wanted = max(o.wanted, m.Index)
	case kindWho:
		o.onWho(from, m)
	case kindKnown:
		o.adopt(m.Membership)
	default:
	}
}

// act does whatever is due, and returns when something next will be.
func (o *observer) act() time.Time {
	if time.Since(o.heardAt) >= silence {
		o.setLeader(member.None, 0)
	}
	leader, _ := o.Leader()
	if r := o.membership(); leader == member.None && !time.Now().Before(o.retryAt) { // the node may have been removed
		o.send(r.Members[rand.IntN(len(r.Members))].ID, &message{Kind: kindWho, Index: r.version()})
		o.retryAt = time.Now().Add(resend)
	}
	if leader != member.None && o.applied.get() < o.wanted && !time.Now().Before(o.retryAt) {
		if err := o.copyFrom([]member.ID{leader}, o.wanted); err == nil {
			o.heardAt = time.Now() // the node heard no heartbeat meanwhile
		} else if o.ctx.Err() == nil {
			o.log.Warn("can't catch up", "error", err)
			o.retryAt = time.Now().Add(resend)
		}
	}
	if at := o.target.at; !at.IsZero() && o.applied.get() >= o.target.index {
		o.currentAt.Store(&at)
		o.target = sighting{}
	}
	now := time.Now()
	return earliest(now.Add(heartbeat), o.askForReads(now, nil))
}
