package queue_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func TestStartsStayInTheirOriginsZoneUntilItIsFull(t *testing.T) {
	const nodes, inEach, origin = 60, 20, 45
	r := newRig(t, nodes, 2)
	var members []member.Member
	for id := member.ID(1); id <= nodes; id++ {
		members = append(members, member.Member{ID: id, Host: id.String(), Zone: fmt.Sprint((id - 1) / inEach)})
	}
	r.SetMembers(members)
	start := func(title int) (isNear bool) {
		k := key(fmt.Sprint("t", title), 0)
		r.ask(origin, need(k))
		require.NotEmpty(t, r.holders(k))
		return members[r.holders(k)[0]-1].SharesZone(members[origin-1])
	}
	for title := range 4 {
		require.True(t, start(title))
	}
	borrowed := 0
	for title := 4; title < 28; title++ {
		if !start(title) {
			borrowed++
		}
	}
	require.Positive(t, borrowed)
}
