package survey

import (
	"fmt"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// Founder picks the node that begins a new cluster, or says why none may be founded.
func (s *Survey) Founder() (*Node, error) {
	if n := s.find(isReady); n != nil {
		return nil, fmt.Errorf("the cluster is founded already, and %s is ready", n.ID)
	}
	if n := s.find(func(n *Node) bool { return !isSilent(n) && !n.Remains.New }); n != nil {
		return nil, fmt.Errorf(`the cluster is founded already, since %s knows of it or has its data: see "wick status", or "wick recover" if most folders are lost`, n.ID)
	}
	if n := s.find(isSilent); n != nil && !s.named {
		return nil, fmt.Errorf("%s does not answer: start it, or name it in --without: %w", n.ID, n.Err)
	}
	if err := s.checkMembers(); err != nil {
		return nil, err
	}
	return s.Present()[0], nil
}

// Best picks the node from whose ledger a recovery goes on, or says why the cluster must not be forced.
func (s *Survey) Best() (*Node, error) {
	if n := s.find(isReady); n != nil {
		return nil, fmt.Errorf("%s is ready, so the cluster needs no recovery", n.ID)
	}
	if n := s.find(isSilent); n != nil && !s.named {
		return nil, fmt.Errorf("%s may have the best ledger: start it, or name it in --without, or name the members in --members", n.ID)
	}
	if err := s.checkMembers(); err != nil {
		return nil, err
	}
	best := furthest(s.Present())
	rival := s.find(func(n *Node) bool { return !holds(best.Remains, n.Remains) })
	switch {
	case rival == nil:
		return best, nil
	case !s.isMember(rival):
		return nil, fmt.Errorf("%s has a better ledger than any member: add it to --members, or give it up with --without", rival.ID)
	}
	return nil, fmt.Errorf("%s and %s have different histories: name the nodes to give up in --without", best.ID, rival.ID)
}

// checkMembers has the conditions that a founding and a recovery share.
func (s *Survey) checkMembers() error {
	if present := len(s.Present()); present <= len(s.Members)/2 {
		return fmt.Errorf("a majority must take part, if only on empty folders, and %d of the %d members do: start more, or name the members in --members", present, len(s.Members))
	}
	if n := s.find(func(n *Node) bool { return !s.isMember(n) }); n != nil && !s.named {
		return fmt.Errorf("%s runs, and this cluster file does not list it: give a newer file, or name the members in --members", n.ID)
	}
	if n := s.find(isListening); n != nil {
		return fmt.Errorf("%s has only just started, and may not have heard of every member: try again", n.ID)
	}
	return nil
}

// UnderWay reports whether the members need no further loss to get ready.
func (s *Survey) UnderWay() bool {
	return s.find(func(n *Node) bool {
		goesOn := n.Remains.Recovering || n.Remains.Led
		return goesOn && s.isMember(n)
	}) != nil
}

// furthest is the node whose ledger holds every other's, if any does: the first to have begun a
// recovery, or else the first with the longest log, on a sound disk if any is. Of no nodes, it is an empty one.
func furthest(nodes []*Node) *Node {
	if len(nodes) == 0 {
		return &Node{}
	}
	best := nodes[0]
	for _, n := range nodes[1:] {
		if isAhead(n.Remains, best.Remains) {
			best = n
		}
	}
	return best
}

func isAhead(a, b api.Remains) bool {
	if a.Recovering || b.Recovering {
		return !b.Recovering
	}
	if holds(b, a) {
		return holds(a, b) && hasSounderDisk(a, b)
	}
	return holds(a, b) || a.LogIndex > b.LogIndex
}

// hasSounderDisk prefers a full disk to one that hangs, and one with room to both.
func hasSounderDisk(a, b api.Remains) bool {
	if a.DiskStalled != b.DiskStalled {
		return b.DiskStalled
	}
	return b.DiskFull && !a.DiskFull
}

// holds reports whether one ledger has every entry of another.
func holds(a, b api.Remains) bool {
	switch {
	case b.LogIndex == 0:
		return true
	case b.History == a.History:
		return b.LogIndex <= a.LogIndex || a.Recovering
	}
	return b.History == a.Parent && b.LogIndex <= a.Fork
}
