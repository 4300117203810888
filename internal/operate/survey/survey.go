// Package survey finds out what is left of a cluster that has lost its majority, and picks the ledger to go on from.
//
// No one list of members can be trusted: a cluster file is as old as its last copy, and a folder as its last
// entry. So every node that anyone has heard of is asked, and the newest list counts. Ids only rise, so a
// node that this list lacks was removed if its id is below the list's highest, and else may have joined since.
package survey

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	askTimeout = 5 * time.Second
	askEvery   = 250 * time.Millisecond
	// restartTime is how long a silent node is asked again, since one that accepts a loss restarts.
	restartTime = 3 * time.Second
	// settleTime bounds the wait for nodes that go on starting.
	settleTime = 30 * time.Second
)

// Node is what one member answered.
type Node struct {
	api.Member
	Client  *api.Client
	Remains api.Remains
	Err     error
}

// Survey is what is left of a cluster.
type Survey struct {
	Members []api.Member // in order of id, with those that are given up
	Nodes   []*Node      // those that take part
	// strangers have called a node, and no list says where they are.
	strangers []string
}

// Take asks every member but those that are gone, until all that answer have had time to be called by the rest.
func Take(ctx context.Context, file *clusterfile.File, gone []string) *Survey {
	ask := func(m api.Member) *Node {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		n := &Node{Member: m, Client: file.Client(m.URL, file.RecoveryKey())}
		defer n.Client.HTTP.CloseIdleConnections()
		if n.Remains, n.Err = n.Client.Remains(ctx); n.Err == nil && n.Remains.Node != m.ID {
			n.Remains, n.Err = api.Remains{}, fmt.Errorf("%s runs at its address", n.Remains.Node)
		}
		return n
	}
	for began := time.Now(); ; {
		s := take(clusterfile.DescribeAll(file.Members), gone, ask)
		unsettled := slices.ContainsFunc(s.Nodes, func(n *Node) bool {
			return n.Remains.Listening || n.Err != nil && s.ready() == nil && time.Since(began) < restartTime
		})
		if !unsettled || time.Since(began) > settleTime || !sleep.For(ctx, askEvery) {
			return s
		}
	}
}

func take(listed []api.Member, gone []string, ask func(api.Member) *Node) *Survey {
	asked := askAll(listed, gone, ask)
	answers := slices.SortedFunc(maps.Values(asked), func(a, b *Node) int { return byID(a.Member, b.Member) })
	newest := newestList(listed, answers)
	mayHaveJoined := func(id string) bool {
		return number(id) > highest(newest) && !slices.ContainsFunc(answers, func(n *Node) bool { return slices.Contains(n.Remains.Removed, id) })
	}
	s := &Survey{Members: slices.Clone(newest)}
	for _, n := range answers {
		if mayHaveJoined(n.ID) && !s.has(n.ID) {
			// It can have taken an address only from a node that was removed.
			s.Members = slices.DeleteFunc(s.Members, func(m api.Member) bool { return m.PeerAddr == n.PeerAddr })
			s.Members = append(s.Members, n.Member)
		}
	}
	// A disk's note can be older than a recovery that gave the id out again, so it only bears the operator out.
	s.Members = slices.DeleteFunc(s.Members, func(m api.Member) bool {
		return slices.Contains(gone, m.ID) && !inLedger(m.ID, answers) &&
			slices.ContainsFunc(answers, func(n *Node) bool { return slices.Contains(n.Remains.NotedRemoved, m.ID) })
	})
	slices.SortFunc(s.Members, byID)
	for _, m := range s.Members {
		if !slices.Contains(gone, m.ID) {
			s.Nodes = append(s.Nodes, asked[m])
		}
	}
	for _, n := range s.Nodes {
		for _, id := range n.Remains.Callers {
			if mayHaveJoined(id) && !s.has(id) && !slices.Contains(gone, id) {
				s.strangers = append(s.strangers, id)
			}
		}
	}
	return s
}

// inLedger reports whether some node's log, and not just its cluster file, has a member.
func inLedger(id string, answers []*Node) bool {
	return slices.ContainsFunc(answers, func(n *Node) bool {
		return n.Remains.LogIndex > 0 && slices.ContainsFunc(n.Remains.Members, func(m api.Member) bool { return m.ID == id })
	})
}

