package client

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A save looks for two zones first, and settles for two hosts of one zone only if no other zone can take a copy in
// time. Repair then moves one copy as soon as it can.

// zonePatience is how long a viewer's save looks for a second zone. With three zones a hedge finds one long before.
// With two, it is what a save loses until the coordinator notices that the other has fallen silent.
const zonePatience = 500 * time.Millisecond

// areApart reports whether two nodes are as far apart as the placement now wants them.
func (p *placement) areApart(first, m member.Member) bool {
	wanted := member.TwoHosts
	if p.seeksZones {
		wanted = member.TwoZones
	}
	return first == anywhere || first.SeparationFrom(m) >= wanted
}

// givesUpOnZones reports whether two hosts will have to do.
func (p *placement) givesUpOnZones(took time.Duration) bool {
	first := p.anchor()
	hasSecond := slices.ContainsFunc(p.held, func(a attempt) bool { return p.areApart(first, a.node) })
	if first == anywhere || hasSecond || p.least == member.TwoZones {
		return false
	}
	if !p.priority.Background() && took >= zonePatience {
		return true
	}
	if p.awaitsApartFrom(first) {
		return false
	}
	_, apart, _ := p.pick(first)
	return !apart
}

// awaitsZoneOf reports whether an attempt in a node's zone is under way. If the whole zone has fallen silent, a
// hedge there would be lost too.
func (p *placement) awaitsZoneOf(m member.Member) bool {
	return slices.ContainsFunc(p.pending, func(a attempt) bool { return a.node.SharesZone(m) })
}

// twoZonesUp reports whether copies could go in two zones.
func (s *Client) twoZonesUp() bool {
	first := ""
	for _, m := range s.cfg.Net.Members() {
		switch {
		case m.Zone == "", m.Zone == first, !s.cfg.Up(m.ID), s.cfg.Draining(m.ID):
		case first == "":
			first = m.Zone
		default:
			return true
		}
	}
	return false
}

// widestSeparationFrom is the most that the nodes which are up allow, if one copy is to go to a certain node.
func (s *Client) widestSeparationFrom(id member.ID) member.Separation {
	switch m, _ := s.cfg.Net.Member(id); {
	case m.Zone != "" && s.twoZonesUp():
		return member.TwoZones
	case s.twoHostsUp():
		return member.TwoHosts
	}
	return member.SameHost
}

// HomeInZoneOf is the node that a balancer should ask for a segment if it has only the nodes of one node's zone.
// The segment's home among all nodes is its home in that zone too.
func (s *Client) HomeInZoneOf(id member.ID, file string) member.ID {
	m, _ := s.cfg.Net.Member(id)
	return s.homeIn(m.Zone, file)
}

func (s *Client) homeIn(zone, file string) member.ID {
	if zone == "" {
		return s.HomeOf(file)
	}
	return s.currentRing().Of(file, func(id member.ID) bool {
		m, _ := s.cfg.Net.Member(id)
		return m.Zone == zone && s.cfg.Up(id)
	})
}

// homesOf lists a segment's home in each zone. It begins with another for each segment, so that they share the copies.
func (s *Client) homesOf(file string) (homes []member.ID) {
	zones := s.currentRing().zones
	first := int(crc32.ChecksumIEEE([]byte(file)) >> 1)
	for i := range zones {
		homes = append(homes, s.homeIn(zones[(first%len(zones)+i)%len(zones)], file))
	}
	return homes
}

// isNeighbour reports whether a node is on another host of this node's zone.
func (s *Client) isNeighbour(id member.ID) bool {
	self, _ := s.cfg.Net.Member(s.cfg.Self)
	m, _ := s.cfg.Net.Member(id)
	return self.SharesZone(m) && self.Host != m.Host
}

// HomeFor is a segment's home for a balancer that has asked this node, and uses so many nodes. One that uses no more
// than this zone has is taken to be the zone's own.
func (s *Client) HomeFor(file string, nodes int) member.ID {
	self, _ := s.cfg.Net.Member(s.cfg.Self)
	if nodes > 0 && self.Zone != "" && nodes <= s.currentRing().nodesIn[self.Zone] {
		return s.homeIn(self.Zone, file)
	}
	return s.HomeOf(file)
}
