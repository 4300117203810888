package roster

import (
	"context"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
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

// VouchForFolder has this node say that it leaves nothing in its folder, for as long as the
// coordinator may be of a release that does not ask.
func (r *Roster) VouchForFolder(ctx context.Context, folder string) {
	for vouched := false; vouched || r.Ledger.Version() < member.Version4; {
		select {
		case <-time.After(leavingPoll):
			vouched = r.vouch(ctx, folder, vouched)
		case <-ctx.Done():
			return
		}
	}
}

// vouch reports whether the node has ever tried to, since a commit that failed may yet land.
func (r *Roster) vouch(ctx context.Context, folder string, vouched bool) bool {
	ctx, cancel := context.WithTimeout(ctx, emptiedPatience)
	defer cancel()
	self := r.Net.Self()
	leaving, note := Leaving(r.Ledger, self), r.Ledger.NoteFolder(self, folder, false)
	switch noted := len(note) == 0; {
	case leaving && noted && r.Emptied():
		_ = r.set(ctx, ledger.ForgetFolder(self)) // the next round tries again
		return true
	case !leaving && !noted && vouched: // the removal was called off
		_ = r.set(ctx, note...)
	}
	return vouched
}
