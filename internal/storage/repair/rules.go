package repair

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// clusterView is the cluster as one node sees it. It is never modified. Each node is in one of three states:
//   - It is up if it answers, and its disk does not hang.
//   - It is away if it has been down for less than the grace period. Its copies still count.
//   - Otherwise it is gone, and its copies are replaced. A removed node, or a draining one that is down, gets no
//     grace.
type clusterView struct {
	self               member.ID
	members            []member.Member // in order of id
	up, away, draining member.Set
	tight, roomy       member.Set // nodes with no room for repair, and with room for what others shed
	sick               member.Set // nodes whose disks take no writes, so that their ledgers may stand still
	noArchive          member.Set // nodes that lack the archive which others have
	short              bool       // this node is running out of room
	restoring          bool       // so that the end of a restore brings a survey
}

func (p *clusterView) equal(q *clusterView) bool {
	if p == nil || q == nil {
		return p == q
	}
	return bytes.Equal(p.up, q.up) && bytes.Equal(p.away, q.away) && bytes.Equal(p.draining, q.draining) &&
		len(p.members) == len(q.members) && p.restoring == q.restoring && p.short == q.short &&
		bytes.Equal(p.sick, q.sick) && bytes.Equal(p.tight, q.tight) && bytes.Equal(p.roomy, q.roomy) &&
		bytes.Equal(p.noArchive, q.noArchive)
}

func (p *clusterView) gone(id member.ID) bool { return !p.up.Has(id) && !p.away.Has(id) }

func (p *clusterView) host(id member.ID) string {
	i, ok := slices.BinarySearchFunc(p.members, id, func(m member.Member, id member.ID) int { return cmp.Compare(m.ID, id) })
	if !ok {
		return ""
	}
	return p.members[i].Host
}

// keeper is the one node that looks after the archive, and the segments which have no live holder.
// It is the newest of the nodes that are most fit for that.
func (p *clusterView) keeper() (keeper member.ID) {
	best := 0
	for _, m := range slices.Backward(p.members) {
		if fitness := p.fitnessAsKeeper(m.ID); fitness > best {
			keeper, best = m.ID, fitness
		}
	}
	return keeper
}

func (p *clusterView) fitnessAsKeeper(id member.ID) int {
	switch {
	case !p.up.Has(id):
		return 0
	case p.sick.Has(id): // the keeper goes by its own ledger
		return 1
	case p.noArchive.Has(id): // it could neither mend objects, nor find the folders of lost ledgers
		return 2
	}
	return 3
}

// hasRoom reports whether a node besides the holders could take a copy, off this node's host if
// that is asked for.
func (p *clusterView) hasRoom(holders []member.ID, elsewhere bool) bool {
	home := p.host(p.self)
	return slices.ContainsFunc(p.members, func(m member.Member) bool {
		if elsewhere && m.Host == home {
			return false
		}
		takesCopies := p.up.Has(m.ID) && !p.draining.Has(m.ID) && !p.tight.Has(m.ID)
		return takesCopies && !slices.Contains(holders, m.ID)
	})
}

// canShed reports whether a roomy node could share a segment with its other holder.
func (p *clusterView) canShed(partner member.ID) bool {
	return slices.ContainsFunc(p.members, func(m member.Member) bool {
		return p.roomy.Has(m.ID) && !p.draining.Has(m.ID) && m.Host != p.host(partner)
	})
}

// action is what a node does for a segment.
type action int

const (
	reencode  action = iota // no copy is left: encode it again, and check it against the record
	refetch                 // this node's copy is bad: get it from the other holder
	replace                 // the other holder is gone: give a copy to a new one
	drain                   // this node is being emptied: hand its copy on
	spread                  // both copies are on one host: hand this one to another
	shed                    // this node is running out of room: hand its copy to one that has plenty
	reinstate               // a holder lacks its copy, and this node has one to spare: take its place
	evict                   // this node's disk is crowded: leave the segment to the archive
	recall                  // a viewer has asked for an evicted segment: give it two holders again
	nothing
)

// recordAgain is counted beside the actions.
const recordAgain = "record"

func (a action) String() string {
	return [...]string{"reencode", "refetch", "replace", "drain", "spread", "shed", "reinstate", "evict", "recall", "nothing"}[a]
}

// duty is what one segment means for one node.
type duty struct {
	action     action
	lost       bool // this node lacks its copy, and the keeper does not count the segment
	lostByBoth bool // so does the other holder, which counts the segment
}

// judge gives this node's duty to a segment. sound says that it has a good copy of its own.
func (p *clusterView) judge(holders []member.ID, sound bool) duty {
	var mine bool
	var up, away int // of the other holders
	var partner member.ID
	for _, id := range holders {
		switch {
		case id == p.self:
			mine = true
		case p.up.Has(id):
			up, partner = up+1, id
		case p.away.Has(id):
			away++
		}
	}
	switch {
	case len(holders) == 0: // it was evicted
		return duty{action: nothing}
	case !mine && up > 0, // a live holder sees to it
		!mine && p.keeper() != p.self:
		return duty{action: nothing}
	case !mine || !sound:
		return duty{action: recovery(up, away), lost: mine && up > 0}
	case up == 0 && away == 0 && p.hasRoom(holders, false):
		return duty{action: replace}
	case up == 0:
		return duty{action: nothing}
	case p.draining.Has(p.self) && p.hasRoom(holders, false):
		return duty{action: drain}
	case up == 1 && p.self < partner && p.host(partner) == p.host(p.self) && p.hasRoom(holders, true):
		return duty{action: spread}
	case p.short && p.canShed(partner):
		return duty{action: shed}
	default:
		return duty{action: nothing}
	}
}

// recovery is what to do without a copy in hand.
func recovery(up, away int) action {
	switch {
	case up > 0:
		return refetch
	case away > 0:
		return nothing
	default:
		return reencode
	}
}
