package repair

import (
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
)

// A prepared segment takes many times as long to make again as a quick one, and its viewers can have no other bytes.
// With two copies, the loss of many nodes would leave the rest more encoding than they could ever do. So unless an
// archive has it too, it gets extra copies, as media.Form.Copies says. It is saved with two like any other, and
// repair adds the rest. See journal/prepared-losses.md.

// holdersFor is how many a segment should have.
func (p *clusterView) holdersFor(key media.Key) int {
	if p.hasArchive {
		return client.Wanted
	}
	return key.Rendition.Form().Copies(len(p.members))
}

// canLeave reports whether a segment could do without this node's copy: two holders stay, or another node has room.
func (p *clusterView) canLeave(holders []member.ID) bool {
	staying := 0
	for _, id := range holders {
		if p.up.Has(id) && !p.draining.Has(id) {
			staying++
		}
	}
	return staying >= client.Wanted || p.hasRoom(holders, member.SameHost)
}

// topsUp reports whether this node should bring a segment with two live copies to its full number. That falls to the
// first holder that is up. One that is gone leaves the record even if no node can take its place, since the
// counts of short segments go by the records.
func (p *clusterView) topsUp(key media.Key, holders []member.ID) bool {
	if holders[slices.IndexFunc(holders, p.up.Has)] != p.self {
		return false
	}
	canGrow := len(holders) < p.holdersFor(key) && p.hasRoom(holders, member.SameHost)
	return canGrow || slices.ContainsFunc(holders, p.gone)
}
