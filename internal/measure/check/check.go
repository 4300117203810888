// Package check holds what viewers saw, and the cluster afterwards, against wick's five promises.
// Like package bench, it sees the cluster only from outside.
package check

import (
	"fmt"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
)

// Promise is one of the five, counted from 1.
type Promise int

// The promises.
const (
	SavedForever Promise = iota + 1
	ManifestsHold
	StartsInTime
	EpochsFence
	PlaybackKept
)

var promiseNames = [...]string{
	SavedForever:  "a saved segment has two copies and one hash, forever",
	ManifestsHold: "playlists hold, and no segment is partial or mismatched",
	StartsInTime:  "a start is in time, or refused with a retry hint",
	EpochsFence:   "a new coordinator takes over, and old epochs are rejected",
	PlaybackKept:  "playback is never dropped",
}

// Options states the limits, and what whoever made the run knows of its faults. Nothing that the cluster
// says of itself excuses anything. Times count from the run's beginning.
type Options struct {
	// Cold, Warm and Failover are the promised limits. Zero means 3 s, 1 s and 60 s.
	Cold, Warm, Failover time.Duration
	// Lease is the length of the cluster's read lease. Zero means 30 s.
	Lease time.Duration
	// Stated adds to the faults that the record states.
	Stated []record.Stated
	// NoRefusals says that the cluster had room for every viewer, so that it had no right to turn one away
	// or to shorten a ladder, except at the times stated as record.NoRoom.
	NoRefusals bool
	// Archive says that the cluster has an archive, so that a segment that it calls archived may have no holders.
	Archive bool
	// Pruned says that an operator had titles pruned, so that a segment may have only its hash.
	Pruned bool
	// Sample is the most segments that an audit looks up. Zero means DefaultSample.
	Sample int
}

// Result is the verdict on each promise.
type Result struct {
	Version  int        `json:"version"`
	Findings [5]Finding `json:"promises"`
	Notes    []string   `json:"notes"`
}

// Finding is the verdict on one promise.
type Finding struct {
	Promise    Promise  `json:"promise"`
	Checked    int      `json:"checked"` // observations held against it
	Violations int      `json:"violations"`
	Undecided  int      `json:"undecided"` // observations on which the record has too little evidence
	Examples   []string `json:"examples"`
}

const maxExamples = 8

// Of gives the verdict on one promise.
func (r *Result) Of(p Promise) *Finding { return &r.Findings[p-1] }

// Broken lists the promises that were broken.
func (r *Result) Broken() (broken []Promise) {
	for _, f := range r.Findings {
		if f.Violations > 0 {
			broken = append(broken, f.Promise)
		}
	}
	return broken
}

// OK reports whether no promise was shown to be broken.
func (r *Result) OK() bool { return len(r.Broken()) == 0 }

// expect counts one observation, and reports whether it broke the promise.
func (r *Result) expect(p Promise, held bool) (broken bool) {
	r.Of(p).Checked++
	return !held
}

func (r *Result) violate(p Promise, format string, args ...any) {
	f := r.Of(p)
	f.Violations++
	if len(f.Examples) < maxExamples {
		f.Examples = append(f.Examples, printable(fmt.Sprintf(format, args...)))
	}
}

func (r *Result) doubt(p Promise, format string, args ...any) {
	f := r.Of(p)
	f.Undecided++
	if f.Undecided <= maxExamples {
		r.note(format, args...)
	}
}

func (r *Result) note(format string, args ...any) {
	r.Notes = append(r.Notes, printable(fmt.Sprintf(format, args...)))
}

// printable keeps a server's or a record's text from steering the terminal.
func printable(s string) string {
	quoted := fmt.Sprintf("%q", s)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// String lays the result out for a terminal.
func (r *Result) String() string {
	var b strings.Builder
	for _, f := range r.Findings {
		verdict := "held"
		switch {
		case f.Violations > 0:
			verdict = fmt.Sprintf("BROKEN %d times", f.Violations)
		case f.Undecided > 0:
			verdict = fmt.Sprintf("UNDECIDED %d times, and otherwise held", f.Undecided)
		case f.Checked == 0:
			verdict = "UNTESTED"
		}
		fmt.Fprintf(&b, "P%d %s: %s (%d checked)\n", f.Promise, verdict, promiseNames[f.Promise], f.Checked)
		for _, example := range f.Examples {
			fmt.Fprintf(&b, "   %s\n", example)
		}
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&b, "note: %s\n", note)
	}
	return b.String()
}
