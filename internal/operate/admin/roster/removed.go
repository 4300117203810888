package roster

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A removal has three steps: the node is marked, it leaves the membership, and its id and machine are revoked. The mark
// can be taken back, and is lost with the ledger. The revocation is final. It is a credential, so every
// disk and backup has it, and a merge brings it back.
//
// The coordinator keeps the two in step. It revokes the id of a marked node that has left, as after a removal
// by an earlier release. It removes a member whose id is revoked, as after a return to older folders.
//
// A mark keeps its node unready, so none may stay when the coordinator that set it has been deposed. The next one
// removes the node if it has no copy and can be spared. Otherwise it takes the mark back, once the node is up.

const (
	// forcedPrefix and a node's id come with the mark of a forced removal, and go with the revocation. So whichever
	// coordinator revokes the node also rotates the signing keys.
	forcedPrefix = "removed-by-force/"
	// rotatedPrefix and its id then stay. That tells a repeat from the first forced removal of a node that has left.
	rotatedPrefix = "keys-rotated-after/"
)

const (
	reconcileEvery = time.Second
	// abandonAfter gives a new coordinator the time to learn which nodes are up, and the command to ask again.
	abandonAfter = 20 * time.Second
)

// Removed lists the nodes that have been removed, or are about to be.
func Removed(l *ledger.Ledger) []member.ID {
	ids := append(nodesUnder(l, ledger.RemovedPrefix), Revoked(l)...)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Revoked lists the ids whose certificates have ended for good, or whose machines were removed by another ledger.
func Revoked(l *ledger.Ledger) []member.ID {
	ids := l.RevokedIDs()
	for _, removed := range l.RevokedMachines() {
		if removed == l.Machine(removed.ID) {
			ids = append(ids, removed.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// InDoubt lists the members that another ledger may have removed. They keep their copies and serve no viewers,
// until the operator removes them, or adds them again.
func InDoubt(l *ledger.Ledger, members []member.Member) (ids []member.ID) {
	s, revoked := state{members: members}, Revoked(l)
	for _, removed := range l.RemovalsInDoubt() {
		if s.has(removed.ID) && !slices.Contains(revoked, removed.ID) && !slices.Contains(ids, removed.ID) {
			ids = append(ids, removed.ID)
		}
	}
	return ids
}

// RevokedAmong lists the members whose ids are revoked.
func RevokedAmong(l *ledger.Ledger, members []member.Member) []member.ID {
	s := state{members: members}
	return slices.DeleteFunc(Revoked(l), func(id member.ID) bool { return !s.has(id) })
}

// RevokeAllBut gives the settings that revoke every id up to the highest, except those of the members.
func RevokeAllBut(l *ledger.Ledger, members []member.Member, highest member.ID) (settings []ledger.Setting) {
	s := state{members: members, revoked: Revoked(l)}
	for id := member.ID(1); id <= highest; id++ {
		if s.awaitsRevocation(id) {
			settings = append(settings, l.RevokeNode(id)...)
		}
	}
	return settings
}

func (s state) awaitsRevocation(id member.ID) bool {
	return !s.has(id) && !slices.Contains(s.revoked, id)
}

// mayFinishRemoval reports whether a node that is marked or revoked has a step left that needs no operator.
func (s state) mayFinishRemoval(id member.ID, copies uint64) bool {
	if !s.has(id) {
		isUnfinished := s.awaitsRevocation(id) || slices.Contains(s.forced, id)
		return slices.Contains(s.removed, id) && isUnfinished
	}
	return slices.Contains(s.removed, id) && s.mayRemove(id, copies, slices.Contains(s.revoked, id)) == ""
}

func nodesUnder(l *ledger.Ledger, prefix string) (ids []member.ID) {
	for _, setting := range l.Settings(prefix) {
		if id, err := member.ParseID(strings.TrimPrefix(setting.Name, prefix)); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// Run finishes removals and changes of zones whenever this node is the coordinator, until ctx ends.
func (r *Roster) Run(ctx context.Context) {
	var stuckSince map[member.ID]time.Time
	for sleep.UntilTick(ctx, reconcileEvery) {
		stuckSince = r.reconcile(ctx, stuckSince)
	}
}

// mayYetGetAName holds while a recovery has yet to hear from a member or the operator's file. Until then, the member
// would pass for an earlier machine that had its id and no name.
func (r *Roster) mayYetGetAName(id member.ID) bool {
	return r.Ledger.Machine(id).Join == "" && !Leaving(r.Ledger, id) && r.AwaitsRestore()
}

// reconcile takes and gives the times since which marks have kept live members unready. What fails is
// tried again in the next round.
func (r *Roster) reconcile(ctx context.Context, stuckSince map[member.ID]time.Time) map[member.ID]time.Time {
	if r.View().Coordinator != r.Net.Self() {
		return nil
	}
	s, stuck := r.state(r.View()), map[member.ID]time.Time{}
	if len(r.misplacedHosts(s)) > 0 {
		_, _ = r.decide(ctx, change{Action: followZones})
	}
	for _, id := range s.removed {
		switch {
		case s.has(id) && r.mayYetGetAName(id):
		case s.mayFinishRemoval(id, r.Ledger.Held(id)):
			_, _ = r.decide(ctx, change{Action: finishRemoval, Member: member.Member{ID: id}})
		case s.has(id) && s.up.Has(id) && !slices.Contains(s.revoked, id):
			stuck[id] = cmp.Or(stuckSince[id], time.Now())
			if time.Since(stuck[id]) >= abandonAfter {
				_, _ = r.decide(ctx, change{Action: abandonRemoval, Member: member.Member{ID: id}})
			}
		}
	}
	return stuck
}
