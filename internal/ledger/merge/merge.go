// Package merge joins what ledgers, backups and disks know about titles and credentials.
//
// After a recovery, or a return to snapshots, each of them may know something that the others lack,
// and they meet in any order. All hold a State, and Join has these properties:
//
//   - Its result does not depend on the order of the states, or on repeats.
//   - A decision gives way only to one that is known to follow it. Where two survive, the stricter acts.
//   - It creates no deletion. A revision goes only for a tombstone that names its content.
//   - Absence says nothing, so any part of a state is a state. Large ones travel in pieces.
package merge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/media"
)

// State is what one ledger, backup or disk knows, or a part of that.
type State struct {
	// Trail orders the stamps. The pieces of a large state share the first one's.
	Trail Trail `cbor:"1,keyasint,omitempty"`
	// Heads are the points up to which the state has every restriction. Only the last piece has them.
	Heads  []Stamp `cbor:"2,keyasint,omitempty"`
	Titles []Title `cbor:"3,keyasint,omitempty"`
	// Credentials has the settings of tokens and keys, by name. An empty value is a revocation.
	Credentials map[string]Value[Secret] `cbor:"4,keyasint,omitempty"`
}

// Title is what is known about one id of the catalogue.
type Title struct {
	ID         media.TitleID `cbor:"1,keyasint"`
	Revisions  []Revision    `cbor:"2,keyasint,omitempty"`
	Tombstones []Tombstone   `cbor:"3,keyasint,omitempty"`

	Current    Value[Content]    `cbor:"4,keyasint,omitempty"` // which revision new viewers get
	Name       Value[string]     `cbor:"5,keyasint,omitempty"`
	Popularity Value[float64]    `cbor:"6,keyasint,omitempty"`
	Withdrawn  Value[bool]       `cbor:"7,keyasint,omitempty"` // a whole deletion sets it too
	From       Value[media.Date] `cbor:"8,keyasint,omitempty"`
	Until      Value[media.Date] `cbor:"9,keyasint,omitempty"`
}

// Secret is a credential's setting.
type Secret = cbor.ByteString

// Plan is an encoded media.Plan.
type Plan = cbor.ByteString

// Content names a revision by what makes its bytes, so it means the same film in every ledger.
type Content string

// Revision is one set of a title's media.
type Revision struct {
	_       struct{} `cbor:",toarray"`
	Content Content
	ID      media.TitleID
	// Plan is encoded. Its decisions differ only in where the source lies.
	Plan Value[Plan]
}

// Tombstone says that an operator deleted a revision.
type Tombstone struct {
	_ struct{} `cbor:",toarray"`
	// Content is empty if an earlier release wrote the tombstone. Such a one deletes nothing in a Join.
	Content Content
	ID      media.TitleID
}

// Join gives all that either state knows.
func Join(a, b State) State {
	joined := State{Trail: a.Trail.Union(b.Trail)}
	order := NewOrder(joined.Trail)
	joined.Heads = latest(slices.Concat(a.Heads, b.Heads), order)

	titles := map[media.TitleID]Title{}
	for _, title := range slices.Concat(a.Titles, b.Titles) {
		titles[title.ID] = title.Join(titles[title.ID], order)
	}
	for _, id := range slices.Sorted(maps.Keys(titles)) {
		joined.Titles = append(joined.Titles, titles[id])
	}

	for _, credentials := range []map[string]Value[Secret]{a.Credentials, b.Credentials} {
		for name, value := range credentials {
			if joined.Credentials == nil {
				joined.Credentials = map[string]Value[Secret]{}
			}
			joined.Credentials[name] = value.Join(joined.Credentials[name], order)
		}
	}
	return joined
}

// latest gives the stamps that no other follows.
func latest(stamps []Stamp, order *Order) (heads []Stamp) {
	var all Value[struct{}]
	for _, s := range stamps {
		all = append(all, Decision[struct{}]{Stamp: s})
	}
	for _, d := range all.Join(nil, order) {
		heads = append(heads, d.Stamp)
	}
	return heads
}

// Join gives all that either side knows about the title.
func (t Title) Join(other Title, order *Order) Title {
	joined := Title{
		ID:         t.ID,
		Tombstones: slices.Concat(t.Tombstones, other.Tombstones),
		Current:    t.Current.Join(other.Current, order),
		Name:       t.Name.Join(other.Name, order),
		Popularity: t.Popularity.Join(other.Popularity, order),
		Withdrawn:  t.Withdrawn.Join(other.Withdrawn, order),
		From:       t.From.Join(other.From, order),
		Until:      t.Until.Join(other.Until, order),
	}
	slices.SortFunc(joined.Tombstones, func(a, b Tombstone) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Content, b.Content))
	})
	joined.Tombstones = slices.Compact(joined.Tombstones)

	revisions := slices.Concat(t.Revisions, other.Revisions)
	slices.SortFunc(revisions, func(a, b Revision) int {
		return cmp.Or(cmp.Compare(a.ID.Revision(), b.ID.Revision()), cmp.Compare(a.Content, b.Content))
	})
	for _, r := range revisions {
		if joined.Buried(r.Content) {
			continue
		}
		i := slices.IndexFunc(joined.Revisions, func(kept Revision) bool { return kept.Content == r.Content })
		if i < 0 {
			joined.Revisions = append(joined.Revisions, r)
		} else {
			joined.Revisions[i].Plan = joined.Revisions[i].Plan.Join(r.Plan, order)
		}
	}
	return joined
}

// Buried reports whether a tombstone names a revision.
func (t Title) Buried(content Content) bool {
	return slices.ContainsFunc(t.Tombstones, func(stone Tombstone) bool { return stone.Content == content })
}

// Availability gives the strictest of the surviving decisions. If the dates of two logs leave no
// time to play, the title does not play.
func (t Title) Availability() media.Availability {
	a := media.Availability{Withdrawn: t.Withdrawn.Has(true)}
	for _, d := range t.From {
		a.From = max(a.From, d.Value)
	}
	for _, d := range t.Until {
		if d.Value == 0 { // no end
			continue
		}
		if a.Until == 0 || d.Value < a.Until {
			a.Until = d.Value
		}
	}
	return a
}

// Disputed reports whether an operator should look at the title, because two logs disagree on what plays or when.
func (t Title) Disputed() bool {
	return t.Current.Disputed() || t.Withdrawn.Disputed() || t.From.Disputed() || t.Until.Disputed()
}
