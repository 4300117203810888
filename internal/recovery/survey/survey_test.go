package survey

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func list(ids string) (members []api.Member) {
	for id := range strings.FieldsSeq(ids) {
		members = append(members, api.Member{ID: id, PeerAddr: id + ":1"})
	}
	return members
}

// empty is a wiped node with a cluster file.
func empty(file string) api.Remains { return api.Remains{Listed: list(file), New: true} }

// kept is a node with a ledger, in which the members last changed at version.
func kept(index, version uint64, members string) api.Remains {
	return api.Remains{Process: api.Process{History: "a"}, LogIndex: index, MembersVersion: version, Members: list(members)}
}

func with(r api.Remains, change func(*api.Remains)) api.Remains {
	change(&r)
	return r
}

const first = "n1 n2 n3"

type scene struct {
	file, named, without string
	nodes                map[string]api.Remains // those that run

	members, chosen, refusal string
	underWay                 bool
}

func (c scene) check(t *testing.T, choose func(*Survey) (*Node, error)) {
	choice := Choice{Members: strings.Fields(c.named), Without: strings.Fields(c.without)}
	s, err := take(list(c.file), choice, func(m api.Member) *Node {
		if remains, runs := c.nodes[m.ID]; runs {
			return &Node{Member: m, Remains: remains}
		}
		return &Node{Member: m, Err: errors.New("no answer")}
	})
	var chosen *Node
	if err == nil {
		chosen, err = choose(s)
	}
	if c.refusal != "" {
		require.ErrorContains(t, err, c.refusal)
		return
	}
	require.NoError(t, err)
	require.Equal(t, c.chosen, chosen.ID)
	require.Equal(t, list(c.members), s.Members)
	require.Equal(t, c.underWay, s.UnderWay())
}

func removing(r api.Remains, ids ...string) api.Remains {
	r.Removed = ids
	return r
}

// allEmpty is nodes that run on empty folders, with one cluster file.
func allEmpty(ids, file string) map[string]api.Remains {
	nodes := map[string]api.Remains{}
	for id := range strings.FieldsSeq(ids) {
		nodes[id] = empty(file)
	}
	return nodes
}

