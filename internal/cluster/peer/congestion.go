package peer

import (
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// On a full network every peer is silent for longer than a probe waits. If each silence drew a few new connections to
// go-betweens, probes would keep the network full. So a node probes freely only while its own dials show that the
// network is quick. Otherwise it has one dial at a time under way for its own probes, and one for those of others.
// Probes on streams that exist cost next to nothing, and are never held back.

const (
	// quickHandshake allows for the longest round trip that Raft's timing suits, of about 100 ms.
	quickHandshake = 250 * time.Millisecond
	// slowPeersToCongest is how many peers must be slow to show that the trouble is not theirs.
	slowPeersToCongest = 3
)

// congestion is what a node's direct dials say of its network.
type congestion struct {
	timing chan struct{} // the turn of slowHandshake

	mu        sync.Mutex
	lastQuick time.Time   // when a quick dial last ended
	slow      []member.ID // peers to which a dial that began after that was slow
	own       dialPermit
	relayed   dialPermit
}

// A dialPermit allows one dial. It is free again once that has ended and as much time again has passed, so probes
// back off by as much as the network is slow.
type dialPermit struct {
	to          member.ID // until the dial has ended
	taken, free time.Time
}

func (p *dialPermit) take(to member.ID) bool {
	now := time.Now()
	if now.Before(p.free) {
		return false
	}
	*p = dialPermit{to, now, now.Add(handshakeTimeout)} // the peer may connect first, and then there is no dial
	return true
}

func (p *dialPermit) dialEnded(to member.ID) {
	if p.to == to {
		p.to, p.free = member.None, time.Now().Add(time.Since(p.taken))
	}
}

// noteDial takes a direct dial that has just ended. A failure counts only if the peer was wanted as a go-between, and
// was silent. Any other is as likely to be a node that is lost.
func (l *link) noteDial(began time.Time, err error) {
	asGoBetween, isQuick := l.wanted.Swap(false), time.Since(began) <= quickHandshake
	c := &l.net.congestion
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own.dialEnded(l.id)
	c.relayed.dialEnded(l.id)
	counts := err == nil || asGoBetween
	switch {
	case isQuick && err == nil:
		c.lastQuick, c.slow = time.Now(), nil
	case !isQuick && counts && began.After(c.lastQuick) && len(c.slow) < slowPeersToCongest && !slices.Contains(c.slow, l.id):
		c.slow = append(c.slow, l.id)
	}
}

// suspected needs mu. A node that has just started has seen nothing of its network, and may be one of many.
func (c *congestion) suspected() bool {
	return c.lastQuick.IsZero() || len(c.slow) == slowPeersToCongest
}

func (n *Network) isCongested() bool {
	n.congestion.mu.Lock()
	defer n.congestion.mu.Unlock()
	return n.congestion.suspected()
}

// mayProbe reports whether a node may be probed for, or as, a go-between now. Its path must be direct, since a detour
// is one hop. If the probe needs a new connection on a network that seems full, it takes the permit.
func (n *Network) mayProbe(id member.ID, permit *dialPermit) bool {
	n.mu.RLock()
	l := n.links[id] // and not link, which would make one for each member that is only considered
	n.mu.RUnlock()
	switch {
	case l == nil:
	case l.path().via != member.None:
		return false
	case l.writable() != nil:
		return true
	}
	c := &n.congestion
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.suspected() || permit.take(id)
}

// slowHandshake is the time that a sound direct path needs for a handshake while the network seems full, and otherwise
// zero. It times one with the go-between, since a detour begins with that and can be no quicker.
func (l *link) slowHandshake(via member.ID) time.Duration {
	select {
	case l.net.congestion.timing <- struct{}{}:
		defer func() { <-l.net.congestion.timing }()
	case <-l.net.ctx.Done():
	}
	if !l.net.isCongested() {
		return 0
	}
	took, _ := l.net.link(via).timeHandshake(l.net.ctx, member.None, dialTimeout)
	return 2 * took
}
