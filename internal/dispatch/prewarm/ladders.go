package prewarm

// A prepared ladder costs several times what the quick one does, and is worth nothing until its last segment is saved.
// So the planner makes one at a time, whole, in the order of the bits that each will save for a core-second.
//
// Viewers who are refused matter more than bits. So quick segments have all the work until the cluster could carry the
// recent peak even after the loss of half of its nodes, and of the segments that those would take with them. They keep
// a share of it afterwards.

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// leastViewings is how many times over a title must expect to be watched, in a few days. So a viewer of a minute
	// gets a clip prepared, and not a film, and the work stays within a multiple of what was watched.
	leastViewings = 0.25
	// The slots must carry this many times the peak, since half of them may be lost. Until a whole day has been
	// seen, that may have been only the morning's.
	readyMargin, firstDayMargin = 2, 10
	// shareForLadders is their share of the work on a cluster that is ready.
	shareForLadders = 0.75
	// playsAV1 is the share of viewing that is assumed to be on devices which play AV1.
	playsAV1 = 0.35
)

// Fleet is what the cluster can encode with. Until the planner is told of one, it prepares nothing.
type Fleet struct {
	Slots  float64  // reference slots
	Builds []string // the encoders that live nodes have
	// Nodes is how many hold copies, and HasArchive says that no loss of them takes a segment.
	Nodes      int
	HasArchive bool
}

// worstLoss is the share of the saved quick segments that go with the largest minority of the nodes.
func (f Fleet) worstLoss() float64 {
	if !f.mayLose(media.Quick) {
		return 0
	}
	lost := (f.Nodes - 1) / 2
	return float64(lost*(lost-1)) / float64(f.Nodes*(f.Nodes-1))
}

func (f Fleet) mayLose(form media.Form) bool { return !f.HasArchive && form.MayBeLost(f.Nodes) }

func (f Fleet) makes(plan *media.Plan, tracks []media.Track) bool {
	return !slices.ContainsFunc(tracks, func(t media.Track) bool { return !slices.Contains(f.Builds, plan.BuildOf(&t)) })
}

// SetFleet replaces what the planner knows of the fleet.
func (p *Planner) SetFleet(f Fleet) {
	if len(f.Builds) > len(p.ladders.fleet.Builds) {
		p.fitted = time.Time{} // ladders may have been passed over for want of an encoder
	}
	p.ladders.fleet = f
}

// ladders is the planner's progress through the prepared ladders.
type ladders struct {
	fleet Fleet
	ready bool          // for the peak
	owed  time.Duration // of work, at list prices

	worthwhile []candidate // the best first
	unproven   []candidate // would be worthwhile, if their titles were known to be played
	current    *preparation
	offered    []*preparation // and not yet found whole
}

// preparable is what a title's prepared ladders depend on, and how far they are.
type preparable struct {
	profile string // empty if it can have none
	bitrate int    // that its typical viewer takes, in the quick ladder

	surveyed     bool
	whole, begun media.Forms
	replaced     bool // no new viewer is offered its quick rungs
	needless     bool // nor would be after any loss of nodes, so they are not warmed
}

func preparableOf(plan *media.Plan) preparable {
	if !plan.Preparable() {
		return preparable{}
	}
	return preparable{profile: prepare.ProfileOf(plan), bitrate: prepare.TypicalBitrate(plan)}
}

type candidate struct {
	title *title
	form  media.Form
	gain  float64
}

// preparation is the passes over one ladder.
type preparation struct {
	candidate
	progress title
	missed   bool      // this pass has found something unsaved
	due      time.Time // for the next pass
}

// formsOf gives the forms that a title is offered in, and those that idle slots make. A stand-in's costs are fixed so
// that runs can be compared, so it is prepared only if an operator has said so.
func (p *Planner) formsOf(t *title) (offered, made media.Forms) {
	if t.profile == "" {
		return 0, 0
	}
	forms, chosen := prepare.Forms(p.ledger, t.profile)
	if !t.sourced && !chosen {
		return forms, 0
	}
	return forms, forms
}

// survey reads which of a title's ladders are whole.
func (p *Planner) survey(t *title) error {
	t.whole = 0
	for _, form := range media.PreparedForms {
		whole, err := p.isWhole(t, form)
		if err != nil {
			return err
		}
		if whole {
			t.whole = t.whole.With(form)
		}
	}
	t.surveyed = true
	p.noteReplacement(t)
	if t.aired != nil {
		return p.survey(t.aired)
	}
	return nil
}

func (p *Planner) isWhole(t *title, form media.Form) (bool, error) {
	if t.profile == "" {
		return false, nil
	}
	for _, first := range []uint32{t.segments - 1, 0} { // the last segment settles it for most titles
		for _, k := range t.rungs() {
			key := t.key(k, first)
			key.Rendition = key.Rendition.In(form)
			saved, err := p.ledger.Saved(key, t.segments-first)
			if err != nil || slices.Contains(saved, false) {
				return false, err
			}
		}
	}
	return true, nil
}

// noteReplacement ends the work on a title's quick rungs while nobody is offered them, unless a loss could change that.
func (p *Planner) noteReplacement(t *title) {
	replaced := t.whole.Has(media.SlowH264)
	if replaced {
		offered, _ := p.formsOf(t)
		replaced = offered.Has(media.SlowH264)
	}
	t.replaced = replaced
	if needless := replaced && !p.ladders.fleet.mayLose(media.SlowH264); needless != t.needless {
		t.needless = needless
		t.rewind()
	}
}

