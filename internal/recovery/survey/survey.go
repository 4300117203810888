// Package survey asks the nodes what they have, before an operator founds or recovers a cluster.
//
// No one list of nodes can be trusted: a cluster file is as old as its last copy, and a folder as its
// last entry. So the survey asks every node that anyone has heard of. It never guesses who the members
// are. If a node is unaccounted for, it refuses, and the operator names them.
package survey

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	askTimeout = 5 * time.Second
	askEvery   = 250 * time.Millisecond
	// settleTime bounds the wait for nodes that go on starting.
	settleTime = 45 * time.Second
)

// Choice is what the operator has said about the nodes, by their ids.
type Choice struct {
	// Members are the members from now on. By default they are the cluster file's, with the joins and
	// removals that the best ledger knows of.
	Members []string
	// Without are not asked, and whatever they hold is given up.
	Without []string

	joins ledger.Joins // the cluster file's
}

// Node is what one node answered.
type Node struct {
	api.Member
	Client  *api.Client
	Remains api.Remains
	Err     error
}

// Survey is what the nodes have.
type Survey struct {
	Members []api.Member // in order of id
	// Nodes are all that were asked, members or not, in order of id. Those that are known to be removed are left out.
	Nodes []*Node
	// GivenUp are the nodes that are no members, and were not asked or did not answer. They may hold read leases.
	GivenUp []string
	// LeftOut are all the nodes that are no members, and are not known to have been removed.
	LeftOut []string
	// Heard are all the nodes, members or not, that are not known to have been removed or to have an empty folder.
	Heard []api.Member
	// Newest is the node with the highest id that anyone has heard of.
	Newest api.Member
	// Joins has the names that the cluster file gives the machines.
	Joins ledger.Joins
	// named says that the operator has given the members, and so has accounted for every other node.
	named bool
}

// Take asks the nodes until every one that answers has had time to be called by the rest.
// It asks those that are silent again, until its patience ends.
func Take(ctx context.Context, file *clusterfile.File, choice Choice, patience time.Duration) (*Survey, error) {
	for _, id := range slices.Concat(choice.Members, choice.Without) {
		if _, err := member.ParseID(id); err != nil {
			return nil, err
		}
	}
	choice.joins = file.Joins
	for began := time.Now(); ; {
		s, err := take(clusterfile.DescribeAll(file.Members), choice, func(m api.Member) *Node { return ask(ctx, file, m) })
		mayStart := s.find(s.isAwaited) != nil && s.find(isReady) == nil && time.Since(began) < patience
		wait := mayStart || s.find(isListening) != nil
		if !wait || time.Since(began) > settleTime || !sleep.For(ctx, askEvery) {
			return s, cmp.Or(ctx.Err(), err)
		}
	}
}

func ask(ctx context.Context, file *clusterfile.File, m api.Member) *Node {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	n := &Node{Member: m, Client: file.Client(m.URL, file.RecoveryKey())}
	defer n.Client.HTTP.CloseIdleConnections()
	n.Remains, n.Err = n.Client.Remains(ctx)
	if n.Err == nil && n.Remains.Node != m.ID {
		n.Err = fmt.Errorf("%s runs at its address", n.Remains.Node)
		n.Remains = api.Remains{Listed: n.Remains.Listed} // which names that node
	}
	return n
}

