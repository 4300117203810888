package prewarm

// How many viewers could the cluster carry, with what it has saved now? The planner knows how likely a viewer is to ask
// for each segment. An unsaved segment costs its price only for the first who does. So after n viewers, one that each
// asks for with a chance of p is still unsaved with a chance of exp(-n*p), and the work for a viewer falls as more come.
//
// The planner reads only a sample of the titles, drawn by their shares of the viewers.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	sampledTitles    = 64
	sampledPerReview = 8
	sampleEvery      = 30 * time.Second

	// The audience is taken to grow evenly for rise.
	rise = 20 * time.Minute
	// overfetch is what viewers fetch, over what they watch.
	overfetch = 1.2
	// usable is the share of the slots that is left after lead-in, unfetched lookahead and idle moments.
	usable = 0.85

	// AnyNumber of viewers are carried by a cluster whose slots are not its limit.
	AnyNumber = 10_000_000
	// Chances are rounded to a power of two, in this many steps for each.
	stepsPerHalving = 4
)

// Outlook is the work that viewers would cause now. It is never modified.
type Outlook struct {
	WholeLadder Workload
	Cheapest    Workload // if each took the rung that costs least
	Prepared    [media.FormCount]Saving
	afterLoss   Workload // as WholeLadder, if the largest minority of the nodes took its copies with it
}

// Workload is the unsaved segments of the catalogue.
type Workload struct {
	// seconds is the slot time that the first viewer can expect to need, by the logarithm of the segments' chances.
	seconds [40 * stepsPerHalving]float64
	// requests is how many segments of video a viewer fetches.
	requests float64
}

func (w *Workload) add(chance, seconds float64) {
	if seconds > 0 {
		step := int(math.Round(-stepsPerHalving * math.Log2(chance)))
		w.seconds[min(max(step, 0), len(w.seconds)-1)] += seconds
	}
}

// Viewers is how many could watch at once on so many reference slots, or AnyNumber.
func (w *Workload) Viewers(slots float64) int {
	fits, tooMany := 0, AnyNumber+1
	for tooMany-fits > 1 {
		middle := (fits + tooMany) / 2
		if w.peakSlots(float64(middle)) <= usable*slots {
			fits = middle
		} else {
			tooMany = middle
		}
	}
	return fits
}

// carries reports whether so many reference slots suffice for an evening that rises to some arrivals a second.
func (w *Workload) carries(arrivals, slots float64) bool {
	return w.peakSlots(arrivals*w.requests*media.SegmentLength.Seconds()/overfetch) <= usable*slots
}

// peakSlots is the most that a growing audience keeps busy. With a small catalogue, that is before it has all come.
func (w *Workload) peakSlots(viewers float64) (peak float64) {
	arrivalsASecond := overfetch * viewers / (max(1, w.requests) * media.SegmentLength.Seconds())
	all := arrivalsASecond * rise.Seconds() / 2
	// No segment's work peaks before half a viewer has come.
	for arrived := all; arrived > min(all/2, 0.25); arrived /= 2 {
		grown, each := math.Sqrt(arrived/all), 0.0
		for i, seconds := range w.seconds {
			if seconds > 0 {
				chance := math.Exp2(-float64(i) / stepsPerHalving)
				each += seconds * math.Exp(-arrived*chance)
			}
		}
		peak = max(peak, grown*arrivalsASecond*each)
	}
	return peak
}

// sampler works out the next Outlook, a few titles at a time.
type sampler struct {
	latest *Outlook
	next   Outlook
	unread []*title // each stands for an equal share of the viewers

	drawn       time.Time
	drawnTitles int // that the catalogue had
}

// Outlook is nil until the planner has read a sample, or if no title plays.
func (p *Planner) Outlook() *Outlook { return p.sample.latest }

