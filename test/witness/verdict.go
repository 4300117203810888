package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Promise names one thing that wick tells its clients. README.md says where each is made.
type Promise string

// The promises that a record can break.
const (
	SameBytes    Promise = "P1 same-bytes"
	StaysSaved   Promise = "P1 stays-saved"
	TwoHolders   Promise = "P1 two-holders"
	TwoCopies    Promise = "P1 two-copies"
	StillServed  Promise = "P1 audit"
	FixedLists   Promise = "P2 fixed-playlists"
	WholeReplies Promise = "P2 whole-replies"
	RightSegment Promise = "P2 right-segment"
	True404      Promise = "P2 true-404"
	ColdInTime   Promise = "P3 cold-3s"
	WarmInTime   Promise = "P3 warm-1s"
	Refusals     Promise = "P3 refusals"
	ServesAlone  Promise = "P3 serves-without-majority"
	Takeover     Promise = "P4 takeover"
	OneLeader    Promise = "P4 epochs"
	Fenced       Promise = "P4 fencing"
	NeverDropped Promise = "P5 never-dropped"
	WholeLadder  Promise = "P5 whole-ladder"
	Stopped      Promise = "catalogue withdrawn"
	StaysDeleted Promise = "catalogue deleted"
	StaysDown    Promise = "catalogue stays-down"
	NoCopyLeft   Promise = "catalogue no-copy-left"
	Revisions    Promise = "catalogue revisions"
	WarmLabel    Promise = "HTTP warm-label"
	Caching      Promise = "HTTP cache-control"
	Parts        Promise = "HTTP range-head-304"
	Readiness    Promise = "HTTP readyz"
	Guarded      Promise = "HTTP token"
)

var promises = []Promise{
	SameBytes, StaysSaved, TwoHolders, TwoCopies, StillServed, FixedLists, WholeReplies, RightSegment, True404,
	ColdInTime, WarmInTime, Refusals, ServesAlone, Takeover, OneLeader, Fenced, NeverDropped, WholeLadder,
	Stopped, StaysDeleted, StaysDown, NoCopyLeft, Revisions, WarmLabel, Caching, Parts, Readiness, Guarded,
}

// verdict counts the cases in which each promise applied, and keeps those in which it broke.
type verdict struct {
	cases    map[Promise]int
	breaches map[Promise][]string
	times    map[string][]time.Duration
	notes    []string
	doubts   []string // starts of which the record can't tell whether they were late
}

func (v *verdict) expect(p Promise, holds bool, format string, args ...any) {
	v.cases[p]++
	if !holds {
		v.breaches[p] = append(v.breaches[p], fmt.Sprintf(format, args...))
	}
}

func (v *verdict) measure(name string, d time.Duration) { v.times[name] = append(v.times[name], d) }

func (v *verdict) broken() []Promise { return slices.Sorted(maps.Keys(v.breaches)) }

func (v *verdict) print(w io.Writer, examples int) {
	for _, note := range v.notes {
		fmt.Fprintln(w, note)
	}
	for _, name := range slices.Sorted(maps.Keys(v.times)) {
		times := slices.Sorted(slices.Values(v.times[name]))
		rank := func(percent int) int64 { return times[(len(times)-1)*percent/100].Milliseconds() }
		fmt.Fprintf(w, "%-32s %7d  median %d ms, p99 %d ms, longest %d ms\n", name, len(times), rank(50), rank(99), rank(100))
	}
	for _, p := range promises {
		breaches, word := v.breaches[p], "kept"
		if len(breaches) > 0 {
			word = fmt.Sprintf("BROKEN in %d", len(breaches))
		} else if v.cases[p] == 0 {
			word = "not tested"
		}
		fmt.Fprintf(w, "%-32s %7d  %s\n", p, v.cases[p], word)
		for _, breach := range breaches[:min(len(breaches), max(examples, 0))] {
			fmt.Fprintln(w, "   ", breach)
		}
	}
	fmt.Fprintf(w, "%-32s %7d\n", "P3 undecided", len(v.doubts))
	for _, doubt := range v.doubts[:min(len(v.doubts), max(examples, 0))] {
		fmt.Fprintln(w, "   ", doubt)
	}
}
