// Package mergetest is an oracle for what a cluster must hold after any series of decisions, losses and merges.
// It knows nothing of stamps or trails. It numbers the decisions, and remembers which ones each had come after.
package mergetest

import (
	"cmp"
	"maps"
	"slices"
)

// Kind is what a decision does.
type Kind int

// The first three decide whether a title or a token is open, the next three about one film, and the next two about a title's keys.
const (
	Open Kind = iota
	Withdraw
	Delete // closes a title until it is undeleted
	Import // makes a film the newest, and puts it on air
	Bury
	stage // makes a film the newest, and keeps another on air
	Protect
	Unprotect
	define // gives a profile a definition, or removes it
	name   // gives a title a name, which an undeletion does too
)

type decision struct {
	kind    Kind
	subject string
	film    int
	live    int // the film that an Import or a staging has on air, or OffAir
	after   map[*decision]bool

	definition string // of a profile, or the name of a title
	lacksTrack bool   // an Import's film has a removed track
}

// OffAir stands for no film.
const OffAir = 0

// Knowledge is what one ledger, backup or disk has heard of. It never changes, and the zero value is an empty one.
type Knowledge struct {
	holds map[*decision]bool // it has a record of these
	after map[*decision]bool // and is known to follow these
	own   map[*decision]bool // and made these in its own log
}

// Decide adds a decision about a title or a token. Film counts only for Import and Bury.
// A deleted title keeps no record of which film it had chosen, so those choices overrule nothing in a later merge.
func (k Knowledge) Decide(kind Kind, subject string, film int) Knowledge {
	next := k.with(&decision{kind: kind, subject: subject, film: film, live: film, after: k.after})
	if kind == Delete {
		maps.DeleteFunc(next.holds, func(d *decision, _ bool) bool { return d.subject == subject && d.describesFilm() })
	}
	return next
}

// RemoveTrack is an Import of a film from which a track was removed.
func (k Knowledge) RemoveTrack(title string, film int) Knowledge {
	return k.with(&decision{kind: Import, subject: title, film: film, live: film, after: k.after, lacksTrack: true})
}

// Stage adds a film that only a preview reaches, while viewers keep the live one.
func (k Knowledge) Stage(title string, film, live int) Knowledge {
	return k.with(&decision{kind: stage, subject: title, film: film, live: live, after: k.after})
}

// Define sets a profile. An empty definition removes it.
func (k Knowledge) Define(profile, definition string) Knowledge {
	return k.with(&decision{kind: define, subject: profile, definition: definition, after: k.after})
}

// Name gives a title a name. An undeletion that gives none has decided on the empty one.
func (k Knowledge) Name(title, text string) Knowledge {
	return k.with(&decision{kind: name, subject: title, definition: text, after: k.after})
}

// Names lists those that a title may have. It is empty if nobody has decided.
func (k Knowledge) Names(title string) (names []string) {
	for _, d := range k.standing(title, name) {
		names = append(names, d.definition)
	}
	return names
}

func (k Knowledge) with(d *decision) Knowledge {
	made := map[*decision]bool{d: true}
	next := k.Join(Knowledge{holds: made, after: made})
	next.own = map[*decision]bool{d: true}
	maps.Copy(next.own, k.own)
	return next
}

// TakeIn is what a ledger knows once it has merged a backup or a disk. It takes no film of a title that it
// deleted itself, unless the two have no past in common.
func (k Knowledge) TakeIn(other Knowledge) Knowledge {
	joined := k.Join(other)
	if len(joined.after) == len(k.after)+len(other.after) {
		return joined
	}
	for deletion := range k.own {
		if deletion.kind != Delete || len(k.Films(deletion.subject)) > 0 {
			continue
		}
		if slices.Contains(joined.standing(deletion.subject, Open, Withdraw, Delete), deletion) {
			maps.DeleteFunc(joined.holds, func(d *decision, _ bool) bool {
				return d.subject == deletion.subject && d.describesFilm() && !k.holds[d]
			})
		}
	}
	return joined
}

// Follows reports whether all that the other has heard of is in this one's past.
func (k Knowledge) Follows(other Knowledge) bool {
	for d := range other.after {
		if !k.after[d] {
			return false
		}
	}
	return true
}

// Join gives what both have heard of.
func (k Knowledge) Join(other Knowledge) Knowledge {
	joined := Knowledge{map[*decision]bool{}, map[*decision]bool{}, k.own}
	for _, side := range []Knowledge{k, other} {
		maps.Copy(joined.holds, side.holds)
		maps.Copy(joined.after, side.after)
	}
	return joined
}

func (d *decision) bringsFilm() bool { return d.kind == Import || d.kind == stage }

// describesFilm reports whether the record of a decision goes with the title's films.
func (d *decision) describesFilm() bool { return d.bringsFilm() || d.kind == name }

