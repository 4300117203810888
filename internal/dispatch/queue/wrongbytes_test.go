package queue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

func (r *rig) outOfService() (ids []member.ID) {
	for _, n := range r.Overview(r.now).Nodes {
		if n.Fault != "" {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func TestANodeThatErredLosesItsWorkUntilItIsRestarted(t *testing.T) {
	r := newRig(t, 3, 8)
	r.ask(1, need(key("a", 0)))
	faulty := r.holders(key("a", 0))[0]
	r.wrongBytes.Add(faulty)
	r.pass(200 * time.Millisecond)
	require.Equal(t, []member.ID{faulty}, r.outOfService())
	require.Empty(t, r.held[faulty])
	require.Len(t, r.holders(key("a", 0)), 1)

	r.wrongBytes = nil
	r.pass(200 * time.Millisecond)
	require.Empty(t, r.outOfService())
}

func TestNodesThatAllErredDoNotStopPlayback(t *testing.T) {
	r := newRig(t, 5, 8)
	for _, id := range []member.ID{4, 2, 1, 3, 5} {
		r.wrongBytes.Add(id)
		r.pass(200 * time.Millisecond)
	}
	require.Equal(t, []member.ID{2, 4}, r.outOfService())
	r.ask(1, need(key("a", 0)))
	require.Len(t, r.holders(key("a", 0)), 1)
}
