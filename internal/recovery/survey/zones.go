package survey

import (
	"slices"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// inItsZone gives a member the zone that the best ledger has for its host, or else the operator's file. A machine's
// file may be from before the cluster had zones, and so may a ledger that was rolled back.
func inItsZone(m api.Member, inLedger, inFile []api.Member) api.Member {
	for _, known := range slices.Concat(inLedger, inFile) {
		if known.Host == m.Host && known.Zone != "" {
			m.Zone = known.Zone
			break
		}
	}
	return m
}
