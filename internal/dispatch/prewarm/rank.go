package prewarm

import (
	"container/heap"
	"slices"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// ridesAlong is the least demand, against that of a source's most wanted rung, at which a rung is made with it.
	// One decode then serves them all.
	ridesAlong = 0.2
	// leastShare of viewers is assumed for any track, so that it is made in the end.
	leastShare = 1e-6
)

// ranking is a heap of titles, by the demand for the best that each has left.
type ranking []*title

func (r ranking) Len() int { return len(r) }

func (r ranking) Less(i, j int) bool {
	if r[i].demand != r[j].demand {
		return r[i].demand > r[j].demand
	}
	return r[i].id < r[j].id
}

func (r ranking) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].at, r[j].at = i, j
}

func (r *ranking) Push(t any) {
	t.(*title).at = len(*r)
	*r = append(*r, t.(*title))
}

func (r *ranking) Pop() any {
	t := (*r)[len(*r)-1]
	*r, t.at = (*r)[:len(*r)-1], -1
	return t
}

// rank puts a title in its place, and among the unopened if it belongs there.
func (p *Planner) rank(t *title) {
	if t.at < 0 {
		return
	}
	p.assess(t)
	heap.Fix(&p.ranked, t.at)
	p.slow.list(t)
	if t.demand > 0 && !t.queued && slices.ContainsFunc(t.tracks, func(k track) bool { return k.next < min(Opening, t.segments) }) {
		p.unopened, t.queued = append(p.unopened, t), true
	}
}

func (p *Planner) assess(t *title) {
	p.atWork, t.demand = t.id, 0
	if !t.Withdrawn && !t.pruned && !p.resting(t) {
		p.eachDemand(t, func(_ *track, demand float64) { t.demand = max(t.demand, demand) })
	}
}

// mostWanted gives the tracks whose next segment is a title's most wanted, and the index up to which that holds.
func (p *Planner) mostWanted(t *title) (tracks []*track, end uint32) {
	var best float64
	p.eachDemand(t, func(k *track, demand float64) {
		if demand > best {
			best, tracks = demand, nil
		}
		if demand == best {
			tracks = append(tracks, k)
		}
	})
	_, end = audience.Band(t.reached(tracks))
	return tracks, end
}

// eachDemand gives, for each track that has work left, the requests that its next segment can expect from one arrival.
func (p *Planner) eachDemand(t *title, visit func(*track, float64)) {
	habits, profile := p.tally.Habits(), p.profile(t.segments)
	rungs := p.popularity.Watched(&t.Interest, habits)
	if t.sourced {
		level(rungs[:])
	}
	for i := range t.tracks {
		k := &t.tracks[i]
		if k.next == t.segments {
			continue
		}
		var share float64
		switch {
		case i == 0 && t.floored:
			share = 1 // any viewer would take it rather than be refused
		case k.Rendition.Kind() == media.Video:
			share = rungs[k.Rendition.Tier()]
		default:
			share = habits.Takes(audience.SortOf(k.Track))
		}
		band, _ := audience.Band(k.next)
		visit(k, t.Share*max(share, leastShare)*profile[band])
	}
}

// level gives one share to the rungs that are made together.
func level(shares []float64) {
	least := ridesAlong * slices.Max(shares)
	var sum, riders float64
	for _, share := range shares {
		if share >= least {
			sum, riders = sum+share, riders+1
		}
	}
	for r, share := range shares {
		if share >= least {
			shares[r] = sum / riders
		}
	}
}

// profile is a title's profile with its dips filled in, because a track is made from its beginning on.
func (p *Planner) profile(segments uint32) *audience.Profile {
	profile := p.profiles[segments]
	if profile == nil {
		profile = new(p.tally.Habits().Profile(segments))
		for b := len(profile) - 2; b >= 0; b-- {
			profile[b] = max(profile[b], profile[b+1])
		}
		p.profiles[segments] = profile
	}
	return profile
}
