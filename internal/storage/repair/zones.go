package repair

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A zone that fails usually returns with its disks. To replace its copies would send two thirds of all segments
// between the other zones, just when those carry its viewers too, and take half as much room again. So the nodes of
// a zone that is down as a whole get a longer grace. They keep it when the first of them return.

// zoneGraces is how many ordinary grace periods that is: ten minutes by default.
const zoneGraces = 20

// absences is what a node remembers of those that are down.
type absences struct {
	since    map[member.ID]time.Time
	withZone map[member.ID]bool
	// zoneAwayAt is when a node was last away with its zone.
	zoneAwayAt time.Time
}

func newAbsences() *absences {
	return &absences{since: map[member.ID]time.Time{}, withZone: map[member.ID]bool{}}
}

// update notes who is down, and sets those in the view that are only away.
func (a *absences) update(view *clusterView, grace time.Duration) {
	now, lost := time.Now(), view.lostZones()
	for _, m := range view.members {
		if view.up.Has(m.ID) {
			delete(a.since, m.ID)
			delete(a.withZone, m.ID)
			continue
		}
		if a.since[m.ID].IsZero() {
			a.since[m.ID] = now
		}
		down, allowed := now.Sub(a.since[m.ID]), grace
		if lost[m.Zone] && down < grace { // one that was gone before its zone failed stays so
			a.withZone[m.ID] = true
		}
		if a.withZone[m.ID] {
			allowed *= zoneGraces
		}
		if down < allowed && !view.draining.Has(m.ID) {
			view.away.Add(m.ID)
		}
		if lost[m.Zone] {
			a.zoneAwayAt = now
		}
	}
	view.zonesUnsettled = a.isUnsettled(view, lost, grace)
}

// isUnsettled keeps copies from moving to another zone while the first nodes of one that returns would get them all.
func (a *absences) isUnsettled(view *clusterView, lost map[string]bool, grace time.Duration) bool {
	isReturning := func(m member.Member) bool { return a.withZone[m.ID] && view.away.Has(m.ID) && !lost[m.Zone] }
	hasJustReturned := len(lost) == 0 && time.Since(a.zoneAwayAt) < grace
	return hasJustReturned || slices.ContainsFunc(view.members, isReturning)
}

// lostZones has those in which nine nodes of ten are down. In a large zone, a few may outlast the rest.
func (p *clusterView) lostZones() map[string]bool {
	nodes, down, lost := map[string]int{}, map[string]int{}, map[string]bool{}
	for _, m := range p.members {
		nodes[m.Zone]++
		if !p.up.Has(m.ID) {
			down[m.Zone]++
		}
	}
	for zone := range down {
		if zone != "" && 10*down[zone] >= 9*nodes[zone] {
			lost[zone] = true
		}
	}
	return lost
}

// leavesZone reports whether this node is the one to move, of two holders in one zone. If the lower id always moved,
// a cluster that is given zones would empty its first nodes.
func (p *clusterView) leavesZone(partner member.ID) bool {
	lowerMoves := (p.self+partner)%2 == 1
	return p.member(p.self).SharesZone(p.member(partner)) && lowerMoves == (p.self < partner)
}

// zoneCount is how many segments a survey found with both copies in one zone, and the zones that it went by.
type zoneCount struct {
	layout   member.Layout
	segments uint64
	covers   uint64 // Service.savedInOneZone as the survey began
}

// InOneZone is this node's share of the segments that have both copies in one zone, as of its last whole survey and the
// saves since. It says nothing of zones that have another layout than the one that the survey went by.
func (s *Service) InOneZone() (segments uint64, countedIn member.Layout) {
	count := s.inOneZone.Load()
	if count == nil {
		return 0, 0
	}
	return count.segments + s.savedInOneZone.Load() - count.covers, count.layout
}
