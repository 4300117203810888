package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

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
