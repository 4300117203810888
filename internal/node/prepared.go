package node

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// playedWithin is how long a play shows that a title has viewers. A CDN may keep the rest from this cluster for weeks.
const playedWithin = 30 * 24 * time.Hour

func (n *node) playedAmong(ctx context.Context, ids []media.TitleID) (played []media.TitleID) {
	plays, _ := n.meter.LastPlays(ctx, ids) // a silent member is asked again
	for i, last := range plays {
		if time.Since(last.Any) < playedWithin {
			played = append(played, ids[i])
		}
	}
	return played
}

func (n *node) hasArchive() bool { return n.archive.Reach().IsWritten }

// mayLoseLadders reports whether a loss of nodes could send a prepared title's new viewers back to its quick rungs.
func (n *node) mayLoseLadders() bool {
	return !n.hasArchive() && media.SlowH264.MayBeLost(len(n.net.Members()))
}
