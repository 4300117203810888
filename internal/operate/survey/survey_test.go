package survey

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func list(ids string) (members []api.Member) {
	for id := range strings.FieldsSeq(ids) {
		members = append(members, api.Member{ID: id, PeerAddr: id + ":1"})
	}
	return members
}

// empty is a wiped node with a cluster file.
func empty(file string) api.Remains { return api.Remains{Members: list(file), Listed: list(file)} }

// kept is a node with a ledger, in which the members last changed at version.
func kept(index, version uint64, members string) api.Remains {
	return api.Remains{Process: api.Process{History: "a"}, LogIndex: index, MembersVersion: version, Members: list(members)}
}

func with(r api.Remains, change func(*api.Remains)) api.Remains {
	change(&r)
	return r
}

func TestTheSurveyFindsTheMembersAndTheBestLedger(t *testing.T) {
	const first = "n1 n2 n3"
	recovering := with(kept(30, 1, first), func(r *api.Remains) { r.History, r.Parent, r.Fork, r.Recovering = "b", "a", 30, true })
	for name, c := range map[string]struct {
		file, without          string
		nodes                  map[string]api.Remains
		members, best, refusal string
		underWay               bool
	}{
		"empty nodes have heard of a successor": {
			file: first, members: "n1 n2 n4", best: "n4",
			nodes: map[string]api.Remains{"n1": kept(0, 9, "n1 n2 n4"), "n2": empty(first), "n4": kept(30, 9, "n1 n2 n4")},
		},
		"only another machine's file lists the survivor": {
			file: first, members: "n1 n2 n3 n4", best: "n4",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty("n1 n2 n3 n4"), "n3": kept(5, 1, first), "n4": kept(30, 9, "n1 n2 n3 n4")},
		},
		"a later member is silent": {
			file: "n1 n2 n3 n4", refusal: "n4 may have the best ledger",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": kept(5, 1, first)},
		},
		"a later member is empty": {
			file: "n1 n2 n3 n4", members: "n1 n2 n3 n4", best: "n3",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": kept(5, 1, first), "n4": empty("n1 n2 n3 n4")},
		},
		"the newest member was removed": {
			file: "n1 n2 n3 n4", members: first, best: "n3",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": with(kept(30, 9, first), func(r *api.Remains) { r.Removed = []string{"n4"} })},
		},
		"a caller is in no list": {
			file: first, refusal: "n4 calls the others",
			nodes: map[string]api.Remains{"n1": with(empty(first), func(r *api.Remains) { r.Callers = []string{"n4"} }), "n2": empty(first), "n3": empty(first)},
		},
		"all is lost, and the first node's file is old": {
			file: "n1 n4 n5", members: "n1 n4 n5", best: "n1",
			nodes: map[string]api.Remains{"n1": empty(first), "n4": empty("n1 n2 n3 n4"), "n5": empty("n1 n4 n5")},
		},
		"too many are given up": {
			file: first, without: "n2 n3", refusal: "a majority must take part",
			nodes: map[string]api.Remains{"n1": kept(5, 1, first)},
		},
		"a recovery is under way": {
			file: first, members: first, best: "n3", underWay: true,
			nodes: map[string]api.Remains{"n1": empty(first), "n2": kept(30, 1, first), "n3": recovering},
		},
		"a recovery under way lacks what another has": {
			file: first, refusal: "different histories",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": kept(31, 1, first), "n3": recovering},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := take(list(c.file), strings.Fields(c.without), func(m api.Member) *Node {
				if remains, runs := c.nodes[m.ID]; runs {
					return &Node{Member: m, Remains: remains}
				}
				return &Node{Member: m, Err: errors.New("no answer")}
			})
			best, err := s.Best()
			if c.refusal != "" {
				require.ErrorContains(t, err, c.refusal)
				return
			}
			require.NoError(t, err)
			require.Equal(t, c.best, best.ID)
			require.Equal(t, list(c.members), s.Members)
			require.Equal(t, c.underWay, s.UnderWay())
		})
	}
}

// surveyOf has the same answer from every node that is not gone.
func surveyOf(file, gone string, remains api.Remains) *Survey {
	return take(list(file), strings.Fields(gone), func(m api.Member) *Node { return &Node{Member: m, Remains: remains} })
}

func TestARecoveryFromNothingCountsNoRemovedNode(t *testing.T) {
	const file = "n1 n2 n3 n4 n5 n6"
	noted := func(file string) api.Remains {
		return with(empty(file), func(r *api.Remains) { r.NotedRemoved, r.NotedMembers = []string{"n1", "n2", "n3"}, list("n4 n5 n6") })
	}
	s := surveyOf(file, "n1 n2 n3", noted(file))
	_, err := s.Best()
	require.NoError(t, err)
	require.Equal(t, list("n4 n5 n6"), s.Members)

	_, err = surveyOf("n1 n2 n3 n4", "n1 n2 n3 n5 n6", noted("n1 n2 n3 n4")).Best()
	require.ErrorContains(t, err, "a majority must take part", "n5 and n6 may only be cut off")
	s = surveyOf(file, "n1", with(noted(file), func(r *api.Remains) { r.LogIndex, r.MembersVersion = 30, 9 }))
	require.Equal(t, list(file), s.Members, "a ledger has n1 as a member")
}

func TestARecoveryOnEmptyDisksCountsNoRemovedNode(t *testing.T) {
	const file = "n1 n2 n3 n4 n5 n6"
	_, err := surveyOf(file, "n1 n2 n3", empty(file)).Best()
	known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestARecoveryAfterARemovalCountsNoNodeThatWasEditedOut(t *testing.T) {
	const file, gone = "n2 n3 n4", "n1 n5 n6 n7"
	remains := empty(file)
	_, err := surveyOf(file, gone, remains).Best()
	require.NoError(t, err, "with no removal")
	remains.NotedRemoved, remains.NotedMembers = []string{"n1"}, list("n2 n3 n4 n5 n6 n7")
	_, err = surveyOf(file, gone, remains).Best()
	known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
}
