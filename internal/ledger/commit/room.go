package commit

import (
	"context"
	"fmt"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// A log that has no room commits nothing, not even the deletion that would make some. So a change that only adds
// asks first, and leaves the last of the room to those that free it or end access.

// Bounded is a Client that refuses such a change unless it fits.
type Bounded struct {
	client *Client
	room   Room
}

// Within gives a client that keeps to the ledgers' room.
func (c *Client) Within(room Room) Bounded { return Bounded{c, room} }

// Commit is Client.Commit. The result of a change that does not fit says so, and nothing of it is applied.
func (b Bounded) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if !cmd.MayWaitForRoom() || ctx.Value(urgentKey{}) != nil {
		return b.client.Commit(ctx, cmd)
	}
	return b.client.commit(ctx, cmd, b.room)
}

type urgentKey struct{}

// Urgent gives a context whose changes are never refused for room, since they may end access besides what they add.
func Urgent(ctx context.Context) context.Context { return context.WithValue(ctx, urgentKey{}, true) }

// Room gives the bytes that each ledger may add now, and the node that can spare no more. With no node, there is no bound.
type Room func() (bytes uint64, fullest member.ID)

// refuse gives a result unless there is room for so many bytes.
func (r Room) refuse(bytes uint64) *ledger.Result {
	if r == nil {
		return nil
	}
	left, fullest := r()
	if fullest == member.None || bytes <= left {
		return nil
	}
	return tooFull(bytes, left, fullest)
}

func tooFull(bytes, left uint64, fullest member.ID) *ledger.Result {
	const mib = 1 << 20
	return &ledger.Result{Refused: fmt.Sprintf("the disks are too full for this change: it needs %.1f MiB on each node, and %s can spare %.1f MiB. "+
		`Make room with "wick catalog delete", or give the nodes more disk, and repeat it`, max(0.1, float64(bytes)/mib), fullest, float64(left)/mib)}
}
