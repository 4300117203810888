package api

import "context"

// Zones says how a cluster would fare if it lost a zone now.
type Zones struct {
	Names []string `json:"names"`
	// Survives says that the loss of any one zone would leave a majority, and a copy of every segment.
	Survives bool `json:"survives_loss_of_any"`
	// Risk says why not. It is also empty while the nodes have yet to count InOneZone.
	Risk string `json:"risk,omitempty"`
	// InOneZone counts the segments whose two copies share a zone, as of the nodes' last surveys.
	InOneZone uint64 `json:"segments_in_one_zone"`
}

// ZonesRequest puts hosts in zones.
type ZonesRequest struct {
	// Hosts has the zone of each host that is to change. An empty name takes its zone away.
	Hosts map[string]string `json:"hosts"`
}

// SetZones puts hosts in zones, all in one step.
func (c *Client) SetZones(ctx context.Context, zoneOfHost map[string]string) error {
	return SetZones.do(ctx, c, ZonesRequest{zoneOfHost})
}