func (p *Planner) advanceOutlook(c *call) {
	s := &p.sample
	if len(s.unread) == 0 {
		p.drawSample(c.now)
	}
	for range min(sampledPerReview, len(s.unread)) {
		if err := p.addToOutlook(s.unread[0]); err != nil {
			c.err, s.unread = err, nil
			return
		}
		s.unread = s.unread[1:]
		if len(s.unread) == 0 {
			s.latest = new(s.next)
		}
	}
}

// drawSample takes titles at even steps through the viewers, from the most popular on, if a sample is due.
func (p *Planner) drawSample(now time.Time) {
	s := &p.sample
	since := now.Sub(s.drawn)
	due := since >= sampleEvery || len(p.ranked) != s.drawnTitles
	if !p.listed || !due || since < p.pause() {
		return
	}
	s.next, s.drawn, s.drawnTitles = Outlook{}, now, len(p.ranked)
	playing := slices.DeleteFunc(slices.Clone(p.ranked), func(t *title) bool { return !t.Plays(now) })
	slices.SortFunc(playing, func(a, b *title) int { return cmp.Compare(b.Share, a.Share) })
	var all, passed float64
	for _, t := range playing {
		all += t.Share
	}
	for _, t := range playing {
		passed += t.Share
		for passed*sampledTitles > all*(float64(len(s.unread))+0.5) {
			s.unread = append(s.unread, t)
		}
	}
	if len(s.unread) == 0 {
		s.latest = nil
	}
}

func (p *Planner) addToOutlook(t *title) error {
	p.atWork = t.id
	outlook, habits := &p.sample.next, p.tally.Habits()
	if err := p.survey(t); err != nil {
		return err
	}
	if err := p.addSavings(&outlook.Prepared, t.onAir(), 1.0/sampledTitles); err != nil {
		return err
	}
	profile, tracks := habits.Profile(t.segments), t.allTracks()
	if t.lite != nil {
		tracks = append(tracks, &track{Track: t.lite})
	}
	var cheapest audience.Profile // the price of each band's video
	inBand, lost := audience.CountUnsaved(0, make([]bool, t.segments)), p.ladders.fleet.worstLoss()
	for i, k := range tracks {
		if t.needless && t.isReplaced(k) {
			continue
		}
		saved, err := p.ledger.Saved(t.key(k, 0), t.segments)
		if err != nil {
			return err
		}
		takers := t.takersOf(k, habits)
		for band, unsaved := range audience.CountUnsaved(0, saved) {
			price, requests := unsaved*k.Price.Seconds(), takers*profile[band]
			priceOfLost := lost * (inBand[band] - unsaved) * k.Price.Seconds()
			outlook.afterLoss.add(t.Share*requests, requests*(price+priceOfLost)/sampledTitles)
			if t.isReplaced(k) {
				continue
			}
			outlook.WholeLadder.add(t.Share*requests, requests*price/sampledTitles)
			switch {
			case k.Rendition.Kind() != media.Video:
				outlook.Cheapest.add(t.Share*requests, requests*price/sampledTitles)
			case i == 0:
				cheapest[band] = price
			case k.Track == t.lite:
				cheapest[band] = min(cheapest[band], price)
			}
		}
	}
	for band, price := range cheapest {
		outlook.Cheapest.add(t.Share*profile[band], profile[band]*price/sampledTitles)
	}
	outlook.WholeLadder.requests += habits.Requests(t.segments) / sampledTitles
	outlook.Cheapest.requests, outlook.afterLoss.requests = outlook.WholeLadder.requests, outlook.WholeLadder.requests
	return nil
}

// takersOf is the share of viewers who take a track, if they are offered the whole ladder.
func (t *title) takersOf(k *track, habits *audience.Habits) (share float64) {
	if k.Rendition.Kind() != media.Video {
		return habits.Takes(audience.SortOf(k.Track))
	}
	var plan media.Plan
	for _, listed := range t.tracks {
		plan.Listed = append(plan.Listed, *listed.Track)
	}
	for tier, wanting := range habits.Mix {
		if plan.RungFor(tier) == k.Rendition {
			share += wanting
		}
	}
	return share
}
