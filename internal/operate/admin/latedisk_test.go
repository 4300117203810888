package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/cluster/member"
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
