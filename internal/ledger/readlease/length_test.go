package readlease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

func (c *cluster) setLength(length time.Duration) {
	c.commit(ledger.Command{Settings: []ledger.Setting{Length{Current: length}.Setting()}})
}

// noteLost is what the restore of a backup with that length does.
func (c *cluster) noteLost(length time.Duration) {
	note, isNews := NoteLost(c.nodes[2].Ledger, c.nodes[2].History(), Record{Longest: length}, []member.ID{1, 2, 3, 4, 5})
	assert.True(c.t, isNews)
	c.commit(note)
}

func TestALongerLeaseDoesNotReviveThatOfADeadMember(t *testing.T) {
	for _, deadFor := range []time.Duration{time.Second, 2 * DefaultLength} {
		simulate(t, member.Newest, func(t *testing.T, c *cluster) {
			c.cut(5)
			time.Sleep(deadFor)
			c.setLength(time.Hour)
			c.nodes[2].AwaitLongerLeases(t.Context())
			require.Greater(t, c.nodes[4].Left(), 59*time.Minute)
			c.change(func() { c.members = slices.Clone(c.members[:4]) })
			require.Less(t, c.takeDown(withdrawal), DefaultLength+tolerance)
		})
	}
}

func TestANodeThatHearsOfALongerLeaseButCanNotRenewKeepsItsShortest(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.setLength(time.Hour)
		time.Sleep(time.Second)
		c.elect(member.None)
		c.setLength(DefaultLength)
		c.setLength(time.Hour)
		require.LessOrEqual(t, c.nodes[5].Left(), DefaultLength)
	})
}

func TestALateBackupWithALongerLeaseHasGivenUpNodesWaitedForAgain(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		recovered, long := member.NewHistory(true).GivingUpNodes(), Length{Current: 10 * DefaultLength}
		c.change(func() { c.history = recovered })
		began := time.Now()
		c.elect(2)
		c.commit(ledger.Command{Settings: []ledger.Setting{ledger.Reopen(recovered)}})
		time.Sleep(2 * DefaultLength)
		c.elect(3)
		require.Zero(t, c.takeDown(revocation))

		c.noteLost(long.Current)
		c.takeDown(withdrawal)
		require.GreaterOrEqual(t, time.Since(began), long.Current)

		time.Sleep(2 * endEvery)
		c.elect(4)
		require.Zero(t, c.takeDown(routine), "they are waited for only once")
	})
}

func TestALongerLeaseThatTheLedgerHadLostCountsForASilentMember(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		long := Length{Current: 10 * DefaultLength}
		c.cut(5)
		began := time.Now()
		c.elect(2)
		time.Sleep(2 * DefaultLength)
		c.noteLost(long.Current)
		c.takeDown(withdrawal)
		require.GreaterOrEqual(t, time.Since(began), long.Current)

		time.Sleep(2 * endEvery)
		c.elect(3)
		require.Less(t, c.takeDown(revocation), DefaultLength+tolerance, "it is waited for only once")
	})
}

func TestALongerLeaseThatTheLedgerHadLostDelaysNothingIfEveryMemberAnswers(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.noteLost(time.Hour)
		c.elect(2)
		require.Less(t, c.takeDown(withdrawal), time.Second)
	})
}

func TestALostLeaseCountsThoughItsNodeWasRemovedAndOutwaited(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.cut(5)
		began := time.Now()
		c.change(func() { c.members = slices.Clone(c.members[:4]) })
		time.Sleep(2 * DefaultLength)
		c.elect(2)
		c.noteLost(10 * DefaultLength)
		c.takeDown(withdrawal)
		require.GreaterOrEqual(t, time.Since(began), 10*DefaultLength)
	})
}

func TestATakedownThatIsUnderWayOutwaitsALeaseThatARestoreShows(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.cut(5)
		c.elect(2)
		time.AfterFunc(DefaultLength/2, func() { c.noteLost(10 * DefaultLength) })
		require.GreaterOrEqual(t, c.takeDown(withdrawal), 10*DefaultLength)
	})
}

func TestALeaseThatIsLengthenedJustAfterARecoveryIsNotThatOfGivenUpNodes(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		c.change(func() { c.history = member.NewHistory(true).GivingUpNodes() })
		c.elect(2)
		time.Sleep(time.Second)
		c.setLength(10 * DefaultLength)
		require.Less(t, c.takeDown(withdrawal), DefaultLength+tolerance)
	})
}
