package wire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

func TestACoordinatorsWordCountsOnlyWhileItIsNews(t *testing.T) {
	var to wire.Addressee
	now := time.Unix(1000, 0)
	to.Hear(now, 3, 8)
	to.Hear(now, 1, 7)
	require.EqualValues(t, 3, to.Of(now, share.Share{Deputy: 1, Lease: 7}))
	require.EqualValues(t, 3, to.Of(now, share.Share{Deputy: member.None, Lease: 7}))
	require.Equal(t, member.None, to.Of(now, share.Share{Deputy: member.None, Lease: 8}), "consensus has given it up")
	require.EqualValues(t, 2, to.Of(now, share.Share{Deputy: 2, Lease: 9}))

	to.Hear(now.Add(time.Second), 3, 8)
	require.Equal(t, member.None, to.Of(now.Add(time.Second), share.Share{Deputy: member.None, Lease: 7}), "this node does not follow it")
}
