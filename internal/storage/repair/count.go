package repair

import (
	"bytes"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// unheldCount is how many segments had no holder among the given live nodes.
type unheldCount struct {
	up       member.Set
	segments uint64
}

// UnderReplicated is this node's share of the segments with fewer than two live, sound copies.
// It does not wait out Grace or for a survey, and never blocks.
//
// Each node counts the copies that its own disk has lost. The keeper adds those on nodes that are not
// up, from the ledger's totals. So a segment that lost both copies counts twice at first: until one
// holder has asked the other for it, or, if both are down, until the keeper has scanned the ledger.
func (s *Service) UnderReplicated() int {
	lost := int(max(0, s.lost.Load()))
	if s.wiped.Load() {
		lost = int(s.cfg.Ledger.Held(s.cfg.Self))
	}
	lost = max(0, lost-int(s.sharedLosses.Load()))
	view := s.clusterView.Load()
	if view == nil || view.keeper() != view.self {
		return lost
	}
	absent, largest := s.absentCopies(view)
	var twice uint64
	if o := s.unheld.Load(); o != nil && bytes.Equal(o.up, view.up) {
		twice = min(o.segments, absent/2, absent-largest) // some may have been made again since
	}
	return lost + int(absent-twice)
}

// absentCopies counts the recorded copies on nodes that are not up, and the most that one member has.
func (s *Service) absentCopies(view *clusterView) (absent, largest uint64) {
	for {
		applied, present := s.cfg.Ledger.Applied(), uint64(0)
		largest = 0
		for _, m := range view.members {
			if held := s.cfg.Ledger.Held(m.ID); view.up.Has(m.ID) {
				present += held
			} else {
				largest = max(largest, held)
			}
		}
		all := s.cfg.Ledger.Copies() // removed nodes show only here
		if applied == s.cfg.Ledger.Applied() {
			return max(all-min(all, present), largest), largest
		}
	}
}

// noteSharedLoss takes one of this node's lost copies out of its count. The last round's total stands
// until this round has found more or has ended, so that the count does not jump between rounds.
func (r *round) noteSharedLoss() {
	found := r.sharedLossesFound.Add(1)
	if found > r.sharedLosses.Load() {
		r.sharedLosses.Store(found)
	}
}
