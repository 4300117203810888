package prewarm

// Prewarm leaves a pruned title alone, or it would fill the disks again with what an operator has just dropped. That
// ends once a viewer has had its first segment saved again.

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// quietBelow is the weight of recent arrivals under which a title may have been pruned without the planner's notice.
const quietBelow = 0.5

// notePruning reports whether a title is to be left alone. It counts a failed read as yes.
func (p *Planner) notePruning(c *call, t *title, row *media.Title) bool {
	t.pruned, c.err = p.ledger.IsPruned(row)
	return t.pruned || c.err != nil
}

// resumeIfPruned has a pruned title begun afresh, once the viewer who has just arrived has had the time to play it.
func (p *Planner) resumeIfPruned(now time.Time, t *title) {
	if !t.pruned && t.Recent.At(now) < quietBelow && t.hasProgress() {
		if row, ok, _ := p.ledger.Newest(t.id); ok {
			t.pruned, _ = p.ledger.IsPruned(row) // a failed read only leaves it to its viewers
		}
	}
	if t.pruned {
		t.pruned, t.surveyed = false, false
		t.rewind()
		p.Rest(t.id, now.Add(checkAfter))
	}
}

// hasProgress reports whether the planner takes any of the title for saved.
func (t *title) hasProgress() bool {
	for _, k := range t.tracks {
		if k.next > 0 {
			return true
		}
	}
	return false
}
