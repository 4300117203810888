package raft

import (
	"context"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
	"github.com/wick-cluster/wick/internal/sleep"
)

// One goroutine writes the log, so that a slow disk delays no heartbeat. Raft requires that a vote or an
// acknowledgement leaves a node only once the state behind it is durable. Such replies therefore go through the
// writer's queue, and are sent when all the writes before them have been synced.

// write is a change to the log on disk, and what may happen only once it and all earlier
// changes are durable. Each part is optional.
type write struct {
	batch *wal.Batch
	to    member.ID
	reply *message
	then  func()
}

// writeOverhead is about what a write takes in memory besides its entries.
const writeOverhead = 512

func (n *Node) write(w write) {
	size := writeOverhead
	if w.batch != nil {
		size += sizeOf(w.batch.Entries)
	}
	n.writes.put(w, size)
}

// batch is a change that stores the node's state, and its membership if that has changed.
func (n *Node) batch() *wal.Batch {
	b := &wal.Batch{State: n.state}
	if r := n.membership(); r != n.storedMembership && r.known() && !n.Observing() {
		b.Membership, n.storedMembership = r.encode(), r
	}
	return b
}

// reply sends a message once everything written so far is durable.
func (n *Node) reply(to member.ID, m *message) {
	if n.writes.backlog() == 0 {
		n.send(to, m)
	} else {
		n.write(write{to: to, reply: m})
	}
}

// writeAndWait returns once b and everything before it are durable.
func (n *Node) writeAndWait(b *wal.Batch) error {
	done := make(chan struct{})
	n.write(write{batch: b, then: func() { close(done) }})
	return n.await(done)
}

// unwritableAfter is far beyond a disk that is merely slow.
const unwritableAfter = 5 * time.Second

// Voteless reports whether the node is of no use to a majority, since its disk takes no entries.
func (n *Node) Voteless() bool { return n.Observing() || n.writes.busyFor() > unwritableAfter }

// storeState makes the replica's commit index and membership durable. Any goroutine may call it.
func (n *Node) storeState(ctx context.Context) error {
	done := make(chan error, 1)
	n.call(0, func(r *replica) {
		if r == nil {
			done <- ErrDeposed
			return
		}
		r.write(write{batch: r.batch(), then: func() { done <- nil }})
	})
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return ErrClosed
	}
}

func (n *Node) await(done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

// runWriter syncs all the writes that are waiting at once.
func (n *Node) runWriter() {
	for n.await(n.writes.bell) == nil {
		writes := n.writes.take()
		var batches []wal.Batch
		for _, w := range writes {
			if w.batch != nil {
				batches = append(batches, *w.batch)
			}
		}
		for chunk := range slices.Chunk(batches, maxBatches) {
			if !n.persist(chunk) {
				return
			}
		}
		n.writes.done()
		for i, w := range writes {
			superseded := w.reply != nil && i+1 < len(writes) && supersedes(writes[i+1], w)
			if w.reply != nil && !n.fencedOff(w.reply) && !superseded {
				n.send(w.to, w.reply)
			}
			if w.then != nil {
				w.then()
			}
		}
	}
}

func (n *Node) fencedOff(m *message) bool { return m.Kind == kindAck && m.Term < n.fenced.Load().term }

// maxBatches keeps a record within what CBOR decodes by default.
const maxBatches = 1 << 16

// supersedes reports whether the next write's reply says all that this one's does.
func supersedes(next, w write) bool {
	a, b := w.reply, next.reply
	return b != nil && next.to == w.to && a.Kind == kindAck && b.Kind == kindAck &&
		a.Term == b.Term && a.Node == b.Node && !a.Reject && !b.Reject && a.Index <= b.Index
}

// persist keeps trying, so that a full disk is only a stalled one. It is false if the node stopped.
func (n *Node) persist(batches []wal.Batch) bool {
	for failed := false; ; failed = true {
		start := time.Now()
		err := n.disk.Write(batches...)
		if err == nil {
			n.metrics.sync.Observe(time.Since(start).Seconds())
			if failed {
				n.log.Info("the log is writable again")
			}
			if n.disk.Size() > int(n.compactAt.Load()) {
				signal(n.compact)
			}
			return true
		}
		n.metrics.writeErrors.Inc()
		if !failed {
			n.log.Error("can't write the log; retrying until it works", "error", err)
		}
		if !sleep.For(n.ctx, resend) {
			return false
		}
	}
}
