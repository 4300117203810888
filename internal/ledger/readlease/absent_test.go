package readlease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

func (c *cluster) noteAbsent(ids ...member.ID) {
	cmd, _ := c.nodes[1].Ledger.ChangeDoubts(func(d *ledger.Doubts) {
		for _, id := range ids {
			d.AddAbsent(ledger.AbsentNode{ID: id, MayServe: true})
		}
	})
	c.commit(cmd)
}

func (c *cluster) requireMayServe(ids ...string) {
	c.commit(withdrawal)
	err := c.nodes[2].AwaitTakedown(c.t.Context())
	require.Equal(c.t, MayServeError{ids}, err)
}

func TestATakedownFailsUntilEachAbsentNodeHasRenewedOrTheLongestLeaseHasPassed(t *testing.T) {
	simulate(t, member.Newest, func(_ *testing.T, c *cluster) {
		const leftOut = 9
		c.cut(5)
		c.elect(2)
		c.noteAbsent(5, leftOut)
		c.requireMayServe("n5", "n9")

		c.change(func() { c.nodes[5].cutOff = false })
		time.Sleep(DefaultLength)
		c.requireMayServe("n9")

		grants := &c.nodes[2].grants
		grants.mu.Lock()
		grants.began = time.Now().Add(-MaxLength) // which spares the test a day of renewals
		grants.mu.Unlock()
		time.Sleep(2 * endEvery)
		c.requireMayServe("n9")
		time.Sleep(withDrift(MaxLength) - MaxLength)
		c.takeDown(withdrawal)
	})
}
