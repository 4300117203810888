package roster

import (
	"context"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

const (
	emptiedPath     = "/v1/roster/emptied"
	emptiedPatience = 5 * time.Second
	leavingPoll     = notice / 10
)

// leavesNothing asks a node that is marked for removal whether its folder has no byte of a copy.
func (r *Roster) leavesNothing(ctx context.Context, id member.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, emptiedPatience)
	defer cancel()
	var empty bool
	return r.Net.Call(ctx, id, emptiedPath, struct{}{}, &empty) == nil && empty
}

// serveEmptied answers only once the node knows of its mark, since until then it takes copies.
func (r *Roster) serveEmptied(ctx context.Context, _ member.ID, _ struct{}) (bool, error) {
	if err := r.Consensus.Barrier(ctx); err != nil {
		return false, err
	}
	if !Leaving(r.Ledger, r.Net.Self()) {
		return false, fmt.Errorf("%s is not being removed", r.Net.Self())
	}
	return r.Emptied(), nil
}
