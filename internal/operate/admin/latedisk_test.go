package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestWhatReturnsAfterARecoveryRevokesOnlyTheTokensThatItKnewAndGrantsNone(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		lost.tokens(t, http.MethodPost, "revoked")
		fork := lost.leader.Applied()
		for _, name := range []string{"agency", "cms", "shop"} {
			lost.tokens(t, http.MethodPost, name)
		}
		lost.tokens(t, http.MethodDelete, "revoked")
		lost.tokens(t, http.MethodDelete, "shop")

		next := lost.successor(t, fork).recovers(t)
		next.handler.Remains = func() api.Remains { return api.Remains{Fork: uint64(fork)} }
		next.tokens(t, http.MethodPost, "cms")
		next.tokens(t, http.MethodPost, "shop")
		cms := next.setting(namedSetting(api.RoleTitles, "cms"))
		keep(lost)(next)
		assert.False(t, next.hasToken("agency"))
		assert.False(t, next.hasToken("revoked"))
		assert.True(t, next.hasToken("shop"))
		assert.Equal(t, cms, next.setting(namedSetting(api.RoleTitles, "cms")))
	})
}

func TestARemovalHitsNoLaterMemberThatWasGivenTheSameID(t *testing.T) {
	joins := func(f *follower, id member.ID) {
		join := ledger.Join(id)
		f.sets(t, join.Name, string(join.Value))
	}
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		joins(lost, 2)
		fork := lost.leader.Applied()
		joins(lost, 3)
		for _, id := range []member.ID{2, 3} {
			lost.sets(t, ledger.Revoke(id).Name, string(ledger.Revoke(id).Value))
		}
		next := lost.successor(t, fork)
		next.handler.Roster = removals{ids: make(chan member.ID, 2)}
		joins(next, 3)
		keep(lost)(next)
		assert.Equal(t, []member.ID{2}, roster.Revoked(next.leader))
	})
}

func TestARemovalHitsAMemberWhoseJoinARecoveryHadLost(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		first, join := newFollower(t), ledger.Join(3)
		first.sets(t, join.Name, string(join.Value))
		snapshot := first.successor(t, first.leader.Applied())
		snapshot.handler.Roster = removals{ids: make(chan member.ID, 1)}

		second := first.successor(t, 1)
		keep(first)(second)
		third := second.successor(t, 1)
		keep(second)(third)
		third.sets(t, ledger.Revoke(3).Name, string(ledger.Revoke(3).Value))

		keep(third)(snapshot)
		assert.Equal(t, []member.ID{3}, roster.Revoked(snapshot.leader))
	})
}

func TestARemovalHitsAMemberWhoseJoinNothingHadKept(t *testing.T) {
	first, join := newFollower(t), ledger.Join(3)
	first.sets(t, join.Name, string(join.Value))
	snapshot := first.successor(t, first.leader.Applied())
	snapshot.handler.Roster = removals{ids: make(chan member.ID, 1)}
	second := first.successor(t, 1)
	second.sets(t, ledger.Revoke(3).Name, string(ledger.Revoke(3).Value))

	snapshot.returnsWith(t, second.takeNote(t))
	known.Bug(t, "Should NOT be empty", func(t require.TestingT) { require.NotEmpty(t, roster.Revoked(snapshot.leader)) })
}

func TestARemovalSparesAMemberThoughItsSourceHadHeardOfAnotherWithThatID(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		first, earlier, later := newFollower(t), ledger.Join(3), ledger.Join(3)
		first.sets(t, earlier.Name, string(earlier.Value))
		second := first.successor(t, 1)
		keep(first)(second)
		second.sets(t, ledger.Revoke(3).Name, string(ledger.Revoke(3).Value))

		third := second.successor(t, 1)
		third.handler.Roster = removals{ids: make(chan member.ID, 1)}
		third.sets(t, later.Name, string(later.Value))
		keep(second)(third)
		assert.Empty(t, roster.Revoked(third.leader))
	})
}

// recoversAt is the cluster after a recovery from the first entries of its log, with no backup.
func (f *follower) recoversAt(t *testing.T, fork member.LogIndex) *follower {
	return f.successor(t, fork).reopens(t, fork)
}

func (f *follower) reopens(t *testing.T, fork member.LogIndex) *follower {
	f.change(func() { f.history = member.NewHistory(true).GivingUpNodes() })
	f.handler.Remains = func() api.Remains { return api.Remains{Fork: uint64(fork)} }
	for _, s := range f.handler.merger.reopening(f.History()) {
		f.sets(t, s.Name, string(s.Value))
	}
	return f
}

func TestATokenThatWasMadeBetweenTwoRecoveriesOutlastsWhatTheFirstGaveUp(t *testing.T) {
	withEachSource(t, func(t *testing.T, keep func(*follower) func(*follower)) {
		lost := newFollower(t)
		lost.tokens(t, http.MethodPost, "revoked")
		fork := lost.leader.Applied()
		lost.tokens(t, http.MethodPost, "cms")
		lost.tokens(t, http.MethodDelete, "revoked")

		next := lost.recoversAt(t, fork)
		next.tokens(t, http.MethodPost, "cms")
		next.reopens(t, next.leader.Applied())
		keep(lost)(next)
		assert.True(t, next.hasToken("cms"))
		assert.False(t, next.hasToken("revoked"))
	})
}

func TestATokenThatOnlyDisksKeptOutlastsWhatAnEarlierRecoveryGaveUp(t *testing.T) {
	lost := newFollower(t)
	lost.tokens(t, http.MethodPost, "cms")
	second := lost.recoversAt(t, 1)
	second.tokens(t, http.MethodPost, "cms")
	third := second.successor(t, 1)
	third.returnsWith(t, second.takeNote(t))
	require.True(t, third.reopens(t, 1).hasToken("cms"))

	third.returnsWith(t, lost.takeNote(t))
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, third.hasToken("cms")) })
}

// outlastsRemoval has a member join, and lose every ledger. It reports whether the member then outlasts a removal
// under its id, which is its own or an earlier machine's. Only the follower's disk is merged in between.
func outlastsRemoval(t *testing.T, idOf func(*follower) member.ID, own bool) bool {
	givenUp := newFollower(t)
	id := idOf(givenUp)
	join := ledger.Join(id)
	givenUp.sets(t, join.Name, string(join.Value))
	givenUp.sets(t, ledger.Revoke(id).Name, string(ledger.Revoke(id).Value))
	if !own {
		join = ledger.Join(id)
	}
	second := givenUp.successor(t, 1)
	second.sets(t, join.Name, string(join.Value))
	second.tokens(t, http.MethodPost, "cms")

	third := second.successor(t, 1)
	third.handler.Roster = removals{ids: make(chan member.ID, 2)}
	third.returnsWith(t, second.takeNote(t))
	third.returnsWith(t, givenUp.takeNote(t))
	return len(roster.Revoked(third.leader)) == 0
}

func TestAMembersOwnDiskSaysWhichMachineHasItsID(t *testing.T) {
	self := func(f *follower) member.ID { return f.handler.Self }
	assert.True(t, outlastsRemoval(t, self, false))
	assert.False(t, outlastsRemoval(t, self, true))
}

func TestAMemberThatIsDownSinceEveryLedgerWasLostOutlastsAnEarlierMachinesRemoval(t *testing.T) {
	stays := outlastsRemoval(t, func(*follower) member.ID { return 3 }, false)
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, stays) })
}
