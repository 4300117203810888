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
	"iter"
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
	Heads       []Stamp     `cbor:"2,keyasint,omitempty"`
	Titles      []Title     `cbor:"3,keyasint,omitempty"`
	Credentials Credentials `cbor:"4,keyasint,omitempty"`
}

// Source is a state whose titles are too many to hold, and are read as they are needed. A title may come more than once.
type Source struct {
	State
	Walk iter.Seq2[Title, error]
	// Foreign says that it may be another cluster's, so its tombstones only withdraw, and its credentials count for nothing.
	Foreign bool
	// Stranger says that it is known to be another cluster's. Of a title that the ledger has, only its deletion counts.
	Stranger bool
	// Vouched says that its tombstones from before release 0.4, which have neither content nor a stamp, are of this ledger's revisions.
	Vouched bool
	// Unstamped says that it is from before release 0.4, so none of its decisions is known to follow the ledger's.
	Unstamped bool
	// Awaited says that a recovery waits for it. Even a Foreign one's tombstones then bar the revisions that the ledger lacks.
	Awaited bool
}

// Title is what is known about one id of the catalogue.
type Title struct {
	ID         media.TitleID `cbor:"1,keyasint"`
	Revisions  []Revision    `cbor:"2,keyasint,omitempty"`
	Tombstones []Tombstone   `cbor:"3,keyasint,omitempty"`
	// RestrictedFiles are those of the revisions that were ever deleted or restricted, from cluster version 7.
	RestrictedFiles []media.FileID `cbor:"100,keyasint,omitempty"`

	Current    Value[Content]    `cbor:"4,keyasint,omitempty"` // the newest revision
	Name       Value[string]     `cbor:"5,keyasint,omitempty"`
	Popularity Value[float64]    `cbor:"6,keyasint,omitempty"`
	Access     Value[Access]     `cbor:"7,keyasint,omitempty"`
	From       Value[media.Date] `cbor:"8,keyasint,omitempty"`
	Until      Value[media.Date] `cbor:"9,keyasint,omitempty"`

	Protection Value[media.Protection] `cbor:"10,keyasint,omitempty"`
	// Held is what version 6 had in the place of Live. See Upgraded.
	Held Value[Content] `cbor:"11,keyasint,omitempty"`

	// Live is the revision that new viewers get, or media.OffAir. It is left out if the title was never staged, and Current then says.
	Live Value[Content] `cbor:"90,keyasint,omitempty"`
	// Unaired lists those of the Revisions that were never live.
	Unaired []Content `cbor:"91,keyasint,omitempty"`
}

// Access says whether a title has been taken down.
type Access uint8

// A title that was deleted whole is closed too, so a revision that no tombstone names comes back withdrawn.
const (
	Open Access = iota
	Withdrawn
	Deleted // until it is undeleted
)

// Secret is a credential's setting.
type Secret = cbor.ByteString

// Plan is an encoded media.Plan.
type Plan = cbor.ByteString

// Content is what media.Title.Content gives. It names a revision by what makes its bytes, so it means
// the same film in every ledger, whatever number the revision has there.
type Content = media.TitleID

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
	// Tracks names those that went with it, which are not the ones that it shared with a living revision.
	Tracks []media.TitleID
}

// Join gives all that either state knows.
func Join(a, b State) State {
	joined := State{Trail: a.Trail.Union(b.Trail)}
	order := NewOrder(joined.Trail)
	joined.Heads = Latest(slices.Concat(a.Heads, b.Heads), order)

	titles := map[media.TitleID]Title{}
	for _, title := range slices.Concat(a.Titles, b.Titles) {
		titles[title.ID] = title.Join(titles[title.ID], order)
	}
	for _, id := range slices.Sorted(maps.Keys(titles)) {
		joined.Titles = append(joined.Titles, titles[id])
	}

	joined.Credentials = JoinCredentials(a.Credentials, b.Credentials, order)
	return joined
}

// Credentials has the settings of tokens, keys, webhooks and profiles, by name. An empty value is a removal.
type Credentials = map[string]Value[Secret]

// JoinCredentials gives all that either side knows of tokens and keys.
func JoinCredentials(a, b Credentials, order *Order) Credentials {
	if len(b) == 0 {
		return a
	}
	joined := Credentials{}
	maps.Copy(joined, a)
	for name, value := range b {
		joined[name] = value.Join(a[name], order)
	}
	return joined
}

