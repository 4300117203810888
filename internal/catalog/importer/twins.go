package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A restriction is set on a title, so a second title with the same film would escape it. Therefore:
//
//   - Listed rows give a film one title, and none if another row names the film.
//   - No row gives a title a film that another restricts more, unless its copy_of says that this is meant.
//   - Nor does a row restrict a film that would go on playing under another title.

// twin is a row of an import, among those with the same film.
type twin struct {
	*finding
	availability media.Availability // that the row would give its film
}

// content is all that is known of the content of the row's file.
func (f *finding) content() media.FileID {
	switch {
	case f.plan != nil && f.plan.Source != nil:
		return f.plan.Source.FileID()
	case f.same != nil:
		return f.same.FileID()
	}
	return f.sample
}

// bringsFilm reports whether the row, so far, gives its title another master.
func (f *finding) bringsFilm() bool {
	return f.plan != nil && f.plan.Source != nil && f.same == nil && f.passed == nil && f.err == nil && f.conflict == nil
}

// settle is the last look at some findings before they are committed. It passes over or refuses those that would give
// a film a title too many, and leaves out those that the operator must be asked about.
func (r *Import) settle(ctx context.Context, findings []finding) ([]finding, error) {
	if !slices.ContainsFunc(findings, func(f finding) bool { return f.bringsFilm() }) {
		return findings, nil
	}
	if err := r.Current(ctx); err != nil {
		return nil, err
	}
	groups, err := r.twinsAmong(ctx, findings)
	if err != nil {
		return nil, err
	}
	garbled := slices.IndexFunc(r.Bad, func(p catalog.Problem) bool { return p.IsGarbled })
	for _, group := range groups {
		r.yieldToNamed(group, garbled)
	}
	if err := r.askAboutMissing(ctx, findings); err != nil {
		return nil, err
	}
	for _, group := range groups {
		chooseListed(group)
		if err := r.checkRestrictions(group); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(findings), func(f finding) bool { return errors.Is(f.conflict, errMayBeMissing) }), nil
}

// twinsAmong groups findings by their samples. It first passes over any whose film a title has got since it was read.
func (r *Import) twinsAmong(ctx context.Context, findings []finding) (map[uint64][]twin, error) {
	groups := map[uint64][]twin{}
	for i := range findings {
		f := &findings[i]
		if f.bringsFilm() && f.Listed {
			f.err = r.passOver(source.Confine(ctx, r.Confined), f, f.plan.Source)
		}
		state, err := r.Ledger.TitleState(f.ID)
		if own, is := errors.AsType[ownError](f.err); is {
			err = own.refuse(f.ID)
		}
		if err != nil {
			return nil, err
		}
		t := twin{f, r.availabilityAfter(f.Row, &state)}
		if r.Stage && f.same == nil {
			t.availability.Held = media.OffAir
		} else if f.same != nil && state.Availability.Held != media.OffAir {
			t.availability.Held = "" // the ledger tells which of its masters are staged
		}
		if samples := f.content().Samples; samples != 0 && f.passed == nil {
			groups[samples] = append(groups[samples], t)
		}
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b twin) int {
			return cmp.Or(cmp.Compare(strings.Count(a.location, "/"), strings.Count(b.location, "/")), cmp.Compare(a.location, b.location), cmp.Compare(a.ID, b.ID))
		})
	}
	return groups, nil
}

// isNamed reports whether an operator chose the row's id, or a title has it already.
func (t twin) isNamed() bool { return !t.Listed || !t.isNew }

// wantsTitle reports whether the row is listed, and so far makes a new title.
func (t twin) wantsTitle() bool { return !t.isNamed() && t.bringsFilm() }

func (t twin) hasFilmOf(other twin) bool { return t.content().SameContent(other.content()) }

// yieldTo makes the row's files locations of the title that another row gives the film.
func (t twin) yieldTo(winner twin) {
	var seen sightings
	for _, file := range t.plan.Sources() {
		if file.Digest != nil {
			seen.found = append(seen.found, sighting{file: knownFile{Source: file}, at: *file, isBare: true})
		}
	}
	owner := owners.Owner{TitleFiles: ledger.TitleFiles{ID: winner.ID}}
	t.passed = &passedOver{owner: owner, isComing: true, seen: map[media.TitleID]sightings{winner.ID: seen}}
}

// yieldToNamed keeps listed rows from a film that an operator's row has, or that of a known title. A bad row counts
// too, since it may be the one with the embargo. It is given the index of one whose source can't be read, or -1.
func (r *Import) yieldToNamed(group []twin, garbled int) {
	for _, t := range group {
		if !t.wantsTitle() {
			continue
		}
		named := slices.IndexFunc(group, func(other twin) bool { return other.isNamed() && t.hasFilmOf(other) })
		line, isInBadRow := r.survey.badRows[t.content().Samples]
		switch {
		case isInBadRow:
			t.conflict = errInBadRow(line)
		case named >= 0:
			t.yieldTo(group[named])
		case garbled >= 0:
			t.conflict = fmt.Errorf("line %d can't be read, and may restrict the same film: mend that row, or remove it", r.Bad[garbled].Line)
		}
	}
}

