package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// resumed is the cluster once a snapshot with its coordinator's memory runs again, and has outgrown the lost log.
func (c cluster) resumed(t *testing.T, snapshot []byte) cluster {
	back := c.recovered(t, snapshot)
	back.origin, back.term = c.origin, c.term
	for back.Applied() <= c.Applied() {
		back.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, true)}})
	}
	return back
}

func TestARestoreKeepsTheTakedownsOfBothBranchesOfOneTerm(t *testing.T) {
	for _, electedSince := range []bool{false, true} {
		lost := empty().must(t, add(sourced("a", "/a"), sourced("b", "/b"), sourced("c", "/c")))
		snapshot := lost.snapshot(t)
		back := lost.must(t, withdraw("a", true)).resumed(t, snapshot).must(t, withdraw("b", true))
		for lost.Applied() <= back.Applied() {
			lost.must(t, withdraw("b", false))
		}
		if electedSince {
			back.term++
			back.must(t, withdraw("c", false))
		}
		for range 2 {
			back.merge(t, lost.backUp(t), keyOf(1))
			require.True(t, back.current(t, "a").Withdrawn, "the lost branch withdrew it")
			require.True(t, back.current(t, "b").Withdrawn, "a higher index in the lost branch is no later decision")
			require.False(t, back.current(t, "c").Withdrawn)
		}

		back.must(t, withdraw("a", false)).merge(t, lost.backUp(t), keyOf(1))
		require.False(t, back.current(t, "a").Withdrawn, "a release after the restore stands")
	}
}

// Version 5 forgot all but its last nonces, so no name shows whether an older backup is of this log or of a fork.
func TestABackupWhoseNoncesAreForgottenIsAForkOnlyIfItHasNews(t *testing.T) {
	c := empty()
	c.version = member.Version5
	c.must(t, add(sourced("a", "/a"), sourced("b", "/b"))).must(t, withdraw("a", true))
	older := c.backUp(t)
	forked := c.resumed(t, c.snapshot(t)).must(t, withdraw("b", true)).backUp(t)
	c.must(t, withdraw("a", false))
	for range 32_768 + 10 {
		c.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, true)}})
	}
	c = c.upgraded(t)
	require.Empty(t, c.merge(t, older, keyOf(1)).Restricted)
	require.Contains(t, c.merge(t, forked, keyOf(1)).Restricted, "b")
}
