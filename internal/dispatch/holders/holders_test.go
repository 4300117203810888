package holders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/holders"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

type cluster struct {
	*holders.List
	now time.Time
}

func threeMembers() *cluster {
	c := &cluster{now: time.Unix(1000, 0)}
	c.List = holders.New(c.now)
	c.SetMembers([]member.Member{{ID: 1}, {ID: 2}, {ID: 3}}, nil)
	return c
}

// pass lets time go by, in which some nodes send heartbeats.
func (c *cluster) pass(d time.Duration, live ...member.ID) (last wire.Census) {
	for end := c.now.Add(d); c.now.Before(end); {
		c.now = c.now.Add(100 * time.Millisecond)
		for _, id := range live {
			c.Hear(c.now, id, &wire.Uplink{Report: &wire.Report{Holder: wire.Holder{UnderReplicated: 1}}})
		}
		last = c.Count(c.now)
	}
	return last
}

func TestACensusIsCompleteOnceEveryMemberHasSpokenOrHadTheTime(t *testing.T) {
	require.True(t, threeMembers().pass(100*time.Millisecond, 1, 2, 3).Complete)

	c := threeMembers()
	require.False(t, c.pass(300*time.Millisecond, 1, 2).Complete)
	census := c.pass(300*time.Millisecond, 1, 2)
	require.True(t, census.Complete)
	require.Equal(t, 2, census.Up.Len())
	require.Equal(t, 2, census.UnderReplicated)
}

func TestOnlyMembersAreUp(t *testing.T) {
	require.Equal(t, 1, threeMembers().pass(time.Second, 1, 9, member.NewWorkerID()).Up.Len())
}

func TestAPauseOfTheCoordinatorTakesNobodyDown(t *testing.T) {
	c := threeMembers()
	c.pass(time.Second, 1, 2, 3)
	c.now = c.now.Add(30 * time.Second)
	require.Equal(t, 3, c.pass(time.Second).Up.Len())
	require.Equal(t, 1, c.pass(time.Second, 1).Up.Len())
}
