package member

import (
	"fmt"
	"hash/fnv"
	"slices"
)

// Separation is the largest failure that can't take both of two nodes. More is safer.
type Separation int

// The separations.
const (
	SameHost Separation = iota
	TwoHosts
	TwoZones
)

// SeparationFrom tells how far apart two nodes are. A host with no zone may lie in any.
func (m Member) SeparationFrom(other Member) Separation {
	switch {
	case m.Host == other.Host:
		return SameHost
	case m.Zone == other.Zone, m.Zone == "", other.Zone == "":
		return TwoHosts
	}
	return TwoZones
}

// SharesZone reports whether two nodes are known to lie in one zone.
func (m Member) SharesZone(other Member) bool { return m.Zone != "" && m.Zone == other.Zone }

// Zones lists the zones of some members, in order of first appearance.
func Zones(members []Member) (zones []string) {
	for _, m := range members {
		if m.Zone != "" && !slices.Contains(zones, m.Zone) {
			zones = append(zones, m.Zone)
		}
	}
	return zones
}

// InZones gives a copy of the members in which each host of the map has that zone.
func InZones(members []Member, zoneOfHost map[string]string) []Member {
	members = slices.Clone(members)
	for i, m := range members {
		if zone, named := zoneOfHost[m.Host]; named {
			members[i].Zone = zone
		}
	}
	return members
}

// Layout is a fingerprint of which member lies in which zone. It is zero if none has a zone.
type Layout uint64

// LayoutOf takes members in order of id.
func LayoutOf(members []Member) Layout {
	if !slices.ContainsFunc(members, func(m Member) bool { return m.Zone != "" }) {
		return 0
	}
	hash := fnv.New64a()
	for _, m := range members {
		fmt.Fprintln(hash, m.ID, m.Zone)
	}
	return Layout(hash.Sum64() | 1)
}