func TestARecoveryFindsTheMembersAndTheBestLedger(t *testing.T) {
	const six = "n1 n2 n3 n4 n5 n6"
	recovering := with(kept(30, 1, first), func(r *api.Remains) { r.History, r.Parent, r.Fork, r.Recovering = "b", "a", 30, true })
	replaced := map[string]api.Remains{"n1": kept(0, 9, "n1 n2 n4"), "n2": empty(first), "n4": removing(kept(30, 9, "n1 n2 n4"), "n3")}
	for name, c := range map[string]scene{
		"empty nodes have heard of a successor": {file: first, nodes: replaced, members: "n1 n2 n4", chosen: "n4"},
		"the operator names the successor":      {file: first, named: "n4 n1 n2", nodes: replaced, members: "n1 n2 n4", chosen: "n4"},
		"the operator overlooks the successor":  {file: first, named: "n1 n2", nodes: replaced, refusal: "n4 has a better ledger"},
		"the operator gives up the successor":   {file: first, named: "n1 n2", without: "n4", nodes: replaced, members: "n1 n2", chosen: "n1"},
		"the operator names a removed node":     {file: first, named: "n1 n2 n3 n4", nodes: replaced, refusal: "n3 was removed"},
		"the operator names an unknown node":    {file: first, named: "n1 n2 n9", nodes: replaced, refusal: "where n9 is"},
		"a node that is no member is ready": {
			file: "n1 n2 n3 n4", named: first, refusal: "n4 is ready",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n4": with(kept(3, 9, "n4"), func(r *api.Remains) { r.Ready = true })},
		},
		"only another machine's file lists the survivor": {
			file: first, members: "n1 n2 n3 n4", chosen: "n4",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty("n1 n2 n3 n4"), "n3": kept(5, 1, first), "n4": kept(30, 9, "n1 n2 n3 n4")},
		},
		"a later member is silent": {
			file: "n1 n2 n3 n4", refusal: "n4 may have the best ledger",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": kept(5, 1, first)},
		},
		"a silent node is only in another machine's file": {
			file: first, refusal: "n4 may have the best ledger", nodes: allEmpty(first, "n1 n2 n3 n4"),
		},
		"an empty node is only in another machine's file": {
			file: first, refusal: "n4 runs, and this cluster file does not list it", nodes: allEmpty("n1 n2 n3 n4", "n1 n2 n3 n4"),
		},
		"a later member is empty": {
			file: "n1 n2 n3 n4", members: "n1 n2 n3 n4", chosen: "n3",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": kept(5, 1, first), "n4": empty("n1 n2 n3 n4")},
		},
		"the newest member was removed": {
			file: "n1 n2 n3 n4", members: first, chosen: "n3",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": removing(kept(30, 9, first), "n4")},
		},
		"a removal was cut short": {
			file: first, members: first, chosen: "n3",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": removing(kept(30, 9, first), "n2")},
		},
		"all is lost, and the first node's file is old": {
			file: "n1 n4 n5", without: "n2 n3", members: "n1 n4 n5", chosen: "n1",
			nodes: map[string]api.Remains{"n1": empty(first), "n4": empty("n1 n2 n3 n4"), "n5": empty("n1 n4 n5")},
		},
		"all is lost, and half of the file's nodes had been removed": {
			file: six, named: "n4 n5 n6", nodes: allEmpty("n4 n5 n6", six), members: "n4 n5 n6", chosen: "n4",
		},
		"all is lost, and destroyed nodes were edited out of the file": {
			file: "n2 n3 n4", without: "n1 n5 n6 n7", nodes: allEmpty("n2 n3 n4", "n2 n3 n4"), members: "n2 n3 n4", chosen: "n2",
		},
		"a majority of the named members is enough": {
			file: six, named: "n4 n5 n6", nodes: allEmpty("n5 n6", six), members: "n4 n5 n6", chosen: "n5",
		},
		"half of the named members are not": {file: six, named: "n3 n4 n5 n6", nodes: allEmpty("n5 n6", six), refusal: "a majority must take part"},
		"too many are given up": {
			file: first, without: "n2 n3", refusal: "a majority must take part",
			nodes: map[string]api.Remains{"n1": kept(5, 1, first)},
		},
		"all are given up": {file: first, without: first, refusal: "a majority must take part"},
		"a recovery is under way": {
			file: first, members: first, chosen: "n3", underWay: true,
			nodes: map[string]api.Remains{"n1": empty(first), "n2": kept(30, 1, first), "n3": recovering},
		},
		"a recovery under way lacks what another has": {
			file: first, refusal: "different histories",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": kept(31, 1, first), "n3": recovering},
		},
	} {
		t.Run(name, func(t *testing.T) { c.check(t, (*Survey).Best) })
	}
}

func TestOnlyNewNodesAreFounded(t *testing.T) {
	hasCopies := with(empty(first), func(r *api.Remains) { r.New = false })
	justStarted := with(empty(first), func(r *api.Remains) { r.Listening = true })
	for name, c := range map[string]scene{
		"all run":               {file: first, nodes: allEmpty(first, first), members: first, chosen: "n1"},
		"one is missing":        {file: first, nodes: allEmpty("n2 n3", first), refusal: "n1 does not answer"},
		"one comes later":       {file: first, without: "n1", nodes: allEmpty("n2 n3", first), members: first, chosen: "n2"},
		"most come later":       {file: first, without: "n1 n2", nodes: allEmpty("n3", first), refusal: "a majority must take part"},
		"the members are named": {file: first, named: "n2 n3", nodes: allEmpty("n2 n3", first), members: "n2 n3", chosen: "n2"},
		"one has copies": {
			file: first, refusal: "founded already",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": hasCopies},
		},
		"a node that is not named has a ledger": {
			file: first, named: "n1 n2", refusal: "founded already",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": kept(5, 1, first)},
		},
		"one may yet be called": {
			file: first, refusal: "only just started",
			nodes: map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n3": justStarted},
		},
	} {
		t.Run(name, func(t *testing.T) { c.check(t, (*Survey).Founder) })
	}
}

