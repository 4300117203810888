package prewarm

// Any request for a title's master playlist counts as an arrival, since a CDN may hide all else that a viewer does. But
// monitors and link checkers ask for that too, all day long. So a title with arrivals is prepared only once some node
// is known to have sent its video.

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// mostUnproven bounds one question to all nodes.
const mostUnproven = 4096

// Unproven lists the titles that would be prepared if they were known to be played, the best first.
func (p *Planner) Unproven() (ids []media.TitleID) {
	for _, c := range p.ladders.unproven[:min(len(p.ladders.unproven), mostUnproven)] {
		ids = append(ids, c.title.id.Base())
	}
	return ids
}

// Played takes the news that viewers have fetched some titles' video.
func (p *Planner) Played(ids []media.TitleID) {
	if len(ids) == 0 {
		return
	}
	for _, id := range ids {
		if t := p.titles[id.Base()]; t != nil {
			t.played = true
		}
	}
	l := &p.ladders
	l.unproven = slices.DeleteFunc(l.unproven, func(c candidate) bool {
		if c.title.played {
			l.worthwhile = append(l.worthwhile, c)
		}
		return c.title.played
	})
	slices.SortFunc(l.worthwhile, bestFirst)
}