// rankLadders lists the ladders that are worth making.
func (p *Planner) rankLadders() {
	l, habits := &p.ladders, p.tally.Habits()
	l.worthwhile, l.unproven = nil, nil
	viewings := map[uint32]float64{} // that one viewer stands for, by a title's segments
	for _, t := range p.ranked {
		expected := p.popularity.Expected(&t.Interest)
		if expected == 0 || t.Withdrawn || len(l.fleet.Builds) == 0 {
			continue
		}
		if viewings[t.segments] == 0 {
			viewings[t.segments] = habits.Requests(t.segments) / float64(t.segments)
		}
		expected *= viewings[t.segments]
		if expected < leastViewings {
			continue
		}
		list, aired := &l.worthwhile, t.onAir()
		if t.Visited() && !t.played {
			list = &l.unproven
		}
		_, made := p.formsOf(aired)
		for _, form := range made.List() {
			if !aired.whole.Has(form) && !t.begun.Has(form) {
				*list = append(*list, candidate{t, form, expected * aired.savingForPrice(form, made)})
			}
		}
	}
	slices.SortFunc(l.worthwhile, bestFirst)
	slices.SortFunc(l.unproven, bestFirst)
}

func bestFirst(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.gain, a.gain), cmp.Compare(a.title.id, b.title.id), cmp.Compare(a.form, b.form))
}

// savingForPrice is the bitrate that a ladder saves its typical viewer, over the seconds that a segment of it takes to make.
func (t *title) savingForPrice(form media.Form, among media.Forms) float64 {
	var price time.Duration
	for _, k := range t.rungs() {
		price += form.Price(k.Price)
	}
	saved := 1 - form.Bits()
	if form == media.AV1 {
		if among.Has(media.SlowH264) {
			saved = media.SlowH264.Bits() - form.Bits()
		}
		saved *= playsAV1
	}
	return float64(t.bitrate) * saved / price.Seconds()
}

// judgeReadiness says whether the slots could carry the next peak, with what is saved.
func (p *Planner) judgeReadiness(now time.Time) {
	rate, knownFor := p.popularity.Peak(now)
	if knownFor < 24*time.Hour {
		rate *= firstDayMargin
	} else {
		rate *= readyMargin
	}
	outlook := p.Outlook()
	p.ladders.ready = outlook != nil && outlook.afterLoss.carries(rate, p.ladders.fleet.Slots)
}

// laddersTurn reports whether a ladder goes next, and makes it the current one.
func (p *Planner) laddersTurn(c *call) bool {
	l := &p.ladders
	hasShare := l.ready && l.owed >= 0
	if p.hasQuickWork() && !hasShare {
		return false
	}
	if l.current == nil {
		l.current = l.next(c.now)
	}
	if l.current == nil || !p.hasQuickWork() {
		l.owed = 0
	}
	return l.current != nil
}

// next takes a ladder that is due another pass, or else the best new one.
func (l *ladders) next(now time.Time) *preparation {
	if at := slices.IndexFunc(l.offered, func(r *preparation) bool { return !now.Before(r.due) }); at >= 0 {
		again := l.offered[at]
		l.offered = slices.Delete(l.offered, at, at+1)
		again.missed = false
		again.progress.rewind()
		return again
	}
	if len(l.worthwhile) == 0 {
		return nil
	}
	best := l.worthwhile[0]
	l.worthwhile, best.title.begun = l.worthwhile[1:], best.title.begun.With(best.form)
	return &preparation{candidate: best}
}

// noteQuickWork earns the ladders their share.
func (l *ladders) noteQuickWork(price time.Duration) {
	if l.ready && l.owed < 0 {
		l.owed += time.Duration(float64(price) * shareForLadders / (1 - shareForLadders))
	}
}

// offerLadder goes on with the current ladder. Work may be dropped, so passes repeat until one finds it all saved.
func (p *Planner) offerLadder(c *call) {
	l, r := &p.ladders, p.ladders.current
	t := r.title
	p.atWork = t.id
	row := p.refresh(c, t)
	if row != nil && t.aired != nil {
		row, _, c.err = p.ledger.Title(t.aired.id)
	}
	if c.err != nil {
		return
	}
	if !p.mayGoOn(r, row) {
		l.current, t.begun = nil, t.begun.Without(r.form)
		return
	}
	r.progress.followTracks(row, tracksToPrepare(&row.Plan, r.form))
	tracks, before := r.progress.allTracks(), len(c.keys)
	r.progress.advance(c, p.ledger, tracks, r.progress.segments)
	r.missed, l.owed = r.missed || len(c.keys) > before, l.owed-r.progress.priceOf(c.keys[before:])
	switch {
	case r.progress.reached(tracks) < r.progress.segments:
	case r.missed:
		r.due = c.now.Add(checkAfter << r.progress.drops)
		r.progress.drops = min(r.progress.drops+1, mostDoublings)
		l.current, l.offered = nil, append(l.offered, r)
	default:
		l.current, t.begun = nil, t.begun.Without(r.form)
		c.err = p.survey(t)
		p.rank(t)
	}
}

// mayGoOn reports whether a ladder is still wanted, and can be made. The row is nil if its title may not be warmed.
func (p *Planner) mayGoOn(r *preparation, row *media.Title) bool {
	if row == nil || p.resting(r.title) {
		return false
	}
	_, made := p.formsOf(r.title.onAir())
	return made.Has(r.form) && p.ladders.fleet.makes(&row.Plan, row.Plan.LadderIn(r.form))
}

// tracksToPrepare has the sound that most viewers take too. It is cheap, and they then need no encode at all.
func tracksToPrepare(plan *media.Plan, form media.Form) []media.Track {
	tracks := plan.LadderIn(form)
	for _, t := range plan.Tracks() {
		if t.Rendition.Kind() == media.Audio && audience.SortOf(&t).Chosen {
			tracks = append(tracks, t)
		}
	}
	return tracks
}
