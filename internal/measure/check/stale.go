package check

import (
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// counts reports whether a lookup spoke of the segment that viewers meant.
func (j *judge) counts(l record.Lookup) bool {
	return j.namesItsRevision(l.Key, l.Answered) && !j.withdrawn(l.Key.Title, l.Asked, l.Answered)
}

// A sighting is when one shard first knew, by its own clock, that a segment is saved.
type sighting struct {
	by *record.Record
	at record.Time
}

// staleLookups checks that no node called a segment unsaved when it was asked after somebody had seen it saved.
// Within a shard, one clock decides that. Between shards their measured offset does, and where that leaves
// the order open, so does the verdict.
func (j *judge) staleLookups() {
	shards := j.rec.Parts
	if shards == nil {
		shards = []*record.Record{j.rec}
	}
	sightings := j.sightings(shards)
	for _, shard := range shards {
		for _, l := range shard.Lookups {
			if l.Saved || !j.counts(l) {
				continue
			}
			stale, open := false, false
			for _, seen := range sightings[l.Key] {
				since, measured := record.Elapsed(seen.by, seen.at, shard, l.Asked)
				if measured {
					stale = stale || since.From >= 0
					open = open || since.To >= 0
				} else {
					open = open || seen.at <= l.Asked
				}
			}
			if j.expect(SavedForever, !stale) {
				j.violate(SavedForever, "%s had been seen saved, and %s said at %s that it is not", l.Key, j.node(l.Node), l.Asked)
			} else if open {
				j.doubt(SavedForever, "%s said at %s that %s is not saved, and the shards' clocks do not tell whether another had seen it saved by then",
					j.node(l.Node), l.Asked, l.Key)
			}
		}
	}
}

// sightings covers the segments that some lookup called unsaved.
func (j *judge) sightings(shards []*record.Record) map[media.Key][]sighting {
	all := map[media.Key][]sighting{}
	for _, l := range j.rec.Lookups {
		if !l.Saved {
			all[l.Key] = nil
		}
	}
	for _, shard := range shards {
		see := func(key media.Key, at record.Time) {
			seen, wanted := all[key]
			if last := len(seen) - 1; last >= 0 && seen[last].by == shard {
				seen[last].at = min(seen[last].at, at)
			} else if wanted {
				all[key] = append(seen, sighting{shard, at})
			}
		}
		for key := range all {
			if shard.Cluster != nil && shard.Cluster.SavedBefore.Has(key) {
				see(key, 0)
			}
		}
		for _, s := range shard.Segments {
			see(s.Key, s.Served())
		}
		for _, l := range shard.Lookups {
			if l.Saved && j.counts(l) {
				see(l.Key, l.Answered)
			}
		}
	}
	return all
}

// clocks tells how far the shards' clocks were apart, and how well that is known, in the middle of the run.
func (j *judge) clocks() {
	if j.rec.Parts == nil {
		return
	}
	middle := j.rec.Run.Window.To / 2
	var moved, apart, unsure record.Time
	for _, shard := range j.rec.Parts {
		bounds, measured := record.Elapsed(j.rec.Parts[0], middle, shard, middle)
		if !measured {
			j.note("the offsets between the shards' clocks were not measured throughout")
			return
		}
		apart, unsure = max(apart, bounds.From, -bounds.To), max(unsure, bounds.Length())
	}
	for _, s := range j.rec.Shards {
		moved = max(moved, s.Ahead, -s.Ahead)
	}
	j.note("the shards corrected their clocks by up to %s; in mid-run those were %s apart, give or take %s", moved, apart, unsure)
}
