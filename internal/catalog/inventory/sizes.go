package inventory

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// One core adds up about three million records a second. But every node has all of them, and only a cluster of many
// nodes has a ledger of hundreds of millions. So the nodes take a part each.

const (
	// recordsPerPart is the least work that is worth a call.
	recordsPerPart = 2_000_000
	mostParts      = 32
	// peerPatience is how long another node has for its part, before this one does it.
	peerPatience = 30 * time.Second
)

// Peer is another node's Ledger.DiskBytes.
type Peer func(context.Context, []ledger.RecordRange) (map[media.TitleID]int64, error)

// sizesOf adds up the bytes of each title's copies, with the help of some of the peers if there are that many records.
func sizesOf(ctx context.Context, l *ledger.Ledger, peers []Peer, perPart uint64) (map[media.TitleID]int64, error) {
	ranges, err := l.RecordRanges()
	if err != nil {
		return nil, err
	}
	parts := make([][]ledger.RecordRange, max(1, min(len(peers)+1, mostParts, int(l.Records()/perPart))))
	for i, r := range ranges {
		parts[i%len(parts)] = append(parts[i%len(parts)], r)
	}
	var mu sync.Mutex
	var work errgroup.Group
	sizes := map[media.TitleID]int64{}
	for i, part := range parts {
		work.Go(func() (err error) {
			var found map[media.TitleID]int64
			if i > 0 {
				limited, cancel := context.WithTimeout(ctx, peerPatience)
				defer cancel()
				found, err = peers[i-1](limited, part)
			}
			if i == 0 || err != nil {
				found, err = l.DiskBytes(ctx, part)
			}
			mu.Lock()
			defer mu.Unlock()
			for id, bytes := range found {
				sizes[id] += bytes
			}
			return err
		})
	}
	return sizes, work.Wait()
}
