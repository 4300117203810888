package readlease

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

func (c *cluster) setLength(length time.Duration) {
	c.commit(ledger.Command{Settings: []ledger.Setting{Length{Current: length}.Setting()}})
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

		note, isNews := NoteEarlierLength(c.nodes[3].Ledger, recovered, long)
		require.True(t, isNews)
		c.commit(note)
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
		note, isNews := NoteEarlierLength(c.nodes[2].Ledger, c.history, long)
		require.True(t, isNews)
		c.commit(note)
		c.takeDown(withdrawal)
		require.GreaterOrEqual(t, time.Since(began), long.Current)

		time.Sleep(2 * endEvery)
		c.elect(3)
		require.Less(t, c.takeDown(revocation), DefaultLength+tolerance, "it is waited for only once")
	})
}

func TestALongerLeaseThatTheLedgerHadLostDelaysNothingIfEveryMemberAnswers(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		note, _ := NoteEarlierLength(c.nodes[2].Ledger, c.history, Length{Current: time.Hour})
		c.commit(note)
		c.elect(2)
		require.Less(t, c.takeDown(withdrawal), time.Second)
	})
}
