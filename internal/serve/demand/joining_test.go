package demand_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// newRigOfFour has a fourth member, and one of the four has no vote yet.
func newRigOfFour(t *testing.T, joining member.ID, view wire.View, stopped member.ID) *rig {
	r, _ := newEncodingRig(t, view)
	r.joining.Store(&[]member.ID{joining})
	r.peers.Add()
	r.peers.Net(1).SetMembers(r.peers.Members())
	require.NoError(t, r.peers.Net(stopped).Close())
	time.Sleep(3 * time.Second)
	return r
}

func TestAStoppedNodeWithNoVoteIsNoProofThatTheEpochStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOfFour(t, 4, withUp(1, 2, 3), 4)
		r.peers.Partition(2, 3) // which can elect a coordinator
		time.Sleep(time.Second)
		_, err := r.Await(t.Context(), watching())
		require.ErrorIs(t, err, demand.ErrNoMajority)
	})
}

func TestABareMajorityOfVotersThatStallsServesUnsavedBytesWhileANodeJoins(t *testing.T) {
	for name, view := range map[string]wire.View{"it has not started": withUp(1, 2), "it is catching up": withUp(1, 2, 4)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRigOfFour(t, 4, view, 3)
				if !view.Up.Has(4) {
					require.NoError(t, r.peers.Net(4).Close())
				}
				r.peers.Partition(2)
				requireUnsaved(t, r, watching())
			})
		})
	}
}

// A bare majority needs each of its voters, but not this node.
func TestANodeWithNoVoteServesNothingUnsavedBehindACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOfFour(t, 1, withUp(1, 2, 3), 4)
		r.peers.Partition(2, 3)
		_, err := r.Await(t.Context(), watching())
		require.ErrorIs(t, err, demand.ErrNoMajority)
	})
}
