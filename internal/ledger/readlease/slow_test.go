package readlease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestALeaseOutlastsAMajorityThatTakesSecondsToAnswer(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		n := c.nodes[2]
		c.change(func() { c.nodes[1].barrierTakes = 7 * time.Second })
		for range 120 {
			time.Sleep(time.Second)
			require.Positive(t, n.Left())
		}
	})
}

func TestASlowRenewalIsGivenUpForANewLeader(t *testing.T) {
	simulate(t, member.Newest, func(t *testing.T, c *cluster) {
		n := c.nodes[2]
		c.change(func() { c.nodes[1].barrierTakes = time.Hour })
		time.Sleep(renewEvery + callTimeout)
		c.change(func() { c.leader, c.epoch = 3, c.epoch+1 })
		time.Sleep(callTimeout)
		require.Greater(t, n.Left(), DefaultLength-renewEvery-tolerance)
	})
}
