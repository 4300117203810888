package repair

import (
	"errors"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// reassignIfDraining takes a draining node off the record of a segment that it has lost, and could neither fetch nor
// encode again. To stay would save nothing, and would hold up the drain until the source is back.
//
// The copy must be known to be gone. One that the disk only fails to read may be the last of a film that can't be
// encoded again, and the end of a drain tells the operator that the folder can go.
func (r *round) reassignIfDraining(t task, record ledger.Record) {
	if !r.view.draining.Has(r.view.self) || !slices.Contains(record.Holders, r.view.self) || !r.cfg.Ledger.Upgraded() {
		return
	}
	_, err := r.cfg.Store.Get(t.Copy)
	isAbsent := errors.Is(err, disk.ErrMissing) && r.storeIsWhole()
	isGone := isAbsent || errors.Is(err, disk.ErrCorrupt)
	if successor := r.view.successor(t.Copy, record.Holders); isGone && successor != member.None {
		t.action = reassign
		r.moves <- move{duty: t.duty, Move: ledger.Move{Key: t.Key, Digest: t.Digest, From: record.Holders}, successor: successor}
	}
}

// successor picks a node that stays in service, as far as can be from the other holder. The segments of one drain
// spread over all such nodes.
func (p *clusterView) successor(c disk.Copy, holders []member.ID) member.ID {
	partner, farthest := p.member(p.partner(holders)), member.SameHost
	var best []member.ID
	for _, m := range p.members {
		if !p.up.Has(m.ID) || p.draining.Has(m.ID) || slices.Contains(holders, m.ID) {
			continue
		}
		switch apart := partner.SeparationFrom(m); {
		case apart > farthest:
			best, farthest = []member.ID{m.ID}, apart
		case apart == farthest:
			best = append(best, m.ID)
		}
	}
	if len(best) == 0 {
		return member.None
	}
	return best[int(c.Digest[0])%len(best)]
}
