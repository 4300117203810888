package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// history is what the record says of one segment.
type history struct {
	proof    *Event   // the first reply that showed it to be saved
	hash     string   // by that reply
	size     int      // likewise
	records  []*Event // lookups that said saved, in the order sent
	lastCold Time     // when the last request that had to wait for the save was sent
	unsaved  Time     // when the last lookup that said unsaved was sent
}

type checker struct {
	*verdict
	*timeline
	catalogue catalogue
	events    []*Event
	segments  map[string]*history
}

// check holds events, in the order sent, against every promise.
func check(events []*Event) (*verdict, error) {
	t, err := newTimeline(events)
	if err != nil {
		return nil, err
	}
	c := &checker{
		verdict:  &verdict{cases: map[Promise]int{}, breaches: map[Promise][]string{}, times: map[string][]time.Duration{}},
		timeline: t, catalogue: readCatalogue(events), events: events, segments: map[string]*history{},
	}
	c.absences()
	c.revisions()
	c.readHistories()
	c.savedSegments()
	c.unsavedSegments()
	c.censuses()
	c.playlists()
	c.replies()
	c.service()
	c.starts()
	c.epochs()
	c.takeovers()
	c.readiness()
	c.noteAbsences()
	return c.verdict, nil
}

// claim returns the hash and size that a reply gives a saved segment.
func claim(e *Event) (hash string, size int, saved bool) {
	switch {
	case e.ok() && e.Kind == Segment && !e.unsaved():
		return e.Hash, e.Length, true
	case e.ok() && e.Kind == Lookup && e.Answer != nil && e.Answer.Saved:
		return e.Answer.SHA256, e.Answer.Size, true
	}
	return "", 0, false
}

func (c *checker) readHistories() {
	for _, e := range c.events {
		hash, size, saved := claim(e)
		if !saved {
			continue
		}
		h := c.segments[e.Key]
		if h == nil {
			h = new(history)
			c.segments[e.Key] = h
		}
		if h.proof == nil || e.ended() < h.proof.ended() {
			h.proof, h.hash, h.size = e, hash, size
		}
		if e.Kind == Lookup {
			h.records = append(h.records, e)
		} else if e.Header["X-Wick-Start"] == "cold" {
			h.lastCold = e.Sent
		}
	}
	for _, e := range c.events {
		if h := c.segments[e.Key]; h != nil && e.Kind == Lookup && e.ok() && e.Answer != nil && !e.Answer.Saved {
			h.unsaved = e.Sent
		}
	}
}

// savedBy reports whether some reply had shown the segment to be saved by then.
func (c *checker) savedBy(key string, when Time) bool {
	h := c.segments[key]
	return h != nil && h.proof.ended() <= when
}

// noteAbsences lists all the time that excused a node, to be compared with the faults that were made.
func (c *checker) noteAbsences() {
	type absence struct {
		from, to Time
		who      string
	}
	var all []absence
	for _, n := range c.nodes {
		c.stretches(func(i int) bool { return !c.sound[n][i] }, func(from, to Time) {
			if to > c.begin+grain {
				all = append(all, absence{from, to, n})
			}
		})
	}
	slices.SortStableFunc(all, func(a, b absence) int { return cmp.Compare(a.from, b.from) })
	for len(all) > 0 {
		from, to, who := all[0].from, all[0].to, map[string]bool{}
		for ; len(all) > 0 && all[0].from <= to; all = all[1:] {
			to, who[all[0].who] = max(to, all[0].to), true
		}
		c.notes = append(c.notes, fmt.Sprintf("%s out for %s: %s", stamp(from), to-from, strings.Join(slices.Sorted(maps.Keys(who)), " ")))
	}
}
