package raft

import (
	"context"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A barrier makes a read linearizable, in the way of Raft's ReadIndex. The node asks the leader for its commit
// index. The leader answers once a majority has confirmed that it still leads, and the node then waits until it has
// applied that index.

// reads are the node's calls to Barrier. Those that arrive while one question to the leader is
// open share the next.
type reads struct {
	readMu   sync.Mutex
	nextRead *read

	// Only the node's own goroutine uses these.
	openRead  *read
	readNonce uint64
}

type read struct {
	answered chan struct{}
	index    uint64

	askedOf leadership
	askedAt time.Time
}

// Barrier returns once this node has applied all that was committed before the call. Without a
// leader that a majority answers, it waits until ctx ends.
func (n *Node) Barrier(ctx context.Context) error {
	n.readMu.Lock()
	if n.nextRead == nil {
		n.nextRead = &read{answered: make(chan struct{})}
		n.call(0, func(*replica) {})
	}
	r := n.nextRead
	n.readMu.Unlock()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(n.ctx, func() { cancel(ErrClosed) })()
	select {
	case <-r.answered:
		return n.applied.wait(ctx, r.index)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// askForReads asks the leader for its commit index if anyone waits for it, and returns when to
// ask again. leading is nil unless this node leads.
func (n *Node) askForReads(now time.Time, leading *leader) time.Time {
	leader := *n.leader.Load()
	if leader.id == member.None {
		return now.Add(time.Hour)
	}
	if n.openRead == nil {
		n.readMu.Lock()
		n.openRead, n.nextRead = n.nextRead, nil
		n.readMu.Unlock()
		if n.openRead == nil {
			return now.Add(time.Hour)
		}
		n.readNonce++
	}
	open := n.openRead
	if open.askedOf != leader || now.Sub(open.askedAt) >= resend {
		open.askedOf, open.askedAt = leader, now
		if nonce := n.boot + n.readNonce; leading != nil {
			leading.onRead(n.self, nonce)
		} else {
			n.send(leader.id, &message{Kind: kindRead, Nonce: nonce})
		}
	}
	return open.askedAt.Add(resend)
}

func (n *Node) onReadAt(m *message) {
	if open := n.openRead; open != nil && m.Nonce == n.boot+n.readNonce {
		open.index, n.openRead = m.Index, nil
		close(open.answered)
	}
}

// readRequest is a node's wish for the commit index. It is answered once a majority has
// acknowledged a message sent after it came, which proves that no other node led by then.
type readRequest struct {
	from  member.ID
	nonce uint64
	came  stamp
}

func (l *leader) onRead(from member.ID, nonce uint64) {
	l.readRequests = append(l.readRequests, readRequest{from, nonce, l.stamp()})
}

func (l *leader) answerReads() {
	if l.state.Commit < l.firstIndex {
		return
	}
	for len(l.readRequests) > 0 && l.readRequests[0].came < l.quorumStamp {
		q := l.readRequests[0]
		l.readRequests = l.readRequests[1:]
		answer := &message{Kind: kindReadAt, Nonce: q.nonce, Index: l.state.Commit}
		if q.from == l.self {
			l.onReadAt(answer)
			l.call(0, func(*replica) {}) // others may be waiting for the next question
			continue
		}
		if f := l.followers[q.from]; f != nil {
			f.wants, l.sendAt = l.state.Commit, l.now
		}
		l.send(q.from, answer)
	}
}
