package node

import (
	"context"

	"github.com/wick-cluster/wick/internal/media"
)

// noteDescribed has the disk remember each revision whose playlists this node gives out, as it does
// those whose segments it holds: a cache may keep either for a year. A viewer never waits for that.
func (n *node) noteDescribed() func(media.TitleID) {
	const backlog = 1024 // a title that finds no room is noted at its next request
	described := make(chan media.TitleID, backlog)
	n.spawn(func(ctx context.Context) {
		select {
		case <-n.consensus.Ready(): // only then is the history known
		case <-ctx.Done():
		}
		for {
			select {
			case id := <-described:
				_ = n.copies.Provenance.Note(id) // the disk reports its own faults
			case <-ctx.Done():
				return
			}
		}
	})
	return func(id media.TitleID) {
		if !n.copies.Provenance.Noted(id) {
			select {
			case described <- id:
			default:
			}
		}
	}
}
