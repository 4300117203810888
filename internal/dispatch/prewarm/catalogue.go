package prewarm

import (
	"cmp"
	"container/heap"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// pageSize is the titles that one call to Next lists.
	pageSize = 512
	// restPerTitle spaces the passes over all titles, so that a large catalogue takes no larger share of a core.
	restPerTitle = 100 * time.Microsecond
)

// catalogue is the planner's copy of the titles. It is read a page at a time, and from then on only where it changes.
type catalogue struct {
	titles   map[media.TitleID]*title // by the catalogue's id
	unopened []*title                 // whose openings have not been offered
	builds   map[string]*Need

	follower ledger.Follower
	listed   bool // a whole walk has ended
	walks    int
	weight   float64 // of the whole catalogue, when all titles were last ranked
}

// Need is the titles that one build of an encoder makes.
type Need struct {
	Build   string
	Titles  int
	Example media.TitleID
}

// pause is how long to leave between two passes over all titles.
func (k *catalogue) pause() time.Duration { return time.Duration(len(k.titles)) * restPerTitle }

// list reads the next page of the catalogue or of its changes, if there is one to read.
func (p *Planner) list(c *call) {
	var news ledger.News
	news, c.err = p.follower.Next(p.ledger, pageSize)
	if c.err != nil || news.UpToDate {
		return
	}
	if news.WalkBegan {
		p.walks++
	}
	weight := p.ledger.TotalPopularity()
	p.popularity.Catalogue(p.ledger.TitleCount(), weight)
	for _, row := range news.Titles {
		if !p.givenUp[row.ID.Base()] {
			p.enter(c.now, row)
		}
	}
	if news.WalkEnded {
		p.listed = true
		for _, t := range p.ranked {
			if t.listing == p.walks {
				continue
			}
			if _, ok, err := p.ledger.Newest(t.id); !ok && err == nil { // a walk misses a title that moves meanwhile
				news.Gone = append(news.Gone, t.id.Base())
			}
		}
	}
	for _, id := range news.Gone {
		if t := p.titles[id]; t != nil {
			heap.Remove(&p.ranked, t.at)
			p.countBuild(t, nil)
			delete(p.titles, id)
		}
	}
	// Every title's share rests on the catalogue's whole weight.
	if news.WalkEnded || math.Abs(weight-p.weight) > newsShare*p.weight {
		p.weight, p.fitted = weight, time.Time{}
	}
}

// enter takes a row of the catalogue.
func (p *Planner) enter(now time.Time, row *media.Title) *title {
	p.atWork = row.ID
	t := p.titles[row.ID.Base()]
	if t == nil {
		t = &title{}
		p.titles[row.ID.Base()] = t
		heap.Push(&p.ranked, t)
	}
	p.countBuild(t, row)
	p.follow(t, row)
	t.Withdrawn, t.listing = !warmable(row, now), p.walks
	p.popularity.List(now, &t.Interest, row)
	p.rank(t)
	return t
}

// warmable leaves out a source that has no digest yet, or prewarm would have it read before those of viewers.
func warmable(row *media.Title, now time.Time) bool {
	return row.Warmable(now) && !row.Plan.Undigested()
}

// countBuild counts a title for its row's build, or for none if it has no row.
func (k *catalogue) countBuild(t *title, row *media.Title) {
	if was := t.need; was != nil {
		was.Titles--
		if was.Example.Base() == t.id.Base() {
			was.Example = ""
		}
	}
	t.need = nil
	if row == nil {
		return
	}
	if k.builds[row.Plan.Build] == nil {
		k.builds[row.Plan.Build] = &Need{Build: row.Plan.Build}
	}
	t.need = k.builds[row.Plan.Build]
	t.need.Titles, t.need.Example = t.need.Titles+1, cmp.Or(t.need.Example, row.ID)
}

// Needs lists, by name, the builds that the titles which have been read so far need.
func (p *Planner) Needs() (needs []Need) {
	for _, build := range slices.Sorted(maps.Keys(p.builds)) {
		need := p.builds[build]
		if need.Titles == 0 {
			continue
		}
		if need.Example == "" {
			need.Example = p.ranked[slices.IndexFunc(p.ranked, func(t *title) bool { return t.need == need })].id
		}
		needs = append(needs, *need)
	}
	return needs
}

// refresh reads a title's row again, since the walk may be behind. It gives nil unless the title may be warmed.
func (p *Planner) refresh(c *call, t *title) *media.Title {
	if t.at < 0 {
		return nil
	}
	row, ok, err := p.ledger.Newest(t.id)
	c.looks += readCost
	if err != nil {
		c.err = err
		return nil
	}
	if ok {
		p.follow(t, row)
	}
	t.Withdrawn = !ok || !warmable(row, c.now)
	if !t.Withdrawn && !t.surveyed {
		c.looks, c.err = c.looks+readCost, p.survey(t)
	}
	if t.Withdrawn || c.err != nil || p.notePruning(c, t, row) {
		return nil
	}
	return row
}

// interests yields what is known of each title's popularity.
func (p *Planner) interests(yield func(*audience.Interest) bool) {
	for _, t := range p.ranked {
		if !yield(&t.Interest) {
			return
		}
	}
}
