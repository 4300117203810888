// Package mergetest is an oracle for what a cluster must hold after any series of decisions, losses and merges.
// It knows nothing of stamps or trails. It numbers the decisions, and remembers which ones each had come after.
package mergetest

import (
	"maps"
	"slices"
)

// Kind is what a decision does.
type Kind int

// The first three decide whether a title or a token is open, and the others about one film.
const (
	Open Kind = iota
	Withdraw
	Delete // closes a title until it is undeleted
	Import
	Bury
)

type decision struct {
	kind    Kind
	subject string
	film    int
	after   map[*decision]bool
}

// Knowledge is what one ledger, backup or disk has heard of. It never changes, and the zero value is an empty one.
type Knowledge struct {
	holds map[*decision]bool // it has a record of these
	after map[*decision]bool // and is known to follow these
}

// Decide adds a decision about a title or a token. Film counts only for Import and Bury.
func (k Knowledge) Decide(kind Kind, subject string, film int) Knowledge {
	made := map[*decision]bool{{kind, subject, film, k.after}: true}
	return k.Join(Knowledge{made, made})
}

// Join gives what both have heard of.
func (k Knowledge) Join(other Knowledge) Knowledge {
	joined := Knowledge{map[*decision]bool{}, map[*decision]bool{}}
	for _, side := range []Knowledge{k, other} {
		maps.Copy(joined.holds, side.holds)
		maps.Copy(joined.after, side.after)
	}
	return joined
}

// OnDisk is what a disk keeps, which is no media.
func (k Knowledge) OnDisk() Knowledge {
	k.holds = maps.Clone(k.holds)
	maps.DeleteFunc(k.holds, func(d *decision, _ bool) bool { return d.kind == Import })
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

// Films lists, in order, a title's films that were imported and never deleted.
func (k Knowledge) Films(title string) (films []int) {
	buried := map[int]bool{}
	for d := range k.holds {
		if d.kind == Bury {
			buried[d.film] = true
		}
	}
	for d := range k.holds {
		if d.kind == Import && d.subject == title && !buried[d.film] {
			films = append(films, d.film)
		}
	}
	slices.Sort(films)
	return films
}

// Newest lists the films that new viewers may get: those that no later import has replaced. If all those
// are deleted, it is any that is left.
func (k Knowledge) Newest(title string) (films []int) {
	living := k.Films(title)
	for _, d := range k.standing(title, Import) {
		if slices.Contains(living, d.film) {
			films = append(films, d.film)
		}
	}
	if films == nil {
		return living
	}
	return films
}

// HasCurrent reports whether a title must have a film for new viewers, because none that may be its latest was deleted.
func (k Knowledge) HasCurrent(title string) bool {
	latest, living := k.standing(title, Import), k.Films(title)
	return len(latest) > 0 && !slices.ContainsFunc(latest, func(d *decision) bool { return !slices.Contains(living, d.film) })
}
