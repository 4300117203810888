package roster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func cluster(t *testing.T, nodes int, up ...member.ID) (s state) {
	var err error
	s.members, err = clusterfile.OnLoopback(nodes, nodes, 8400)
	require.NoError(t, err)
	for _, id := range up {
		s.up.Add(id)
	}
	return s
}

func TestAdmit(t *testing.T) {
	newcomer := member.Member{Host: "new", URL: "http://new:8400", PeerAddr: "new:8401"}
	s := cluster(t, 3, 1, 2, 3)
	s.removed = []member.ID{7}
	m, refusal := s.admit(newcomer)
	require.Empty(t, refusal)
	require.Equal(t, member.ID(8), m.ID, "a removed node's id is not reused")

	s.members = append(s.members, m)
	again, refusal := s.admit(newcomer)
	require.Empty(t, refusal)
	require.Equal(t, m, again)

	newcomer.Host = "other"
	_, refusal = s.admit(newcomer)
	require.ErrorContains(t, refusal, "n8 on host new has that address")
	_, refusal = cluster(t, 2, 1, 2).admit(member.Member{Host: "x", PeerAddr: "nowhere"})
	require.ErrorContains(t, refusal, "not a host and a port")
}

func TestDrainLeavesTwoNodesForCopies(t *testing.T) {
	s := cluster(t, 3, 1, 2, 3)
	require.Empty(t, s.mayDrain(3))
	require.ErrorContains(t, s.mayDrain(4), "not a member")
	s.draining = []member.ID{3}
	require.Empty(t, s.mayDrain(3))
	require.ErrorContains(t, s.mayDrain(2), "fewer than 2")
}

func TestRemove(t *testing.T) {
	s := cluster(t, 5, 1, 2, 3, 4)
	require.Empty(t, s.mayRemove(4, 0, false))
	require.ErrorContains(t, s.mayRemove(4, 9, false), "still holds 9 copies")
	require.ErrorContains(t, s.mayRemove(4, 9, true), "is up")
	require.Empty(t, s.mayRemove(5, 9, true))
	require.ErrorContains(t, cluster(t, 5, 1, 2, 3).mayRemove(3, 0, false), "no majority")
	require.ErrorContains(t, s.mayRemove(6, 0, false), "not a member")
	s.removed = []member.ID{6}
	require.Empty(t, s.mayRemove(6, 0, false), "removing twice is no error")
}

func TestMembersWithoutAVoteCountForNoMajority(t *testing.T) {
	s := cluster(t, 7, 1, 2, 3)
	s.joining = []member.ID{4, 5, 6, 7}
	require.Empty(t, s.mayRemove(7, 0, true))
	require.Empty(t, s.mayRemove(3, 0, false))
	s.stopping = []member.ID{2}
	require.ErrorContains(t, s.mayRemove(3, 0, false), "no majority")
}

func TestANodeWhoseCopiesHaveNoRecordsYetGoesOnlyByForce(t *testing.T) {
	s := cluster(t, 5, 1, 2, 3, 4)
	s.unrecorded = map[member.ID]string{4: "film", 5: ""}
	require.Contains(t, s.mayDrain(4), "such as film")
	require.ErrorContains(t, s.mayDrain(4), "from before a recovery")
	require.ErrorContains(t, s.mayRemove(4, 0, false), "from before a recovery")
	require.Empty(t, s.mayRemove(5, 0, true))
}

func TestANodeWithALostRevisionIsDrainedBeforeItGoes(t *testing.T) {
	s := cluster(t, 5, 1, 2, 3, 4)
	s.unrecorded, s.bequeathing = map[member.ID]string{4: "film"}, []member.ID{4}
	require.Empty(t, s.mayDrain(4))
	require.ErrorContains(t, s.mayRemove(4, 0, false), "drain it first")
}
