package prewarm

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// segmentsPerRead is how many segments of a track are read at once, and readCost what a read costs besides.
	segmentsPerRead = 64
	readCost        = 16
	// checkAfter is how long an offer has to be saved before it counts as dropped.
	checkAfter = time.Minute
	// A title whose work is dropped again and again rests for twice as long each time, up to about an hour.
	mostDoublings = 6
)

// title is the progress through one revision. It holds nothing large, since a source's plan can be.
type title struct {
	audience.Interest
	media.Availability
	preparable
	id       media.TitleID
	tracks   []track
	lite     *media.Track  // if it has one, which is never warmed
	name     media.TitleID // of the tracks that state none
	segments uint32
	sourced  bool
	aired    *title // the revision that viewers get, if this one is staged
	played   bool   // see played.go
	floored  bool   // see needsFloor
	need     *Need  // under which it is counted

	startsSlowly, listedAsSlow bool
	pruned                     bool // see pruned.go

	demand  float64 // of its most wanted segment that is left
	at      int     // its place in the ranking
	queued  bool    // among the unopened
	listing int     // the last walk of the catalogue that met it
	pass    int     // counts the times that it was begun again
	drops   int     // passes in a row in which work was dropped
}

type track struct {
	*media.Track
	next uint32 // the first segment that was neither found saved nor offered
}

// offer is a run of segments that were saved or given to the queue.
type offer struct {
	title *title
	pass  int
	first media.Key
	count uint32
	at    time.Time
}

// follow makes t a title's revision, from the beginning if that is another one.
func (t *title) follow(row *media.Title) {
	if t.id != row.ID {
		t.preparable = preparableOf(&row.Plan)
		t.floored, t.lite = needsFloor(&row.Plan), row.Plan.Track(media.RLite)
		t.startsSlowly = row.Plan.StartsSlowly()
	}
	t.followTracks(row, row.Plan.Tracks())
}

// follow is title.follow for a title of the catalogue. Quick prewarm makes a staged revision ready to air, but the
// prepared ladders are for the one that is being watched.
func (p *Planner) follow(t *title, row *media.Title) {
	t.follow(row)
	if t.aired != nil && t.aired.id == row.Live {
		return
	}
	t.aired = nil
	if row.Live == "" || row.Live == row.ID {
		return
	}
	if live, ok, _ := p.ledger.Title(row.Live); ok { // the next refresh tries again
		t.aired, t.surveyed = &title{}, false
		t.aired.follow(live)
	}
}

func (t *title) onAir() *title { return cmp.Or(t.aired, t) }

// followTracks is follow for the progress through some tracks alone.
func (t *title) followTracks(row *media.Title, tracks []media.Track) {
	t.Availability = row.Availability
	t.Protection = "" // warming needs no keys, and those of a million titles take gigabytes
	if t.id == row.ID {
		return
	}
	t.id, t.segments, t.sourced, t.tracks = row.ID, row.Plan.Segments(), row.Plan.Source != nil, nil
	t.name = row.NameOf(&row.Plan.Tracks()[0])
	for i := range tracks {
		if !tracks[i].Standby {
			t.tracks = append(t.tracks, track{Track: &tracks[i]})
		}
	}
	t.rewind()
}

// needsFloor reports whether a title's lowest rung costs over half of what the average rung does, as it does where
// decoding is most of the work. A short ladder then frees too little to let everybody in, unless that rung is saved.
func needsFloor(plan *media.Plan) bool {
	ladder := plan.Ladder()
	var sum time.Duration
	for _, rung := range ladder {
		sum += rung.Price
	}
	return len(ladder) > 0 && 2*ladder[0].Price > sum/time.Duration(len(ladder))
}

// key names a segment of one of the title's tracks.
func (t *title) key(k *track, index uint32) media.Key {
	return media.Key{Title: cmp.Or(k.ID, t.name), Rendition: k.Rendition, Index: index}
}

func (t *title) rewind() {
	t.pass++
	for i := range t.tracks {
		t.tracks[i].next = 0
		if t.needless && t.isReplaced(&t.tracks[i]) {
			t.tracks[i].next = t.segments
		}
	}
}

func (t *title) isReplaced(k *track) bool { return t.replaced && k.Rendition.Kind() == media.Video }

func (t *title) rungs() []*track {
	return slices.DeleteFunc(t.allTracks(), func(k *track) bool { return k.Rendition.Kind() != media.Video })
}

// priceOf adds up the list prices of some of the title's segments.
func (t *title) priceOf(keys []media.Key) (sum time.Duration) {
	for _, key := range keys {
		for _, k := range t.tracks {
			if k.Rendition == key.Rendition {
				sum += k.Price
			}
		}
	}
	return sum
}

func (t *title) allTracks() (all []*track) {
	for i := range t.tracks {
		all = append(all, &t.tracks[i])
	}
	return all
}

// reached is the first segment that some of the tracks have left.
func (t *title) reached(tracks []*track) uint32 {
	first := t.segments
	for _, k := range tracks {
		first = min(first, k.next)
	}
	return first
}

// advance reads which of the next segments of some tracks are saved, and adds to the call their unsaved segments
// before end. Those of one index stay together, so that they can share the decoding of their source.
func (t *title) advance(c *call, l Ledger, tracks []*track, end uint32) {
	first := t.reached(tracks)
	count := min(segmentsPerRead, t.segments-first)
	saved := make([][]bool, len(tracks))
	for i, k := range tracks {
		saved[i], c.err = l.Saved(t.key(k, first), count)
		if c.err != nil {
			return
		}
		c.looks += readCost + int(count)
	}
	for index := first; index < first+count; index++ {
		takes := index < end && len(c.keys) < c.room
		for i, k := range tracks {
			if k.next != index {
				continue
			}
			if !saved[i][index-first] && !takes {
				continue
			}
			k.next++
			if !saved[i][index-first] {
				c.keys = append(c.keys, t.key(k, index))
			}
		}
	}
}

// offer advances a title of the catalogue if it may still be warmed, and reports whether there is more before end.
func (p *Planner) offer(c *call, t *title, tracks []*track, end uint32) (more bool) {
	p.atWork = t.id
	defer p.rank(t)
	pass := t.pass
	if p.refresh(c, t) == nil || t.pass != pass || p.resting(t) {
		return c.err != nil
	}
	before := len(c.keys)
	for from := ^uint32(0); from != t.reached(tracks) && len(c.keys) == before && c.more(); { // past all that is saved
		from = t.reached(tracks)
		t.advance(c, p.ledger, tracks, end)
	}
	for _, k := range tracks {
		for _, key := range c.keys[before:] {
			if key.Rendition == k.Rendition {
				p.offers = append(p.offers, offer{t, t.pass, key, k.next - key.Index, c.now})
				break
			}
		}
	}
	return t.reached(tracks) < min(end, t.segments)
}

// check begins a title again if some of its work was dropped, as prewarm may be at any time.
func (p *Planner) check(c *call) {
	for ; c.more() && len(p.offers) > 0 && c.now.Sub(p.offers[0].at) >= checkAfter; p.offers = p.offers[1:] {
		o, t := p.offers[0], p.offers[0].title
		p.atWork = t.id
		if o.pass != t.pass {
			continue
		}
		var saved []bool
		saved, c.err = p.ledger.Saved(o.first, o.count)
		if c.err != nil {
			return
		}
		c.looks += readCost + len(saved)
		if !slices.Contains(saved, false) {
			t.drops = 0
			continue
		}
		t.rewind()
		p.Rest(t.id, c.now.Add(checkAfter*(1<<t.drops-1)))
		t.drops = min(t.drops+1, mostDoublings)
	}
}
