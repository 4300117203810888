// Package prewarm chooses the segments that idle slots should encode before anybody asks for them. The Planner is a
// pure state machine, which the coordinator asks for more whenever its queue has room.
//
// Titles that an operator has pinned come first (pins.go). Other segments rank by the requests that each can expect
// from the next viewer, which the planner learns from viewers so far (learn.go, rank.go). So the first minutes of
// many titles come before the end of any. A share of the work also goes to the opening of every title, and another
// to the titles in which a cold seek is slow (slow.go). Once the cluster is ready for its peak, most of it goes to
// prepared ladders (ladders.go).
//
// Where a title's lowest rung is dear, every viewer counts as wanting it. That rung is then saved well ahead of the
// others, so that a full cluster can still admit the title's viewers to it.
package prewarm

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// Opening is how many segments at the head of every title are warmed early, however few ask for them.
	Opening = 2
	// FeedEvery is how often the owner of a Planner calls Next.
	FeedEvery = 40 * time.Millisecond

	// reviewEvery is how often the planner learns, and looks for dropped work.
	reviewEvery = 500 * time.Millisecond
	// looksPerCall bounds what one call to Next reads of the ledger, in records.
	looksPerCall = 50_000

	// Openings get all the work on an idle cluster. They get half when there is an arrival for so many segments
	// of prewarm, and never under leastForOpenings.
	segmentsPerArrival = 750
	leastForOpenings   = 1.0 / 8
)

// Ledger is what the planner reads of the replicated state.
type Ledger interface {
	audience.Settings
	ledger.Catalogue
	Record(media.Key) (ledger.Record, bool, error)
	IsPruned(*media.Title) (bool, error)
	Title(media.TitleID) (*media.Title, bool, error)
	TitleCount() int
	TotalPopularity() float64
	Saved(first media.Key, count uint32) ([]bool, error)
}

// Planner yields unsaved segments, most valuable first.
type Planner struct {
	ledger Ledger
	catalogue
	learner
	pins    []*pin
	ladders ladders
	ranked  ranking
	sample  sampler
	slow    slowTitles
	rests   map[media.TitleID]time.Time // by the catalogue's id

	offers   []offer // oldest first
	offered  audience.Recent
	openings float64 // segments that openings are owed
	reviewed time.Time

	atWork  media.TitleID          // the title that it last worked on
	givenUp map[media.TitleID]bool // by the catalogue's id
}

// call is one call to Next or NextPinned.
type call struct {
	now   time.Time
	keys  []media.Key
	room  int
	looks int
	err   error
}

func (c *call) more() bool { return c.err == nil && len(c.keys) < c.room && c.looks < looksPerCall }

// New returns a planner that knows what earlier ones have kept in the ledger.
func New(now time.Time, l Ledger) *Planner {
	return &Planner{
		ledger: l, rests: map[media.TitleID]time.Time{}, catalogue: catalogue{titles: map[media.TitleID]*title{}, builds: map[string]*Need{}},
		givenUp: map[media.TitleID]bool{},
		learner: learner{
			popularity: audience.NewPopularity(now, l), tally: audience.NewTally(now, l),
			profiles: map[uint32]*audience.Profile{}, kept: now,
		},
	}
}

// Replacement takes over from a planner that has panicked. It leaves out the title at which that happened.
func (p *Planner) Replacement(now time.Time) (next *Planner, without media.TitleID) {
	next, without = New(now, p.ledger), p.atWork.Base()
	next.givenUp = p.givenUp
	next.givenUp[without] = true
	return next, without
}

// Next returns about n segments to warm, or fewer if it has none or must look further.
// It must be called even when n is 0, so that the planner goes on learning.
func (p *Planner) Next(now time.Time, n int) ([]media.Key, error) {
	c := &call{now: now, room: n}
	p.list(c)
	if now.Sub(p.reviewed) >= reviewEvery {
		p.reviewed = now
		p.study(c)
		p.wake(now)
		p.refit(now)
		p.advanceOutlook(c)
		p.judgeReadiness(now)
	}
	p.check(c)
	p.advanceRanked(c)
	return c.keys, c.err
}

// advanceRanked shares a call between openings, prepared ladders and the segments that are most in demand.
func (p *Planner) advanceRanked(c *call) {
	share := 1.0
	if arrivals := p.popularity.Recent.At(c.now); arrivals > 0 {
		offered := p.offered.At(c.now)
		share = max(leastForOpenings, offered/(offered+segmentsPerArrival*arrivals))
	}
	for c.more() {
		before := len(c.keys)
		switch {
		case len(p.unopened) > 0 && p.openings >= 0:
			t := p.unopened[0]
			if !p.offer(c, t, t.allTracks(), Opening) {
				p.unopened, t.queued = p.unopened[1:], false
			}
			p.openings -= float64(len(c.keys) - before)
		case p.laddersTurn(c):
			p.offerLadder(c)
		case p.hasQuickWork():
			p.offerBeyondOpenings(c)
		case len(p.unopened) > 0:
			p.openings = 0
		default:
			c.room = 0
		}
		if len(p.unopened) > 0 {
			p.openings += share * float64(len(c.keys)-before)
		}
	}
	p.offered.Add(c.now, float64(len(c.keys)))
}

func (p *Planner) hasQuickWork() bool { return len(p.ranked) > 0 && p.ranked[0].demand > 0 }

// Rest leaves a title out until the given time.
func (p *Planner) Rest(id media.TitleID, until time.Time) {
	if until.After(p.rests[id.Base()]) {
		p.rests[id.Base()] = until
	}
	if t := p.titles[id.Base()]; t != nil {
		p.rank(t)
	}
}

func (p *Planner) resting(t *title) bool {
	_, resting := p.rests[t.id.Base()]
	return resting
}

func (p *Planner) wake(now time.Time) {
	var woken []media.TitleID
	for id, until := range p.rests {
		if !now.Before(until) {
			woken = append(woken, id)
		}
	}
	slices.Sort(woken) // so that a simulation repeats
	for _, id := range woken {
		p.EndRest(id)
	}
}

// EndRest lets a title have work again.
func (p *Planner) EndRest(id media.TitleID) {
	delete(p.rests, id)
	if p.titles[id] != nil {
		p.rank(p.titles[id])
	}
}

// Keep gives the settings that preserve what has been learnt, if it is time to write any.
func (p *Planner) Keep(now time.Time) []ledger.Setting {
	if !p.listed || now.Sub(p.kept) < keepEvery || !p.popularity.Unkept(now) {
		return nil
	}
	p.kept = now
	return append(p.popularity.Keep(now, p.interests), p.tally.Keep()...)
}
