package raft

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft/wal"
)

// A node that starts from an old disk has an old list of members. A majority of that list need not overlap a
// majority of today's, so such nodes could elect a leader of their own. Its entries would have the same indexes and
// terms as the cluster's. Three rules prevent that:
//
//   - Nodes that the cluster file names, and the log never knew, count toward the majority of a restart handshake
//     (unknownPeers).
//   - Two nodes exchange no vote, restart handshake or first append until they have the same membership (agrees).
//   - A node that hears of a newer membership adopts it only if the two majorities must overlap (learn). Otherwise
//     it trusts no index or term of its own log, and copies a snapshot before it does anything else.
//
// If a node's log contradicts the newer membership, the node has diverged (diverge.go).

// strangers lists the nodes in the cluster file that were added after every member that this node knows of. Ids
// only rise, so they are those with a higher id.
func (n *Node) unknownPeers() (ids []member.ID) {
	if r := n.membership(); r.known() {
		for _, m := range n.seeds {
			if m.ID <= r.highest() {
				continue
			}
			if n.removed == nil || !n.removed(m.ID) {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}

// outnumbers reports whether so many nodes are a majority of the voters and the unknown peers together.
func (n *Node) outnumbers(count int) bool {
	unknownPeers := len(n.unknownPeers())
	return unknownPeers == 0 || count > (n.membership().voters()+unknownPeers)/2
}

// asksFor asks the sender of a message for its membership, if the message shows that to be newer.
func (n *Node) asksFor(from member.ID, m *message) bool {
	switch own := n.membership().version(); m.Kind {
	case kindPreVote, kindVote, kindReadmit, kindWho, kindHandshake:
		if m.Index > own {
			n.send(from, &message{Kind: kindWho, Index: own})
			return true
		}
	default:
	}
	return false
}

// agrees reports whether the node may take an append. Once it has had the same membership as a
// leader, that leader's log brings it the changes.
func (r *replica) agrees(from member.ID, m *message) bool {
	sender, own := leadership{from, member.Epoch(m.Term)}, r.membership()
	switch theirs := m.Nonce; {
	case sender == r.agreed:
	case theirs > own.version(),
		theirs == 0 && !own.has(from): // older releases give no version
		r.send(from, &message{Kind: kindWho, Index: own.version()})
		return theirs == 0
	case theirs != 0 && theirs < own.version():
		r.onWho(from, &message{Index: theirs})
		return false
	case m.Term >= r.state.Term:
		r.agreed = sender
	}
	return true
}

// learn takes news of a committed membership from outside the log, and reports whether it was news.
func (n *Node) learn(from member.ID, r *membership) bool {
	own := n.membership()
	if r == nil || r.version() <= n.newest().version() {
		return false
	}
	if n.anchor == nil || !n.anchor.known() || own.Index <= n.state.Commit {
		n.anchor = own
	}
	committed, _ := n.disk.At(n.disk.State().Commit)
	fromEarlierTerm := r.Term != 0 && r.Term < committed.Term
	switch {
	case !own.known() || n.blank() || !r.madeIn(n.History()):
	case r.Index <= n.state.Commit || fromEarlierTerm: // this log should have had the change
		n.diverge(from, r)
		return true
	case r.has(n.self) && !r.meets(n.anchor):
		n.log.Info("the members have changed a lot; copying the ledger afresh", "told_by", from, "members", len(r.Members))
		n.beyond.Store(r)
		n.toldBy = from
		n.net.Introduce(slices.Concat(r.Members, n.seeds))
		return true
	}
	return n.adopt(r)
}

// newest is the latest membership that the node has heard of, whether or not it may act on it.
func (n *Node) newest() *membership {
	if r := n.beyond.Load(); r != nil {
		return r
	}
	return n.membership()
}

// outOfStep reports whether the node must take no part in elections, restart handshakes or replication.
func (n *Node) outOfStep() bool {
	return n.needsSnapshot || n.beyond.Load() != nil || n.diverged.Load()
}

// copyNewest tries one member of the newest membership for a snapshot, which brings that membership and reaches the log.
func (v *rejoiner) copyNewest() {
	r, source := v.newest(), v.toldBy
	v.toldBy = r.Members[rand.IntN(len(r.Members))].ID
	if source == v.self || source == member.None {
		return
	}
	base, _ := v.disk.Bounds()
	// No log holds an entry without a term.
	switch err := v.copyOnce(source, copyRequest{After: wal.Position{Index: 1}, Through: max(r.Index, base.Index), StateOnly: v.needsSnapshot}); {
	case errors.Is(err, errDiverged):
		v.diverge(source, r)
	case err != nil && v.ctx.Err() == nil && v.warns():
		v.log.Warn("can't catch up", "from", source, "error", err)
	}
}
