package client

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/home"
)

// partners is how many nodes take most of one node's second copies. A few keep connections
// warm and their number flat as the cluster grows; many share the work of repair.
const partners = 16

// fitness ranks a node as a target for a new copy. Lower is better.
type fitness int

const (
	sound      fitness = iota
	unreliable         // up, but lately slow or failing, or running out of room
	unfit              // down or closed: a last resort, and only for a first save
)

// closed reports whether a node is draining, or is said to have no room for this copy.
func (p *placement) closed(id member.ID) bool {
	switch outlook := p.cfg.Room(); {
	case p.cfg.Draining(id):
		return true
	case p.priority == media.Prewarm:
		return outlook.NoPrewarm.Has(id)
	case p.priority.Background():
		return outlook.NoRepair.Has(id)
	default:
		return outlook.NoCopies.Has(id)
	}
}

func (p *placement) fitness(id member.ID) fitness {
	switch {
	case p.closed(id) || !p.cfg.Up(id):
		return unfit
	case p.shunned.Has(id), p.cfg.Room().Degraded.Has(id), p.cfg.Room().Short.Has(id):
		return unreliable
	default:
		return sound
	}
}

// ring is the ring of one list of members.
type ring struct {
	members []member.Member
	zones   []string
	nodesIn map[string]int // each zone
	home.Ring
}

// HomeOf is the node that the shipped balancer should ask for a segment, whose key is written out.
func (s *Client) HomeOf(file string) member.ID { return s.currentRing().Of(file, s.cfg.Up) }

func (s *Client) currentRing() *ring {
	r, members := s.ring.Load(), s.cfg.Net.Members()
	if r == nil || !slices.EqualFunc(r.members, members, func(a, b member.Member) bool { return a.ID == b.ID && a.Zone == b.Zone }) {
		r = &ring{members, member.Zones(members), map[string]int{}, home.NewRing(members)}
		for _, m := range members {
			r.nodesIn[m.Zone]++
		}
		s.ring.Store(r)
	}
	return r
}

// twoHostsUp reports whether copies could go on two hosts. A member counts its own in any case.
func (s *Client) twoHostsUp() bool {
	first, found := s.cfg.Net.Member(s.cfg.Self)
	for _, m := range s.cfg.Net.Members() {
		switch {
		case !s.cfg.Up(m.ID) || s.cfg.Draining(m.ID):
		case !found:
			first, found = m, true
		case m.Host != first.Host:
			return true
		}
	}
	return false
}

// Peers lists the other nodes that are up, beginning with those that most often share a segment with this one.
func (s *Client) Peers() iter.Seq[member.ID] {
	return func(yield func(member.ID) bool) {
		var seen member.Set
		s.visitByPreference(nil, func(m member.Member) bool {
			skip := m.ID == s.cfg.Self || seen.Has(m.ID) || !s.cfg.Up(m.ID)
			seen.Add(m.ID)
			return skip || yield(m.ID)
		})
	}
}

// visitByPreference visits the members in this node's order of preference, until visit returns false:
// first the given ones, then its partners, in other zones or else on other hosts, in random order, then all.
func (s *Client) visitByPreference(first []member.ID, visit func(member.Member) bool) {
	for _, id := range first {
		if m, ok := s.cfg.Net.Member(id); ok && !visit(m) {
			return
		}
	}
	members := s.cfg.Net.Members()
	if len(members) == 0 {
		return
	}
	// Every node strides round the same ring, so each is a partner of about as many others.
	at := slices.IndexFunc(members, func(m member.Member) bool { return m.ID == s.cfg.Self })
	self, stride := anywhere, ringStride(len(members))
	if at >= 0 {
		self = members[at]
	} else { // a worker's random id gives it a place
		at = int(s.cfg.Self % member.ID(len(members)))
	}
	ring := func(step int) member.Member { return members[(at+step*stride)%len(members)] }

	apart := member.TwoHosts
	if self.Zone != "" && len(s.currentRing().zones) > 1 {
		apart = member.TwoZones
	}
	near := make([]int, 0, partners)
	for step := 0; step < len(members) && len(near) < partners; step++ {
		if self.SeparationFrom(ring(step)) >= apart {
			near = append(near, step)
		}
	}
	rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })
	for _, step := range near {
		if !visit(ring(step)) {
			return
		}
	}
	for step := range members {
		if !visit(ring(step + 1)) {
			return
		}
	}
}

// ringStride is a step that reaches all of n places, and far from 1, since nodes with
// neighbouring ids tend to share a host or a rack.
func ringStride(n int) int {
	stride := max(1, n*5/13)
	for gcd(stride, n) != 1 {
		stride++
	}
	return stride
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
