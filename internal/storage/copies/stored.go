package copies

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const storedPath = "/copies/v5/stored"

// EverStored reports whether some node that answers has stored copies of a title. The ledger that knew of it may be lost.
func (s *Service) EverStored(ctx context.Context, id media.TitleID) bool {
	if here, _ := s.serveStored(ctx, s.cfg.Self, id); here {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var found atomic.Bool
	var asking sync.WaitGroup
	for node := range s.Peers() {
		asking.Go(func() {
			var stored bool
			if s.cfg.Net.Call(ctx, node, storedPath, id, &stored) == nil && stored {
				found.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return found.Load()
}

func (s *Service) serveStored(_ context.Context, _ member.ID, id media.TitleID) (bool, error) {
	return len(s.Provenance.Stored(func(title media.TitleID) bool { return title == id })) > 0, nil
}