// chooseListed gives each film's title to the first of its listed rows that has the tracks and restrictions of all.
func chooseListed(group []twin) {
	for _, t := range group {
		if !t.wantsTitle() {
			continue
		}
		copies := slices.DeleteFunc(slices.Clone(group), func(other twin) bool { return !other.wantsTitle() || !t.hasFilmOf(other) })
		winner := slices.IndexFunc(copies, func(a twin) bool {
			return !slices.ContainsFunc(copies, func(b twin) bool { return !a.covers(b) })
		})
		for i, c := range copies {
			switch {
			case winner < 0:
				c.conflict = fmt.Errorf("%q is the same film as %q, with other subtitles, dubs or dates: remove one, or give them ids of your own in a catalogue",
					source.Redact(c.location), source.Redact(copies[(i+1)%len(copies)].location))
			case i != winner:
				c.yieldTo(copies[winner])
			}
		}
	}
}

func (t twin) covers(other twin) bool {
	lacks := func(theirs media.Track) bool {
		return !slices.ContainsFunc(t.plan.Listed, func(own media.Track) bool { return own.Inputs == theirs.Inputs && own.Language == theirs.Language })
	}
	return !slices.ContainsFunc(other.plan.Listed, lacks) && !owners.IsLooser(t.availability, other.availability, time.Now())
}

// checkRestrictions refuses the rows that would air a film which the ledger or another row restricts.
func (r *Import) checkRestrictions(group []twin) error {
	if !slices.ContainsFunc(group, twin.bringsFilm) {
		return nil
	}
	samples := group[0].content().Samples
	playing := sync.OnceValues(func() ([]owners.Owner, error) { return r.Owners.Of(media.FileID{Samples: samples}) })
	guarding, err := r.Owners.Guarding(samples)
	if err != nil {
		return err
	}
	restricted := slices.DeleteFunc(slices.Clone(group), func(t twin) bool { return t.passed != nil || t.availability == media.Availability{} })
	for _, t := range group {
		if !t.bringsFilm() {
			continue
		}
		rival, err := r.rivalOf(t, guarding, restricted, group)
		if err != nil {
			return err
		}
		open, err := r.openTitleOf(t, playing)
		if err != nil {
			return err
		}
		switch line, isInBadRow := r.survey.restrictingRows[samples]; {
		case rival != "":
			t.conflict = fmt.Errorf(`it would air the film of title %s, which is withdrawn, deleted or staged, or has dates, keys or removed tracks that this row lacks: `+
				`if you mean that, add the column "copy_of" with the value %[1]s`, rival)
		case open != "":
			t.conflict = fmt.Errorf(`its film would go on playing as title %s, without this row's restrictions: give the row that id, `+
				`or, if you mean a second title, add the column "copy_of" with the value %[1]s`, open)
		case isInBadRow && t.CopyOf == "":
			t.conflict = errInBadRow(line)
		}
	}
	return nil
}

func errInBadRow(line int) error {
	return fmt.Errorf("line %d has the same film, and is bad: mend that row, or remove it", line)
}

// openTitleOf names a title that plays a row's film without the row's restrictions, or is empty. It passes over one
// that the operator has in view, by a copy_of or by a row of the same catalogue.
func (r *Import) openTitleOf(t twin, titles func() ([]owners.Owner, error)) (media.TitleID, error) {
	wanted, file := t.availability, t.content()
	wanted.Held = "" // to stage a film is no order to stop it elsewhere
	if wanted == (media.Availability{}) {
		return "", nil
	}
	all, err := titles()
	isDeclared := func(o owners.Owner) bool {
		isNamed := o.ID == t.ID || o.ID == t.CopyOf
		return isNamed && o.Had(file.SameContent)
	}
	if err != nil || slices.ContainsFunc(all, isDeclared) {
		return "", err
	}
	for _, o := range all {
		row := r.rowOf(o.ID)
		if isInView := row != nil && !row.Listed; !isInView && o.AirsMoreOf(file, wanted, time.Now()) {
			return o.ID, nil
		}
	}
	return "", nil
}

// rivalOf names a title whose restrictions a row would get round without saying so, or is empty.
func (r *Import) rivalOf(t twin, guarding []owners.Owner, restricted, group []twin) (media.TitleID, error) {
	file, now := t.content(), time.Now()
	hadIt := slices.ContainsFunc(guarding, func(o owners.Owner) bool { return o.ID == t.ID && o.Had(file.SameContent) })
	isDeclared := t.CopyOf != "" && t.CopyOf != t.ID
	if isDeclared {
		original, err := r.Ledger.FilesOf(t.CopyOf)
		if err != nil || (owners.Owner{TitleFiles: original}).Had(file.SameContent) {
			return "", err
		}
	}
	isMeant := func(rival media.TitleID) bool {
		return rival == t.ID || cmp.Or(r.rowOf(rival), &catalog.Row{}).CopyOf == t.ID
	}
	for _, o := range guarding {
		if hadIt || !o.Had(file.SameContent) || isMeant(o.ID) {
			continue
		}
		if owners.IsLooser(t.availability, o.AvailabilityOf(file), now) || o.HasRemovals() {
			return o.ID, nil
		}
	}
	if isDeclared && slices.ContainsFunc(group, func(other twin) bool { return other.ID == t.CopyOf && t.hasFilmOf(other) }) {
		return "", nil
	}
	for _, other := range restricted {
		if owners.IsLooser(t.availability, other.availability, now) && !isMeant(other.ID) && t.hasFilmOf(other) {
			return other.ID, nil
		}
	}
	return "", nil
}
