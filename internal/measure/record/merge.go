package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// Merge joins shards of one run. In the result, Segments is ordered by key and holds each body once,
// and the other lists are ordered by time.
func Merge(parts ...*Record) (*Record, error) {
	if len(parts) == 0 {
		return nil, errors.New("no record")
	}
	all := &Record{Run: parts[0].Run}
	seen := map[int]bool{}
	for _, p := range parts {
		if p.Run.Began != all.Run.Began || p.Run.Script != all.Run.Script || len(p.Run.Nodes) != len(all.Run.Nodes) {
			return nil, errors.New("the records are not of one run: shards need the same flags, seed, start time, nodes and catalogue")
		}
		for _, s := range p.Shards {
			if seen[s.Number] {
				return nil, fmt.Errorf("shard %d is given twice", s.Number)
			}
			seen[s.Number] = true
		}
		all.add(p)
		all.Parts = append(all.Parts, p.Parts...)
		if p.Parts == nil && len(parts) > 1 {
			all.Parts = append(all.Parts, p)
		}
	}
	all.sort()
	return all, nil
}

func (r *Record) add(p *Record) {
	r.Starts = append(r.Starts, p.Starts...)
	r.Segments = append(r.Segments, p.Segments...)
	r.Unsaved = append(r.Unsaved, p.Unsaved...)
	r.Late = append(r.Late, p.Late...)
	r.Documents = append(r.Documents, p.Documents...)
	r.Faults = append(r.Faults, p.Faults...)
	r.Probes = append(r.Probes, p.Probes...)
	r.Lookups = append(r.Lookups, p.Lookups...)
	r.Statuses = append(r.Statuses, p.Statuses...)
	r.Health = append(r.Health, p.Health...)
	r.Stated = append(r.Stated, p.Stated...)
	for id := range p.Encrypted {
		r.NoteEncrypted(id)
	}
	r.Timeline.add(p.Timeline)
	for habit, part := range p.Groups {
		r.Groups.Change(habit, func(g *Group) { g.add(part) })
	}
	for step, w := range p.Waits {
		stepOf(&r.Waits, step).Add(w)
	}
	for name, values := range p.Figures {
		r.Figures.Add(name, values...)
	}
	r.Shards = append(r.Shards, p.Shards...)
	r.Run.Window.To = max(r.Run.Window.To, p.Run.Window.To)
	r.Cluster = cmp.Or(r.Cluster, p.Cluster)
	for a := range r.Viewing {
		r.Viewing[a].Add(p.Viewing[a])
	}
}

// Add adds w to v.
func (v *Viewing) Add(w Viewing) {
	v.Watched += w.Watched
	v.Stalled += w.Stalled
	v.Stalls += w.Stalls
	v.Later += w.Later
	v.LaterReady += w.LaterReady
	v.Excused += w.Excused
	v.Fetched += w.Fetched
	v.Lite += w.Lite
	v.Source += w.Source
}

func (r *Record) sort() {
	slices.SortFunc(r.Segments, func(a, b Segment) int {
		if a.Key != b.Key {
			return a.Key.Compare(b.Key)
		}
		return cmp.Or(cmp.Compare(a.Body, b.Body), cmp.Compare(a.Size, b.Size), cmp.Compare(a.Served(), b.Served()))
	})
	r.Segments = slices.CompactFunc(r.Segments, func(a, b Segment) bool {
		return a.Key == b.Key && a.Body == b.Body && a.Size == b.Size
	})
	sortBy(r.Starts, func(s Start) Time { return s.Began })
	sortBy(r.Unsaved, func(s Segment) Time { return s.Asked })
	sortBy(r.Documents, func(d Document) Time { return d.Seen })
	sortBy(r.Faults, func(f Fault) Time { return f.At })
	sortBy(r.Probes, func(p Probe) Time { return p.At })
	sortBy(r.Lookups, func(l Lookup) Time { return l.Asked })
	sortBy(r.Statuses, func(s Status) Time { return s.At })
	sortBy(r.Health, func(h Health) Time { return h.At })
}

func sortBy[T any](list []T, at func(T) Time) {
	slices.SortStableFunc(list, func(a, b T) int { return cmp.Compare(at(a), at(b)) })
}

// Find gives a merged record's entry for a segment, or nil.
func (r *Record) Find(k media.Key) *Segment {
	i, ok := slices.BinarySearchFunc(r.Segments, k, func(s Segment, k media.Key) int { return s.Key.Compare(k) })
	if !ok {
		return nil
	}
	return &r.Segments[i]
}

// WasCold reports whether the segment of a start, or its sound, was unsaved when the start began.
//
// A segment that had been served by then, or was saved before the run, is warm whatever the reply says. For any other, a reply that
// says warm speaks of the moment at which the last request arrived, which is later. So the start is still cold if some viewer was
// waiting for that segment's encode when it began, or if its own earlier request to another node may have caused the encode.
//
// This sorts the figures. It may rest on a reply's word alone, so the checker asks for more before it allows a cold start's time.
func (r *Record) WasCold(s *Start) bool {
	return slices.ContainsFunc(s.Keys(), func(key media.Key) bool { return r.wasUnsaved(s, key) })
}

// Keys names the segment of a start, and its sound if it has any.
func (s *Start) Keys() []media.Key {
	if s.Sound.Kind() != media.Audio {
		return []media.Key{s.Key}
	}
	return []media.Key{s.Key, {Title: s.Key.Title, Rendition: s.Sound, Index: s.Key.Index}}
}

func (r *Record) wasUnsaved(s *Start, key media.Key) bool {
	first := r.Find(key)
	servedEarlier := first != nil && first.Served() <= s.Began
	savedBeforeRun := r.Cluster != nil && r.Cluster.SavedBefore.Has(key)
	if servedEarlier || savedBeforeRun {
		return false
	}
	return first == nil || first.Cold || s.Cold || s.Moves > 0 || s.Outcome != Played || r.frontMayHaveMoved(s)
}

// frontMayHaveMoved reports whether a node was struck during a start that went through a front, whose retries a viewer can't see.
// A node that was down throughout can't have caused an encode, but one that was cut off still ran.
func (r *Record) frontMayHaveMoved(s *Start) bool {
	from, to := s.Began, s.Began+s.Took
	return r.Run.Front != "" && slices.ContainsFunc(r.Stated, func(f Stated) bool {
		throughout := f.From < from && to < f.To
		wentDown := f.Kind == Down && !throughout
		disturbs := wentDown || f.Kind == CutOff
		return disturbs && f.Overlap(from, to) > 0
	})
}
