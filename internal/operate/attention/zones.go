package attention

import (
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// JudgeZones says whether a cluster would survive the loss of any one zone, as it is now. It gives nil if no host has a
// zone. inOneZone is the number of segments whose copies share one, and counted says that every node has looked.
func JudgeZones(c api.Cluster, inOneZone uint64, counted bool) *api.Zones {
	zones := &api.Zones{}
	if counted {
		zones.InOneZone = inOneZone
	}
	for _, nodes := range GroupBy(c.Nodes, zoneOf) {
		if nodes[0].Zone != "" {
			zones.Names = append(zones.Names, nodes[0].Zone)
		}
	}
	if len(zones.Names) == 0 {
		return nil
	}
	slices.Sort(zones.Names)
	zones.Risk = zoneRisk(c, zones)
	zones.Survives = zones.Risk == "" && counted
	return zones
}

func zoneOf(n api.Node) string { return n.Zone }

// zoneRisk begins with what only the operator can mend.
func zoneRisk(c api.Cluster, zones *api.Zones) string {
	var hostsWithout []string
	for _, n := range c.Nodes {
		if n.Zone == "" && !slices.Contains(hostsWithout, n.Host) {
			hostsWithout = append(hostsWithout, n.Host)
		}
	}
	if len(hostsWithout) > 0 {
		return fmt.Sprintf(`these hosts have no zone: %s. Run "wick zone set HOST@ZONE"`, Names(hostsWithout, false))
	}
	voting := voters(c)
	for _, nodes := range GroupBy(voting, zoneOf) {
		if 2*len(nodes) >= len(voting) {
			return fmt.Sprintf("zone %s has %d of the %d votes. It takes three zones, each with under half", nodes[0].Zone, len(nodes), len(voting))
		}
	}
	if c.Partial != "" {
		return "the coordinator does not answer"
	}
	for _, zone := range zones.Names {
		if left := len(ids(voting, func(n api.Node) bool { return n.Up && n.Zone != zone })); 2*left <= len(voting) {
			return fmt.Sprintf("without zone %s, only %d of the %d voters would be up", zone, left, len(voting))
		}
	}
	switch {
	case c.UnderReplicated > 0, slices.ContainsFunc(c.Nodes, func(n api.Node) bool { return !n.Up && n.Copies > 0 }):
		return "some segments are short of a copy"
	case zones.InOneZone > 0:
		return fmt.Sprintf("repair has yet to move a copy of %s to another zone", Count(int(zones.InOneZone), "segment"))
	}
	return ""
}

// downZones lists the zones of which no node is up.
func downZones(c api.Cluster) (names []string) {
	for _, nodes := range GroupBy(c.Nodes, zoneOf) {
		if nodes[0].Zone != "" && c.Partial == "" && !slices.ContainsFunc(nodes, func(n api.Node) bool { return n.Up }) {
			names = append(names, nodes[0].Zone)
		}
	}
	return names
}
