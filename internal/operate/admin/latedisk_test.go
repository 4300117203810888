package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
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

// recoversAt is the cluster after a recovery from the first entries of its log, with no backup.
func (f *follower) recoversAt(t *testing.T, fork member.LogIndex) *follower {
	return f.successor(t, fork).recovers(t)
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
		next.recovers(t)
		keep(lost)(next)
		assert.True(t, next.hasToken("cms"))
		assert.False(t, next.hasToken("revoked"))
	})
}

func TestATokenThatIsMadeDuringARecoveryOutlastsALateDisk(t *testing.T) {
	lost := newFollower(t)
	lost.tokens(t, http.MethodPost, "cms")
	next := lost.successor(t, 1)
	next.tokens(t, http.MethodPost, "cms")
	next.handler.Remains = func() api.Remains { return api.Remains{Fork: 1} }
	next.change(func() { next.history = member.NewHistory(true) })
	next.returnsWith(t, lost.takeNote(t))
	require.True(t, next.hasToken("cms"))
}

func TestATokenOutlastsAGivenUpDiskThatReturnsDuringTheNextRecovery(t *testing.T) {
	lost := newFollower(t)
	lost.tokens(t, http.MethodPost, "cms")
	next := lost.recoversAt(t, 1)
	next.tokens(t, http.MethodPost, "cms")
	cms := next.setting(namedSetting(api.RoleTitles, "cms"))
	next.change(func() { next.history = member.NewHistory(true) })
	next.returnsWith(t, lost.takeNote(t))
	require.Equal(t, cms, next.setting(namedSetting(api.RoleTitles, "cms")))
}

func TestATokenThatOnlyDisksKeptOutlastsWhatAnEarlierRecoveryGaveUp(t *testing.T) {
	lost := newFollower(t)
	lost.tokens(t, http.MethodPost, "cms")
	second := lost.recoversAt(t, 1)
	second.tokens(t, http.MethodPost, "cms")
	third := second.successor(t, 1)
	third.returnsWith(t, second.takeNote(t))
	require.True(t, third.recovers(t).hasToken("cms"))

	third.returnsWith(t, lost.takeNote(t))
	require.True(t, third.hasToken("cms"))
}
