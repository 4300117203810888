package copies

import (
	"context"
	"errors"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// A copy of a revision that a recovery lost has no record, so no repair moves it, and any other node would sweep
// it. A node that is drained therefore stores it on two others, and has them note it as unproven.

const inheritPath = "/v8/copies/inherit"

// Bequeath gives the nodes that now keep an unproven copy of this node's.
func (s *Service) Bequeath(ctx context.Context, c disk.Copy) (heirs []member.ID, _ error) {
	body, err := s.cfg.Store.Get(c)
	if err != nil {
		return nil, err
	}
	var others member.Set
	for id := range s.Peers() {
		if !s.Draining(id) {
			others.Add(id)
		}
	}
	if others.Len() < 2 {
		return nil, client.ErrNoRoom
	}
	receipts, err := s.Replicate(ctx, c, body, nil, client.Targets{Among: others})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	for _, receipt := range receipts {
		if err := s.cfg.Net.Call(ctx, receipt.Node, inheritPath, c.String(), nil); err != nil {
			return nil, err
		}
		heirs = append(heirs, receipt.Node)
	}
	return heirs, nil
}

// serveInherit succeeds only if the copy is here, and no sweep can take it.
func (s *Service) serveInherit(_ context.Context, _ member.ID, name string) (none struct{}, _ error) {
	c, err := disk.ParseCopy(name)
	if err != nil {
		return none, err
	}
	if err := s.Provenance.Inherit(c.Key.Title); err != nil {
		return none, err
	}
	lock := &s.holding.locks[c.Digest[0]]
	lock.RLock()
	defer lock.RUnlock()
	if s.Draining(s.cfg.Self) { // or two nodes could each leave the copy to the other
		return none, errors.New("the node is being drained")
	}
	_, err = s.cfg.Store.Size(c)
	return none, err
}

// DropBequeathed deletes a copy after Bequeath, unless its revision has come back or the drain was cancelled.
func (s *Service) DropBequeathed(c disk.Copy) error {
	lock := &s.holding.locks[c.Digest[0]]
	lock.Lock()
	defer lock.Unlock()
	if !s.Draining(s.cfg.Self) || !s.cfg.Ledger.HasLost(c.Key.Title) {
		return nil
	}
	return s.cfg.Store.Remove(c)
}