// Latest gives the stamps that no other follows.
func Latest(stamps []Stamp, order *Order) (heads []Stamp) {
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
		Tombstones: JoinTombstones(t.Tombstones, other.Tombstones...),
		Current:    t.Current.Join(other.Current, order),
		Name:       t.Name.Join(other.Name, order),
		Popularity: t.Popularity.Join(other.Popularity, order),
		Access:     t.Access.Join(other.Access, order),
		From:       t.From.Join(other.From, order),
		Until:      t.Until.Join(other.Until, order),
		Protection: t.Protection.Join(other.Protection, order),
		Held:       t.Held.Join(other.Held, order),
	}

	joined.RestrictedFiles = JoinFiles(t.RestrictedFiles, other.RestrictedFiles)

	revisions := slices.Concat(t.outliving(joined.Tombstones), other.outliving(joined.Tombstones))
	slices.SortFunc(revisions, func(a, b Revision) int {
		return cmp.Or(cmp.Compare(a.ID.Revision(), b.ID.Revision()), cmp.Compare(a.Content, b.Content))
	})
	for _, r := range revisions {
		i := slices.IndexFunc(joined.Revisions, func(kept Revision) bool { return kept.Content == r.Content })
		if i < 0 {
			joined.Revisions = append(joined.Revisions, r)
		} else {
			joined.Revisions[i].Plan = joined.Revisions[i].Plan.Join(r.Plan, order)
		}
	}
	joined.joinAiring(t, other, order)
	return joined
}

// outliving gives the title's revisions that none of the tombstones deletes. One that the title has itself deletes
// nothing: a revision that lives beside its own tombstone was imported again after that deletion.
func (t Title) outliving(stones []Tombstone) []Revision {
	return slices.DeleteFunc(slices.Clone(t.Revisions), func(r Revision) bool {
		return slices.ContainsFunc(stones, func(stone Tombstone) bool {
			return stone.Content == r.Content && !slices.ContainsFunc(t.Tombstones, stone.Equal)
		})
	})
}

// JoinTombstones gives each deletion once, in order, with all the tracks that went with it in any log.
func JoinTombstones(some []Tombstone, others ...Tombstone) (joined []Tombstone) {
	all := slices.Concat(some, others)
	slices.SortFunc(all, compareTombstones)
	for _, stone := range all {
		tracks := stone.Tracks
		if last := len(joined) - 1; last >= 0 && joined[last].Equal(stone) {
			tracks, joined = slices.Concat(joined[last].Tracks, tracks), joined[:last]
		}
		stone.Tracks = slices.Compact(slices.Sorted(slices.Values(tracks)))
		joined = append(joined, stone)
	}
	return joined
}

func compareTombstones(a, b Tombstone) int {
	return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Content, b.Content))
}

// Equal reports whether two tombstones are of one deletion.
func (t Tombstone) Equal(other Tombstone) bool { return compareTombstones(t, other) == 0 }

// Living finds a revision by its content.
func (t Title) Living(content Content) (Revision, bool) {
	i := slices.IndexFunc(t.Revisions, func(r Revision) bool { return r.Content == content })
	if i < 0 {
		return Revision{}, false
	}
	return t.Revisions[i], true
}

// Restrictions is the part of the title that takes something away, or gives it back.
func (t Title) Restrictions() Title {
	return Title{ID: t.ID, Tombstones: t.Tombstones, RestrictedFiles: t.RestrictedFiles, Access: t.Access, From: t.From, Until: t.Until, Protection: t.Protection, Held: t.holdsOfVersion6()}
}

// HasRestrictionsOf reports whether the title has each of another's decisions about who may play it, or a later one.
func (t Title) HasRestrictionsOf(other Title, order *Order) bool {
	hasDates := t.From.Includes(other.From, order) && t.Until.Includes(other.Until, order)
	return hasDates && t.Access.Includes(other.Access, order) && t.Protection.Includes(other.Protection, order)
}

// IsEmpty reports whether nothing is known about the title.
func (t Title) IsEmpty() bool {
	decisions := len(t.Current) + len(t.Name) + len(t.Popularity) + len(t.Access) + len(t.From) + len(t.Until) + len(t.Protection) + len(t.Held) + len(t.Live)
	return decisions+len(t.Revisions)+len(t.Tombstones) == 0
}

// Unnamed reports whether a revision's id has a tombstone with no content.
func (t Title) Unnamed(id media.TitleID) bool {
	return slices.ContainsFunc(t.Tombstones, Tombstone{ID: id}.Equal)
}

// HasTombstone reports whether a tombstone names a revision.
func (t Title) HasTombstone(content Content) bool {
	return slices.ContainsFunc(t.Tombstones, func(stone Tombstone) bool { return stone.Content == content })
}

// Availability gives the strictest of the surviving decisions.
func (t Title) Availability() media.Availability {
	a := media.Availability{Withdrawn: t.Access.Has(Withdrawn) || t.Access.Has(Deleted)}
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
	for _, d := range t.Protection { // any keys are stricter than none, and every replica must pick the same
		a.Protection = max(a.Protection, d.Value)
	}
	for _, d := range t.Held { // likewise
		a.Held = max(a.Held, d.Value)
	}
	return a
}

// AccessDisputed reports whether one log has opened the title, and another has taken it down.
func (t Title) AccessDisputed() bool { return t.Access.Has(Open) && t.Access.Disputed() }