// OnDisk is what a disk keeps. It has a title's films only if one of them was deleted or staged, or lacks a track.
func (k Knowledge) OnDisk() Knowledge {
	whole := map[string]bool{}
	for d := range k.holds {
		if d.kind == Bury || d.kind == stage || d.lacksTrack {
			whole[d.subject] = true
		}
	}
	k.holds, k.own = maps.Clone(k.holds), nil
	maps.DeleteFunc(k.holds, func(d *decision, _ bool) bool { return d.describesFilm() && !whole[d.subject] })
	return k
}

// standing gives the decisions of some kinds about a subject that no other of them came after.
func (k Knowledge) standing(subject string, kinds ...Kind) (survivors []*decision) {
	var all []*decision
	for d := range k.holds {
		if d.subject == subject && slices.Contains(kinds, d.kind) {
			all = append(all, d)
		}
	}
	for _, d := range all {
		if !slices.ContainsFunc(all, func(later *decision) bool { return later.after[d] }) {
			survivors = append(survivors, d)
		}
	}
	return survivors
}

// Stands reports whether an Open, a Withdraw or a Delete of a subject has not been overruled.
func (k Knowledge) Stands(kind Kind, subject string) bool {
	return slices.ContainsFunc(k.standing(subject, Open, Withdraw, Delete), func(d *decision) bool { return d.kind == kind })
}

// Closed reports whether a title must not play, or a token must not work.
func (k Knowledge) Closed(subject string) bool {
	return k.Stands(Withdraw, subject) || k.Stands(Delete, subject)
}

// Protected reports whether a title must not play in clear.
func (k Knowledge) Protected(title string) bool {
	return slices.ContainsFunc(k.standing(title, Protect, Unprotect), func(d *decision) bool { return d.kind == Protect })
}

// Definitions lists those that a profile may have. It is only the empty one if the profile must be absent.
func (k Knowledge) Definitions(profile string) (definitions []string) {
	for _, d := range k.standing(profile, define) {
		definitions = append(definitions, d.definition)
	}
	if definitions == nil || slices.Contains(definitions, "") {
		return []string{""}
	}
	return definitions
}

// Films lists, in order, a title's films that were imported and never deleted.
func (k Knowledge) Films(title string) (films []int) {
	buried := map[int]bool{}
	for d := range k.holds {
		if d.kind == Bury {
			buried[d.film] = true
		}
	}
	for d := range k.holds {
		if d.bringsFilm() && d.subject == title && !buried[d.film] {
			films = append(films, d.film)
		}
	}
	slices.Sort(films)
	return slices.Compact(films)
}

// Newest lists the films that may be a title's newest: those that no later import has replaced. If all those
// are deleted, it is any that is left.
func (k Knowledge) Newest(title string) (films []int) {
	living := k.Films(title)
	for _, d := range k.standing(title, Import, stage) {
		if slices.Contains(living, d.film) {
			films = append(films, d.film)
		}
	}
	if films == nil {
		return living
	}
	return films
}

// Aired reports whether some decision has put a film on air. No other may play without a preview.
func (k Knowledge) Aired(film int) bool {
	for d := range k.holds {
		if d.bringsFilm() && d.live == film {
			return true
		}
	}
	return false
}

// OnAir lists the films that the standing decisions have on air, and OffAir if one has none. It leaves out deleted films,
// and the staging of a new title whose film is deleted.
func (k Knowledge) OnAir(title string) (films []int) {
	living := k.Films(title)
	for _, d := range k.standing(title, Import, stage) {
		if slices.Contains(living, cmp.Or(d.live, d.film)) {
			films = append(films, d.live)
		}
	}
	slices.Sort(films)
	return slices.Compact(films)
}

// NeedsDecision reports whether a title that has films lacks a single decision about which one viewers get.
// A deletion forgets the decisions before it, so whoever overrules one has accepted the film that was left.
func (k Knowledge) NeedsDecision(title string) bool {
	onAir := k.OnAir(title)
	if len(onAir) > 0 {
		return len(onAir) > 1
	}
	return k.Stands(Delete, title) || len(k.standing(title, Delete)) == 0
}

// WasDeleted reports whether a deletion of a title is in the past, even one that has been overruled.
func (k Knowledge) WasDeleted(title string) bool {
	for d := range k.after {
		if d.kind == Delete && d.subject == title {
			return true
		}
	}
	return false
}

// Forked reports whether any two decisions about a title were made with neither in the other's past.
func (k Knowledge) Forked(title string) bool {
	for a := range k.after {
		for b := range k.after {
			bothConcernIt := a != b && a.subject == title && b.subject == title
			if bothConcernIt && !a.after[b] && !b.after[a] {
				return true
			}
		}
	}
	return false
}

// Chose reports whether a standing decision has these for a title's newest film and its live one, and neither is deleted.
func (k Knowledge) Chose(title string, newest, live int) bool {
	stands := slices.ContainsFunc(k.standing(title, Import, stage), func(d *decision) bool { return d.film == newest && d.live == live })
	return stands && slices.Contains(k.Films(title), newest) && slices.Contains(k.OnAir(title), live)
}