// askAll asks the listed nodes, then those that their answers name, and so on. Those that are gone stay silent.
func askAll(listed []api.Member, gone []string, ask func(api.Member) *Node) map[api.Member]*Node {
	asked := map[api.Member]*Node{}
	for len(listed) > 0 {
		var asking sync.WaitGroup
		var round []*Node
		for _, m := range listed {
			if asked[m] != nil {
				continue
			}
			n := &Node{Member: m}
			if asked[m], round = n, append(round, n); !slices.Contains(gone, m.ID) {
				asking.Go(func() { *n = *ask(m) })
			}
		}
		asking.Wait()
		listed = nil
		for _, n := range round {
			listed = slices.Concat(listed, n.Remains.Members, n.Remains.Listed, n.Remains.NotedMembers)
		}
	}
	return asked
}

// newestList is the newest membership in the history of the best ledger. If no node knows
// one, it is the list of the cluster file that was written last.
func newestList(listed []api.Member, answers []*Node) []api.Member {
	best, newest := furthest(answers).Remains, api.Remains{}
	for _, n := range answers {
		r := n.Remains
		related := r.History == best.History || best.LogIndex == 0 && !best.Recovering
		// A node of an earlier release gives no version.
		if related && cmp.Or(cmp.Compare(r.MembersVersion, newest.MembersVersion), cmp.Compare(r.LogIndex, newest.LogIndex)) > 0 {
			newest = r
		}
	}
	if len(newest.Members) > 0 {
		return newest.Members
	}
	for _, n := range answers {
		if highest(n.Remains.Listed) > highest(listed) {
			listed = n.Remains.Listed
		}
	}
	return listed
}

// furthest is the node whose ledger holds every other's, if any does: the first to have begun a
// recovery, or else the first with the longest log.
func furthest(nodes []*Node) *Node {
	best := nodes[0]
	for _, n := range nodes[1:] {
		switch r, b := n.Remains, best.Remains; {
		case b.Recovering:
		case r.Recovering, !holds(b, r) && (holds(r, b) || r.LogIndex > b.LogIndex):
			best = n
		}
	}
	return best
}

// holds reports whether one ledger has every entry of another.
func holds(a, b api.Remains) bool {
	return b.LogIndex == 0 || b.History == a.History && (b.LogIndex <= a.LogIndex || a.Recovering) || b.History == a.Parent && b.LogIndex <= a.Fork
}

// Best picks the node to go on from, or says why the cluster must not be forced.
func (s *Survey) Best() (*Node, error) {
	if n := s.ready(); n != nil {
		return nil, fmt.Errorf("%s is ready, so the cluster needs no recovery", n.ID)
	}
	if len(s.Nodes) <= len(s.Members)/2 {
		return nil, fmt.Errorf("a majority must take part, if only on empty folders, of the %d members that the ledgers, the cluster files and the notes in segments/ name: if every disk is lost, first take the nodes that were removed out of each cluster file, and restart the rest", len(s.Members))
	}
	if len(s.strangers) > 0 {
		return nil, fmt.Errorf("%s calls the others as a member, and may have the best ledger: give a cluster file that lists it, or name it in --without", s.strangers[0])
	}
	best := furthest(s.Nodes)
	for _, n := range s.Nodes {
		switch {
		case n.Err != nil:
			return nil, fmt.Errorf("%s may have the best ledger: start it, or name it in --without", n.ID)
		case n.Remains.Listening:
			return nil, fmt.Errorf("%s has only just started, and may not have heard of every member: try again", n.ID)
		case !holds(best.Remains, n.Remains):
			return nil, fmt.Errorf("%s and %s have different histories: name the nodes to give up in --without", best.ID, n.ID)
		}
	}
	return best, nil
}

// UnderWay reports whether the nodes need no further loss to get ready.
func (s *Survey) UnderWay() bool {
	return slices.ContainsFunc(s.Nodes, func(n *Node) bool { return n.Remains.Recovering || n.Remains.Led })
}

func (s *Survey) ready() *Node {
	if i := slices.IndexFunc(s.Nodes, func(n *Node) bool { return n.Remains.Ready }); i >= 0 {
		return s.Nodes[i]
	}
	return nil
}

func (s *Survey) has(id string) bool {
	return slices.ContainsFunc(s.Members, func(m api.Member) bool { return m.ID == id })
}

func number(id string) member.ID {
	parsed, _ := member.ParseID(id) // nodes give only ids that they have checked
	return parsed
}

func byID(a, b api.Member) int {
	return cmp.Or(cmp.Compare(number(a.ID), number(b.ID)), cmp.Compare(a.PeerAddr, b.PeerAddr))
}

func highest(members []api.Member) (id member.ID) {
	for _, m := range members {
		id = max(id, number(m.ID))
	}
	return id
}
