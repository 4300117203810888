package repair

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// clusterView is the cluster as one node sees it. It is never modified. Each node is in one of three states:
//   - It is up if it answers, and its disk does not hang.
//   - It is away if it has been down for less than the grace period, which is longer for a whole zone. Its
//     copies still count.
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
	zonesUnsettled     bool       // a whole zone is away, or has only just returned
	hasArchive         bool       // so that no segment needs extra copies
}

func (p *clusterView) equal(q *clusterView) bool {
	if p == nil || q == nil {
		return p == q
	}
	return bytes.Equal(p.up, q.up) && bytes.Equal(p.away, q.away) && bytes.Equal(p.draining, q.draining) &&
		slices.Equal(p.members, q.members) && p.zonesUnsettled == q.zonesUnsettled && p.restoring == q.restoring && p.short == q.short &&
		bytes.Equal(p.sick, q.sick) && bytes.Equal(p.tight, q.tight) && bytes.Equal(p.roomy, q.roomy) &&
		bytes.Equal(p.noArchive, q.noArchive) && p.hasArchive == q.hasArchive
}

func (p *clusterView) gone(id member.ID) bool { return !p.up.Has(id) && !p.away.Has(id) }

func (p *clusterView) member(id member.ID) member.Member {
	i, ok := slices.BinarySearchFunc(p.members, id, func(m member.Member, id member.ID) int { return cmp.Compare(m.ID, id) })
	if !ok {
		return member.Member{}
	}
	return p.members[i]
}

// separation is how far this node is from another.
func (p *clusterView) separation(id member.ID) member.Separation {
	return p.member(p.self).SeparationFrom(p.member(id))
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

// hasRoom reports whether a node besides the holders could take a copy, at least so far from this node.
func (p *clusterView) hasRoom(holders []member.ID, least member.Separation) bool {
	self := p.member(p.self)
	return slices.ContainsFunc(p.members, func(m member.Member) bool {
		if self.SeparationFrom(m) < least {
			return false
		}
		takesCopies := p.up.Has(m.ID) && !p.draining.Has(m.ID) && !p.tight.Has(m.ID)
		return takesCopies && !slices.Contains(holders, m.ID)
	})
}

// canShed reports whether a roomy node could share a segment with its other holder.
func (p *clusterView) canShed(holders []member.ID, partner member.ID) bool {
	other, least := p.member(partner), p.leastAfter(shed, partner)
	return slices.ContainsFunc(p.members, func(m member.Member) bool {
		return p.roomy.Has(m.ID) && !p.draining.Has(m.ID) && other.SeparationFrom(m) >= least && !slices.Contains(holders, m.ID)
	})
}

// leastAfter is how far apart the copies must lie once this node has handed its own on. A move that only
// levels the disks must not bring them closer.
func (p *clusterView) leastAfter(a action, partner member.ID) member.Separation {
	switch a {
	case spread:
		return p.separation(partner) + 1
	case shed:
		return max(member.TwoHosts, p.separation(partner))
	}
	return member.SameHost
}

// spreads reports whether this node should hand its copy on, because the other lies too close.
func (p *clusterView) spreads(holders []member.ID, partner member.ID) bool {
	if p.separation(partner) == member.SameHost {
		return p.self < partner && p.hasRoom(holders, member.TwoHosts)
	}
	return p.leavesZone(partner) && !p.zonesUnsettled && p.hasRoom(holders, member.TwoZones)
}

// action is what a node does for a segment.
type action int

const (
	reencode  action = iota // no copy is left: encode it again, and check it against the record
	refetch                 // this node's copy is bad: get it from the other holder
	replace                 // the other holder is gone: give a copy to a new one
	drain                   // this node is being emptied: hand its copy on
	spread                  // both copies are on one host, or in one zone: hand this one to another
	shed                    // this node is running out of room: hand its copy to one that has plenty
	reinstate               // a holder lacks its copy, and this node has one to spare: take its place
	evict                   // this node's disk is crowded: leave the segment to the archive
	recall                  // a viewer has asked for an evicted segment: give it two holders again
	reassign                // this node is being emptied, and no copy can be had: let another owe it
	topUp                   // a segment with extra copies lacks some, or names a holder that is gone: see extra.go
	nothing
)

// recordAgain is counted beside the actions.
const recordAgain = "record"

func (a action) String() string {
	return [...]string{"reencode", "refetch", "replace", "drain", "spread", "shed", "reinstate", "evict", "recall", "reassign", "top_up", "nothing"}[a]
}

// duty is what one segment means for one node.
type duty struct {
	action     action
	lost       bool // this node lacks its copy, and the keeper does not count the segment
	lostByBoth bool // so does the other holder, which counts the segment
}

// judge gives this node's duty to a segment. sound says that it has a good copy of its own.
func (p *clusterView) judge(key media.Key, holders []member.ID, sound bool) duty {
	var mine bool
	var up, away int // of the other holders
	partner := p.partner(holders)
	for _, id := range holders {
		switch {
		case id == p.self:
			mine = true
		case p.up.Has(id):
			up++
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
	case up == 0 && away == 0 && p.hasRoom(holders, member.SameHost):
		return duty{action: replace}
	case up == 0:
		return duty{action: nothing}
	case p.draining.Has(p.self) && p.canLeave(holders):
		return duty{action: drain}
	case away == 0 && p.spreads(holders, partner):
		return duty{action: spread}
	case p.topsUp(key, holders):
		return duty{action: topUp}
	case p.short && p.canShed(holders, partner):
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