// take returns a survey even with an error, since a node that has just started may yet hear of the missing member.
func take(listed []api.Member, choice Choice, ask func(api.Member) *Node) (*Survey, error) {
	heard := askAll(listed, choice.Without, ask)
	s := &Survey{Joins: choice.joins, named: len(choice.Members) > 0}
	for _, n := range heard {
		if !slices.Contains(choice.Without, n.ID) {
			s.Nodes = append(s.Nodes, n)
		}
		if compareIDs(n.ID, s.Newest.ID) > 0 {
			s.Newest = n.Member
		}
	}
	slices.SortFunc(s.Nodes, func(a, b *Node) int { return compareIDs(a.ID, b.ID) })

	best := furthest(s.Nodes).Remains
	wasRemoved := func(id string) bool {
		isDropped := !slices.Contains(choice.Members, id) && wasDropped(id, listed, heard)
		return isDropped || isRemoved(id, choice.joins, best, heard)
	}
	s.Nodes = slices.DeleteFunc(s.Nodes, func(n *Node) bool { return wasRemoved(n.ID) && !isReady(n) })

	ids := slices.Clone(choice.Members)
	if !s.named {
		ids = slices.DeleteFunc(IDs(slices.Concat(listed, best.Members)), wasRemoved)
	}
	slices.SortFunc(ids, compareIDs)
	for _, id := range slices.Compact(ids) {
		switch {
		case heard[id] == nil:
			return s, fmt.Errorf("no cluster file or ledger says where %s is: give a cluster file that lists it", id)
		case wasRemoved(id):
			return s, fmt.Errorf("%s was removed, and can't be a member again under that id", id)
		}
		s.Members = append(s.Members, inItsZone(heard[id].Member, best.Members, listed))
	}
	for id, n := range heard {
		if !wasRemoved(id) && !n.Remains.New {
			s.Heard = append(s.Heard, n.Member)
		}
		if s.isMember(n) || wasRemoved(id) {
			continue
		}
		s.LeftOut = append(s.LeftOut, id)
		if isSilent(n) || slices.Contains(choice.Without, id) {
			s.GivenUp = append(s.GivenUp, id)
		}
	}
	slices.SortFunc(s.LeftOut, compareIDs)
	slices.SortFunc(s.GivenUp, compareIDs)
	return s, nil
}

// wasDropped reports whether a silent node lives on only in other machines' files. A join writes the members of that
// moment into the operator's file. So if that file has a later node and lacks this one, it had been removed by then.
func wasDropped(id string, listed []api.Member, heard map[string]*Node) bool {
	hasLater := slices.ContainsFunc(listed, func(m api.Member) bool { return compareIDs(m.ID, id) > 0 })
	if !hasLater || slices.Contains(IDs(listed), id) || heard[id] == nil || !isSilent(heard[id]) {
		return false
	}
	for _, n := range heard {
		if slices.Contains(IDs(n.Remains.Members), id) {
			return false
		}
	}
	return true
}

// askAll asks the listed nodes, then those that their answers name, and so on. If lists give one
// node two addresses, it keeps the one that answers. Nodes that are given up are noted, but not asked.
func askAll(listed []api.Member, without []string, ask func(api.Member) *Node) map[string]*Node {
	heard, tried := map[string]*Node{}, map[api.Member]bool{}
	for len(listed) > 0 {
		var asking sync.WaitGroup
		var round []*Node
		for _, m := range listed {
			if tried[m] {
				continue
			}
			tried[m] = true
			n := &Node{Member: m}
			round = append(round, n)
			if !slices.Contains(without, m.ID) {
				asking.Go(func() { *n = *ask(m) })
			}
		}
		asking.Wait()
		listed = nil
		for _, n := range round {
			if heard[n.ID] == nil || isSilent(heard[n.ID]) {
				heard[n.ID] = n
			}
			listed = append(listed, slices.Concat(n.Remains.Members, n.Remains.Listed)...)
		}
	}
	return heard
}

// Present lists the members that answered.
func (s *Survey) Present() []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return isSilent(n) || !s.isMember(n) })
}

// IDs lists the ids of members.
func IDs(members []api.Member) (ids []string) {
	for _, m := range members {
		ids = append(ids, m.ID)
	}
	return ids
}

// find gives the first node of which something holds, or nil.
func (s *Survey) find(holds func(*Node) bool) *Node {
	for _, n := range s.Nodes {
		if holds(n) {
			return n
		}
	}
	return nil
}

func isSilent(n *Node) bool    { return n.Err != nil }
func isReady(n *Node) bool     { return n.Remains.Ready }
func isListening(n *Node) bool { return n.Remains.Listening }

func (s *Survey) isMember(n *Node) bool {
	return slices.ContainsFunc(s.Members, func(m api.Member) bool { return m.ID == n.ID })
}

// isAwaited reports whether a node is a member that has not answered.
func (s *Survey) isAwaited(n *Node) bool { return isSilent(n) && s.isMember(n) }

func compareIDs(a, b string) int {
	first, _ := member.ParseID(a) // all have been checked
	second, _ := member.ParseID(b)
	return cmp.Compare(first, second)
}
