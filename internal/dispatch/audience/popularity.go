package audience

import (
	"iter"
	"math"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

const (
	longHalfLife   = 72 * time.Hour
	recentHalfLife = 2 * time.Minute
	// evenShare of the arrivals is expected to ignore the catalogue, so that no title is ruled out.
	evenShare = 0.01

	// The catalogue may be wrong about a title by any of these factors, which double from one to the next.
	factors     = 28
	rightFactor = 12 // the place of 1
	// tightness is the shape of the gamma distribution around each factor, and a power of two.
	tightness = 16

	// classes group titles whose shares are within a factor of about 2.
	classes = 24
	// ledBy is about how many of a class's last viewers show which ladders it gets.
	ledBy = 100
)

// Recent is a count that halves every two minutes.
type Recent struct {
	count float64
	at    int64 // Unix nanoseconds
}

// At gives the count.
func (r Recent) At(now time.Time) float64 {
	if r.count == 0 {
		return 0
	}
	return r.count * math.Exp2(float64(r.at-now.UnixNano())/float64(recentHalfLife))
}

// Add adds to the count.
func (r *Recent) Add(now time.Time, n float64) { *r = Recent{r.At(now) + n, now.UnixNano()} }

// Interest is what is known of one title's popularity.
type Interest struct {
	// Share is the title's expected share of the next arrivals.
	Share  float64
	Recent Recent // arrivals

	id       media.TitleID // the catalogue's
	weight   float64       // the catalogue's popularity
	arrivals float64
	since    float64 // the arrivals of all titles before this one's were counted
}

// Visited reports whether any viewer has been counted.
func (in *Interest) Visited() bool { return in.arrivals > 0 || in.Recent.count > 0 }

// Popularity learns each title's share of the arrivals.
//
// Most titles have too few arrivals to go by, and the catalogue's figure may be right, rough or wrong. So it learns,
// from all titles that the catalogue rates alike, by what factors it errs, and judges each title's count in that light.
type Popularity struct {
	Recent Recent // arrivals of all titles

	arrivals       float64
	titles, weight float64 // of the catalogue
	errors         [classes][factors]float64
	ladders        [classes][rungs]float64 // the share of a class's viewers who were offered each number of rungs
	faded          time.Time
	peak           peak
	keeper
}

// unknownErrors is believed of a catalogue before any viewer has come: it is mostly right.
var unknownErrors = func() (shares [factors]float64) {
	for f := range shares {
		shares[f] = 0.05 * math.Exp2(min(float64(f-rightFactor)/2, float64(rightFactor-f)*1.5))
	}
	shares[rightFactor] = 0.85
	return shares
}()

// NewPopularity begins from what the ledger has kept.
func NewPopularity(now time.Time, s Settings) *Popularity {
	p := &Popularity{faded: now}
	for c := range classes {
		p.errors[c], p.ladders[c][rungs-1] = unknownErrors, 1
	}
	p.restore(now, s)
	return p
}

// Catalogue sets the number of titles and the sum of their weights.
func (p *Popularity) Catalogue(titles int, weight float64) {
	p.titles, p.weight = float64(titles), weight
}

// List takes a title's row of the catalogue. A weight that has changed much is news, and outdates the count.
func (p *Popularity) List(now time.Time, in *Interest, t *media.Title) {
	switch {
	case in.id == "":
		in.id = t.ID.Base()
		p.recall(now, in)
	case t.Popularity > 2*in.weight || t.Popularity < in.weight/2:
		p.Restart(in)
	}
	in.weight = t.Popularity
	p.judge(now, in)
}

// Restart forgets a title's count, as for one that nobody could have played yet.
func (p *Popularity) Restart(in *Interest) { in.arrivals, in.since = 0, p.arrivals }

// Arrive notes a viewer who was offered so many rungs.
func (p *Popularity) Arrive(now time.Time, in *Interest, offered int) {
	ladders := &p.ladders[class(in.Share)]
	for n := range ladders {
		ladders[n] *= 1 - 1.0/ledBy
	}
	ladders[offered-1] += 1.0 / ledBy
	p.arrivals, in.arrivals, p.heard = p.arrivals+1, in.arrivals+1, p.heard+1
	p.Recent.Add(now, 1)
	p.peak.note(now, p.Recent.At(now))
	in.Recent.Add(now, 1)
	p.judge(now, in)
}

// Arrivals is how many the shares rest on.
func (p *Popularity) Arrivals() float64 { return p.arrivals }

// Fit judges every title afresh, and learns a little more of the catalogue's errors.
func (p *Popularity) Fit(now time.Time, all iter.Seq[*Interest]) {
	keep := math.Exp2(-float64(now.Sub(p.faded)) / float64(longHalfLife))
	var sums [classes][factors]float64
	for in := range all {
		sum := &sums[class(p.listed(in))]
		for f, odds := range p.judge(now, in) {
			sum[f] += odds
		}
		in.arrivals, in.since = in.arrivals*keep, in.since*keep
	}
	p.arrivals, p.faded = p.arrivals*keep, now
	for c := range sums {
		total := 0.0
		for f := range factors {
			sums[c][f] += unknownErrors[f]
			total += sums[c][f]
		}
		for f := range factors {
			p.errors[c][f] = sums[c][f] / total
		}
	}
}

// listed is the share that the catalogue gives a title.
func (p *Popularity) listed(in *Interest) float64 {
	if p.weight <= 0 {
		return 1 / max(1, p.titles)
	}
	return (1-evenShare)*in.weight/p.weight + evenShare/max(1, p.titles)
}

func class(share float64) int {
	_, exponent := math.Frexp(share)
	return min(max(0, -exponent), classes-1)
}

// judge sets a title's share, and gives the odds that the catalogue is wrong about it by each factor.
func (p *Popularity) judge(now time.Time, in *Interest) (odds [factors]float64) {
	listed, n, among := p.listed(in), in.arrivals, max(0, p.arrivals-in.since)
	errors := &p.errors[class(listed)]
	var shares [factors]float64
	best := math.Inf(-1)
	possible := min(factors, rightFactor+class(listed)+1) // no share is above 1
	for f, share := 0, listed/(1<<rightFactor); f < possible; f, share = f+1, 2*share {
		spread := 1 + share*among/tightness
		shares[f] = share * (1 + n/tightness) / spread
		if n == 0 { // most titles, so it is worth sparing the logarithms
			for power := 1; power < tightness; power *= 2 {
				spread *= spread
			}
			odds[f] = 1 / spread
			continue
		}
		odds[f] = n*float64(f)*math.Ln2 - (n+tightness)*math.Log(spread)
		best = max(best, odds[f])
	}
	var total, share float64
	for f := range possible {
		if n > 0 {
			odds[f] = math.Exp(odds[f] - best)
		}
		odds[f] *= errors[f]
		total, share = total+odds[f], share+odds[f]*shares[f]
	}
	for f := range odds {
		odds[f] /= total
	}
	in.Share = p.trend(now, in, share/total)
	return odds
}

// trend gives a title's share of the recent arrivals in place of its usual one, if that is too high for luck to
// explain in any title of the catalogue.
func (p *Popularity) trend(now time.Time, in *Interest, usual float64) float64 {
	const margin = 4 // nats
	n := in.Recent.At(now)
	if n <= 1 {
		return usual
	}
	all := p.Recent.At(now)
	if expected := usual * all; n > expected && n*math.Log(n/expected)-(n-expected) > math.Log(max(1, p.titles))+margin {
		return n / all
	}
	return usual
}

// Watched is the share of a title's viewers who will watch each rung, given the ladders that titles like it now get.
func (p *Popularity) Watched(in *Interest, h *Habits) (shares [rungs]float64) {
	for n, offered := range p.ladders[class(in.Share)] {
		for r, share := range h.Shares(n + 1) {
			shares[r] += offered * share
		}
	}
	return shares
}
