package prewarm

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// studied is the most arrivals of one review whose titles are read for what was unsaved. They stand for the rest.
	studied = 8
	// keepEvery spaces the writes of what has been learnt.
	keepEvery = 5 * time.Second
	// All titles are ranked afresh after refitEvery, or sooner once the evidence has grown by newsShare.
	refitEvery = time.Minute
	newsShare  = 0.02
	// firstFits come without waiting for news, since each learns only a little of the catalogue's errors.
	firstFits = 10
)

// learner is what the planner knows of viewers.
type learner struct {
	popularity *audience.Popularity
	tally      *audience.Tally
	profiles   map[uint32]*audience.Profile // by a title's segments, for the present habits

	visits       []visit // since the last review
	news, fits   int
	fitted, kept time.Time
}

type visit struct {
	audience.Visit
	title *title
}

// Arrived notes a viewer who was let in with so many of a title's lowest rungs.
func (p *Planner) Arrived(now time.Time, id media.TitleID, rungs int) {
	t := p.titles[id.Base()]
	if t == nil {
		row, ok, _ := p.ledger.Newest(id) // a viewer who can't be counted costs nothing
		if !ok || p.givenUp[id.Base()] {
			return
		}
		t = p.enter(now, row)
	}
	p.resumeIfPruned(now, t)
	rungs = min(max(1, rungs), media.Tiers)
	p.visits = append(p.visits, visit{audience.Visit{Offered: rungs, Others: t.Recent.At(now)}, t})
	p.popularity.Arrive(now, &t.Interest, rungs)
	p.news++
	p.rank(t)
}

// Missed notes that a segment had to be made for a viewer. Requests that came by no playlist teach nothing.
func (p *Planner) Missed(key media.Key) {
	t := p.titles[key.Title.Base()]
	if t == nil || !t.Visited() {
		return
	}
	if i := slices.IndexFunc(t.tracks, func(k track) bool { return t.key(&k, key.Index) == key }); i >= 0 {
		p.tally.Missed(t.tracks[i].Track, key.Index)
	}
}

// study tells the tally what the latest viewers could have missed.
func (p *Planner) study(c *call) {
	count := min(studied, len(p.visits))
	for i := range count {
		v := p.visits[i*len(p.visits)/count]
		p.atWork = v.title.id
		v.Weight = float64(len(p.visits)) / float64(count)
		if !v.title.surveyed {
			c.err = cmp.Or(c.err, p.survey(v.title))
		}
		for _, k := range v.title.tracks {
			saved, err := p.ledger.Saved(v.title.key(&k, k.next), v.title.segments-k.next)
			if err != nil {
				c.err = err
				break
			}
			p.tally.Could(v.Visit, k.Track, k.next, saved)
		}
	}
	p.visits = nil
}

// refit ranks all titles by what has been learnt, if that is due.
func (p *Planner) refit(now time.Time) {
	since, evidence := now.Sub(p.fitted), p.popularity.Arrivals()
	worthRefitting := p.fits < firstFits || float64(p.news) >= math.Ceil(newsShare*evidence)
	eager := evidence > 0 && worthRefitting
	due := eager || since >= refitEvery
	if since < p.pause() || !due {
		return
	}
	p.fitted, p.news, p.fits = now, 0, p.fits+1
	p.tally.Fit(now)
	clear(p.profiles)
	for _, t := range p.ranked {
		if !t.Plays(now) {
			p.popularity.Restart(&t.Interest)
		}
	}
	p.popularity.Fit(now, p.interests)
	for _, t := range p.ranked {
		p.noteReplacement(t)
		p.assess(t)
	}
	heap.Init(&p.ranked)
	p.rankLadders()
}