func TestTheRemovalOfAnEarlierMachineHidesNoLedger(t *testing.T) {
	const four = "n1 n2 n3 n4"
	for _, index := range []uint64{20, 90} { // the given-up log is the shorter, or the longer
		nodes := allEmpty("n1 n2", four)
		nodes["n3"] = with(removing(kept(index, 9, first), "n4"), func(r *api.Remains) {
			r.Revoked, r.Joins = []string{"n4"}, map[string]string{"n4": "earlier"}
		})
		nodes["n4"] = with(kept(30, 5, four), func(r *api.Remains) { r.History, r.Joins = "b", map[string]string{"n4": "later"} })
		scene{file: four, nodes: nodes, refusal: "have different histories"}.check(t, (*Survey).Best)
		scene{file: four, nodes: nodes, without: "n3", members: four, chosen: "n4"}.check(t, (*Survey).Best)

		nodes["n4"].Joins["n4"] = "earlier"
		scene{file: four, nodes: nodes, members: first, chosen: "n3"}.check(t, (*Survey).Best)
	}
}

func TestTheRemovalOfAMachineWhoseJoinHasNoNameHidesNoLedger(t *testing.T) {
	const four = "n1 n2 n3 n4"
	nodes := allEmpty("n1 n2", four)
	nodes["n3"] = with(kept(20, 9, first), func(r *api.Remains) { r.Revoked = []string{"n4"} })
	nodes["n4"] = with(kept(30, 5, four), func(r *api.Remains) { r.History, r.Joins = "b", map[string]string{"n4": "later"} })
	s, err := take(list(four), Choice{}, func(m api.Member) *Node { return &Node{Member: m, Remains: nodes[m.ID]} })
	require.NoError(t, err)
	require.Contains(t, IDs(s.Members), "n4")
}

func TestTheClusterFileSaysWhichMachineASilentNodeIs(t *testing.T) {
	const four = "n1 n2 n3 n4"
	remains := with(empty(four), func(r *api.Remains) {
		r.RevokedMachines, r.Joins = []api.Machine{{ID: "n4", Join: "earlier"}}, map[string]string{"n4": "earlier"}
	})
	for join, members := range map[string]string{"later": four, "earlier": first, "": first} {
		s, err := take(list(four), Choice{joins: map[string]string{"n4": join}}, func(m api.Member) *Node {
			if m.ID == "n4" {
				return &Node{Member: m, Err: errors.New("no answer")}
			}
			return &Node{Member: m, Remains: remains}
		})
		require.NoError(t, err)
		require.Equal(t, list(members), s.Members, join)
	}
}

func TestARecoveryBeginsAtAHungDiskOnlyIfThatHasTheBestLedger(t *testing.T) {
	hung := with(kept(30, 1, first), func(r *api.Remains) { r.DiskStalled = true })
	for index, chosen := range map[uint64]string{30: "n2", 29: "n1"} {
		nodes := map[string]api.Remains{"n1": hung, "n2": kept(index, 1, first), "n3": empty(first)}
		scene{file: first, nodes: nodes, members: first, chosen: chosen}.check(t, (*Survey).Best)
	}
}

func TestARecoveryBeginsAtAFullDiskOnlyIfThatHasTheBestLedger(t *testing.T) {
	full := with(kept(30, 1, first), func(r *api.Remains) { r.DiskFull = true })
	for index, chosen := range map[uint64]string{30: "n2", 29: "n1"} {
		nodes := map[string]api.Remains{"n1": full, "n2": kept(index, 1, first), "n3": empty(first)}
		scene{file: first, nodes: nodes, members: first, chosen: chosen}.check(t, (*Survey).Best)
	}
}

func TestANodeThatOnlyAnOlderFileListsIsNotAskedFor(t *testing.T) {
	wiped := map[string]api.Remains{"n1": empty(first), "n2": empty(first), "n4": empty("n1 n2 n4")}
	scene{file: "n1 n2 n4", nodes: wiped, members: "n1 n2 n4", chosen: "n1"}.check(t, (*Survey).Best)

	wiped["n4"] = empty("n1 n2 n4 n5")
	scene{file: "n1 n2 n4", nodes: wiped, refusal: "n5 may have the best ledger"}.check(t, (*Survey).Best)

	wiped["n4"], wiped["n3"] = empty("n1 n2 n4"), kept(9, 1, first)
	scene{file: "n1 n2 n4", nodes: wiped, members: "n1 n2 n3 n4", chosen: "n3"}.check(t, (*Survey).Best)
}
