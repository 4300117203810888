package peer

import (
	"crypto/tls"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A worker has no port, and thousands come and go in an evening. So a member has a link to a worker only
// while that worker keeps a stream open.

// linkIfReachable is link, but nil for a worker that has no stream.
func (n *Network) linkIfReachable(id member.ID) *link {
	if id.Role() != member.RoleWorker {
		return n.link(id)
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.links[id]
}

// attach gives a link the stream that its other end has dialled.
func (n *Network) attach(from member.ID, conn *tls.Conn) {
	if from.Role() != member.RoleWorker {
		n.link(from).attach(conn, false)
		return
	}
	n.workerLinks.Lock()
	defer n.workerLinks.Unlock()
	l := n.link(from)
	l.mu.Lock()
	l.opened = n.workerStreams // so that Connections grows, even if an earlier link was forgotten
	l.mu.Unlock()
	n.workerStreams++
	l.attach(conn, false)
}

// forgetIfGone drops the link to a worker whose last stream has ended.
func (n *Network) forgetIfGone(l *link) {
	if l.id.Role() != member.RoleWorker {
		return
	}
	n.workerLinks.Lock()
	defer n.workerLinks.Unlock()
	l.mu.Lock()
	gone := len(l.streams) == 0
	l.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	if gone && n.links[l.id] == l {
		delete(n.links, l.id)
	}
}
