package client

import (
	"context"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// addExtraCopies goes on from a segment's first two holders, one at a time, for as long as nodes take a copy. It
// returns all the receipts.
func (s *Client) addExtraCopies(ctx context.Context, c disk.Copy, body []byte, keep []member.ID, receipts []saved.Receipt, targets Targets) []saved.Receipt {
	var passedOver member.Set
	for len(keep)+len(receipts) < targets.Holders && ctx.Err() == nil {
		holders := slices.Clone(keep)
		for _, r := range receipts {
			holders = append(holders, r.Node)
		}
		p := s.replication(c, body, holders[:1], Targets{})
		p.among = p.farthestFrom(holders, func(id member.ID) bool {
			isTarget := targets.Among == nil || targets.Among.Has(id)
			return isTarget && !passedOver.Has(id)
		})
		if p.among == nil {
			break
		}
		next, err := p.run(ctx)
		if err != nil {
			for _, m := range s.cfg.Net.Members() {
				if p.among.Has(m.ID) {
					passedOver.Add(m.ID)
				}
			}
		}
		receipts = append(receipts, next...)
	}
	return receipts
}

// farthestFrom gives the nodes that could take a copy and share a host with the fewest holders, and then a zone. A
// host or a zone fails as one, so copies that share it protect less.
func (p *placement) farthestFrom(holders []member.ID, isAllowed func(member.ID) bool) (best member.Set) {
	inHost, inZone := map[string]int{}, map[string]int{}
	for _, id := range holders {
		m, _ := p.cfg.Net.Member(id)
		inHost[m.Host]++
		inZone[m.Zone]++
	}
	least := 0
	for _, m := range p.cfg.Net.Members() {
		if !isAllowed(m.ID) || p.fitness(m.ID) == unfit || slices.Contains(holders, m.ID) {
			continue
		}
		crowding := inHost[m.Host]*(len(holders)+1) + inZone[m.Zone]
		if best == nil || crowding < least {
			best, least = nil, crowding
		}
		if crowding == least {
			best.Add(m.ID)
		}
	}
	return best
}
