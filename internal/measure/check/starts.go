package check

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// starts holds each start to its limit. The only time that is not charged is what the stated faults cover:
// time without a majority, and time on a node while it was down or cut off.
func (j *judge) starts() {
	var turnedAway, excused int
	var slowest record.Time
	for i := range j.rec.Starts {
		s := &j.rec.Starts[i]
		j.Of(StartsInTime).Checked++
		kind, limit := j.limit(s)
		end := s.Began + s.Took
		majority, held := !touches(j.outages(), s.Began, end), slices.IndexFunc(s.Tries, func(try record.Try) bool {
			return j.heldTooLong(try) && !j.mayHavePlayedOn(s, try)
		})
		unproven := s.Outcome == record.Played && kind == "cold" && !j.provenCold(s)
		switch charged := j.charged(s, s.Began); {
		case s.Outcome == record.Refused && majority:
			j.violate(PlaybackKept, "a viewer who was let in at %s was refused %s with a majority up", s.Began, s.Key)
		case s.Outcome == record.Failed && majority && !j.withdrawn(s.Key.Title, s.Began, end):
			j.violate(StartsInTime, "the start of %s at %s got neither its segment nor a retry hint in %s", s.Key, s.Began, s.Took)
		case charged.Duration() > limit:
			j.violate(StartsInTime, "a %s start of %s at %s took %s, %s of it outside stated faults (on %s, after %d moves)",
				kind, s.Key, s.Began, s.Took, charged, j.node(s.Node), s.Moves)
		case unproven && j.charged(s, j.allKnownSaved(s)).Duration() > j.opts.Warm:
			j.violate(StartsInTime, "a start of %s at %s was never seen unsaved, was seen saved at %s, and lasted until %s (on %s)",
				s.Key, s.Began, j.allKnownSaved(s), end, j.node(s.Node))
		case held >= 0:
			try := s.Tries[held]
			j.violate(StartsInTime, "%s held a request for %s from %s to %s, and neither served nor refused it in time", j.node(try.Node), s.Key, try.From, try.To)
		case s.Outcome == record.TurnedAway && j.hadRoom(s):
			j.violate(StartsInTime, "%s turned a viewer of %s away at %s, with a majority up and room to spare", j.node(s.Node), s.Key, s.Began)
		case !s.Seek && s.Rungs > 0 && int(s.Rungs) < len(media.Ladder) && j.hadRoom(s):
			j.violate(StartsInTime, "%s gave a viewer of %s only %d renditions at %s, with a majority up and room to spare", j.node(s.Node), s.Key, s.Rungs, s.Began)
		case s.Outcome == record.TurnedAway:
			turnedAway++
		case unproven && charged.Duration() > j.opts.Warm:
			j.doubt(StartsInTime, "a start of %s at %s took %s, which is late unless it was cold, and no lookup shows that it was", s.Key, s.Began, s.Took)
		case s.Took.Duration() > limit:
			excused, slowest = excused+1, max(slowest, s.Took)
		}
	}
	if excused > 0 {
		j.note("%d starts were late only through the stated faults, the slowest %s", excused, slowest)
	}
	if turnedAway > 0 {
		j.note("%d viewers were turned away, with a retry hint", turnedAway)
	}
}

func (j *judge) limit(s *record.Start) (kind string, limit time.Duration) {
	if j.rec.WasCold(s) {
		return "cold", j.opts.Cold
	}
	return "warm", j.opts.Warm
}

// Late lists the starts of a record's window that took longer than promised, outside its stated faults, to play or to be refused.
func Late(rec *record.Record) (late []record.Start) {
	j := newJudge(rec, Options{})
	for _, s := range rec.Starts {
		if !rec.Run.Window.Has(s.Began) {
			continue
		}
		if _, limit := j.limit(&s); j.charged(&s, s.Began).Duration() > limit {
			late = append(late, s)
		}
	}
	return late
}

// provenCold reports whether a lookup that was sent after a start began found its segment or its sound unsaved.
// That is the ledger's word, but unlike a reply's label it is given before the start is late, and is held against P1.
func (j *judge) provenCold(s *record.Start) bool {
	return slices.ContainsFunc(s.Keys(), func(key media.Key) bool {
		return slices.ContainsFunc(j.lookups[key], func(l record.Lookup) bool { return !l.Saved && l.Asked >= s.Began })
	})
}

// knownSaved is when the viewers first had evidence that a segment is saved.
func (j *judge) knownSaved(key media.Key) record.Time {
	if j.rec.Cluster != nil && j.rec.Cluster.SavedBefore.Has(key) {
		return 0
	}
	known := record.Forever
	if s := j.rec.Find(key); s != nil {
		known = s.Served()
	}
	for _, l := range j.lookups[key] {
		if l.Saved {
			known = min(known, l.Answered)
		}
	}
	return known
}

func (j *judge) allKnownSaved(s *record.Start) (known record.Time) {
	for _, key := range s.Keys() {
		known = max(known, j.knownSaved(key))
	}
	return known
}

// charged is a start's time from some moment on, less what the stated faults cover.
func (j *judge) charged(s *record.Start, from record.Time) record.Time {
	excuses := j.outages()
	for _, try := range s.Tries {
		for _, t := range j.faultTimes(j.node(try.Node)) {
			excuses = append(excuses, record.Interval{From: max(t.From, try.From), To: min(t.To, try.To)})
		}
	}
	excuses = slices.DeleteFunc(excuses, func(i record.Interval) bool { return i.Length() <= 0 })
	end := s.Began + s.Took
	rest := record.Interval{From: min(max(from, s.Began), end), To: end}
	return rest.Length() - covered(excuses, rest)
}

// heldTooLong reports whether a node that was running kept a request for longer than even a refusal may take.
func (j *judge) heldTooLong(try record.Try) bool {
	held := record.Interval{From: try.From, To: try.To}
	return (held.Length() - covered(j.stated(j.node(try.Node), record.Down), held)).Duration() > j.opts.Cold
}

// hadRoom reports whether the cluster is stated to have had room for a start, on nodes that were part of a majority.
func (j *judge) hadRoom(s *record.Start) bool {
	excuses := slices.Concat(j.stated("", record.NoRoom, record.NoMajority), j.stated(j.node(s.Node), record.CutOff))
	for _, try := range s.Tries {
		excuses = append(excuses, j.stated(j.node(try.Node), record.CutOff)...)
	}
	return j.opts.NoRefusals && !touches(excuses, s.Began, s.Began+s.Took)
}
