package ledger

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// View shows a ledger at one moment, in the format that package merge joins. It is not safe for concurrent use.
type View struct {
	Head           merge.Stamp
	Trail          merge.Trail
	CatalogVersion uint64

	terms    terms
	settings map[string][]byte
	db       sweep
	walks    sweep // further cursors, for listing keys
}

// View must be closed.
func (l *Ledger) View() (_ *View, err error) {
	l.writing.Lock() // so that all cursors show the same entry
	defer l.writing.Unlock()
	s := l.state.Load()
	v := &View{CatalogVersion: s.catalogVersion, settings: s.settings}
	if v.terms, err = l.termsOrStandIn(); err != nil {
		return nil, err
	}
	if v.Trail, err = l.trailOf(v.terms); err != nil {
		return nil, err
	}
	v.Head = v.terms.head()
	if v.db, err = newSweep(l.db); err != nil {
		return nil, err
	}
	if v.walks, err = newSweep(l.db); err != nil {
		return nil, errors.Join(err, v.db.close())
	}
	return v, nil
}

// Close reports any error that ended a walk early.
func (v *View) Close() error { return errors.Join(v.db.close(), v.walks.close()) }

// Title is quickest if the ids come in order.
func (v *View) Title(id media.TitleID) (merge.Title, error) {
	t, err := readTitle(v.db, v.terms, id)
	if err != nil {
		return merge.Title{}, err
	}
	return t.Title, t.readMedia(v.db)
}

// Restrictions is Title without the media and the names, which it does not read.
func (v *View) Restrictions(id media.TitleID) (merge.Title, error) {
	t, err := readTitle(v.db, v.terms, id)
	return t.Restrictions(), err
}

// IDs yields every id that the ledger knows anything of. A view has only one such walk.
func (v *View) IDs() iter.Seq2[media.TitleID, error] {
	// A title with no listing is a first revision, living or deleted.
	return func(yield func(media.TitleID, error) bool) {
		for _, space := range []byte{spaceListing, spaceTitle, spaceDeleted} {
			for key := range keysOf(v.walks[space]) {
				id := media.TitleID(key[1:])
				if id != id.Base() {
					continue
				}
				_, listed, err := v.db.get(idKey(spaceListing, id))
				if listed && space != spaceListing {
					continue
				}
				if !yield(id, err) {
					return
				}
			}
		}
	}
}

func keysOf(c cursor) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			key, _, ok := c.next()
			if !ok || !yield(key) {
				return
			}
		}
	}
}

// Credentials gives the tokens and keys, those that were revoked too. A view gives them only once.
func (v *View) Credentials() (merge.Credentials, error) {
	decided := oldCredentialIndexes(v.settings)
	for name := range v.settings {
		decided[name] = max(decided[name], 1)
	}
	for key := range keysOf(v.walks[spaceSwitch]) {
		value, _, err := v.db.get(key)
		if err != nil {
			return nil, err
		}
		decided[string(key[1:])] = member.LogIndex((&fields{rest: value}).number())
	}
	credentials := merge.Credentials{}
	for _, name := range slices.Sorted(maps.Keys(decided)) {
		if !isCredential(name) || name == SigningPrefix {
			continue
		}
		brought, _, err := lookup(v.db, mergedCredentialKey(name), decodeAs[mergedCredential])
		if err != nil {
			return nil, err
		}
		credentials[name] = brought.Value
		if brought.At != decided[name] {
			credentials[name] = merge.Decided(v.terms.stamp(decided[name]), merge.Secret(v.settings[name]))
		}
	}
	return credentials, nil
}

// Credentials is that of a View of the ledger as it is now.
func (l *Ledger) Credentials() (merge.Credentials, error) {
	view, err := l.View()
	if err != nil {
		return nil, err
	}
	credentials, err := view.Credentials()
	return credentials, errors.Join(err, view.Close())
}

func decodeAs[T any](value []byte) (decoded T, err error) {
	err = decode(value, &decoded)
	return decoded, err
}

// titleView is a title in the format of the merge, with what it was read from.
type titleView struct {
	merge.Title
	terms   terms
	listing listing
	merged  mergedTitle
	current *media.Title // set by readMedia, and nil if the title has none
}

// readTitle reads a title's restrictions and tombstones.
func readTitle(db reader, list terms, id media.TitleID) (*titleView, error) {
	t := &titleView{Title: merge.Title{ID: id}, terms: list}
	var listingErr, mergedErr, tombstonesErr error
	t.listing, listingErr = listingOf(db, id)
	t.merged, _, mergedErr = lookup(db, idKey(spaceMerged, id), decodeAs[mergedTitle])
	t.Tombstones, tombstonesErr = tombstonesOf(db, id, t.listing)
	if err := errors.Join(listingErr, mergedErr, tombstonesErr); err != nil {
		return t, err
	}
	a, at := t.listing.Availability, t.listing.Decided
	t.Access = restriction(list, at.Withdrawn, accessOf(a))
	t.From = restriction(list, at.From, a.From)
	t.Until = restriction(list, at.Until, a.Until)
	if len(t.Tombstones) > 0 && !t.merged.holds(t.merged.At.Media, at.Media) {
		if err := t.readDeletion(db); err != nil {
			return t, err
		}
	}
	if t.merged.holds(t.merged.At.Withdrawn, at.Withdrawn) {
		t.Access = t.merged.Title.Access
	}
	if t.merged.holds(t.merged.At.From, at.From) {
		t.From = t.merged.Title.From
	}
	if t.merged.holds(t.merged.At.Until, at.Until) {
		t.Until = t.merged.Title.Until
	}
	return t, nil
}

func accessOf(a media.Availability) merge.Access {
	if a.Withdrawn {
		return merge.Withdrawn
	}
	return merge.Open
}

// readDeletion tells a deletion from a withdrawal. It also gives the values that a deletion or an undeletion
// decides, which releases up to 0.4 left as they were.
func (t *titleView) readDeletion(db reader) error {
	a, at := t.listing.Availability, t.listing.Decided
	deleted, err := isDeleted(db, t.ID.At(t.listing.Revision))
	stamp := t.terms.stamp(max(at.Media, 1))
	switch {
	case at.Withdrawn > at.Media:
	case deleted && at.Media != 0:
		t.Access = merge.Decided(stamp, merge.Deleted)
	case deleted: // by release 0.2, or by a lost ledger
		t.Access = nil
	case at.Media != 0 && !a.Withdrawn:
		t.Access = merge.Decided(stamp, merge.Open)
	}
	t.From = dateAfterDeletion(t.From, at.From, at.Media, deleted, stamp)
	t.Until = dateAfterDeletion(t.Until, at.Until, at.Media, deleted, stamp)
	return err
}

func dateAfterDeletion(date merge.Value[media.Date], decided, mediaDecided member.LogIndex, deleted bool, stamp merge.Stamp) merge.Value[media.Date] {
	lifted := deleted || date.Has(0)
	if len(date) == 0 || decided > mediaDecided || !lifted {
		return date
	}
	return merge.Decided(stamp, media.Date(0))
}

// afterUndeletion is the availability that a title with no current revision gets when one is imported.
func afterUndeletion(db reader, id media.TitleID) (media.Availability, error) {
	t, err := readTitle(db, nil, id.Base())
	a := t.Availability()
	a.Withdrawn = t.Access.Has(merge.Withdrawn)
	return a, err
}

// restriction stamps one of a title's restrictions. One that nobody decided, such as a date that came with a
// start, counts from the beginning of the ledger's log. So a later decision lifts it, and a stranger's does not.
func restriction[T comparable](list terms, at member.LogIndex, value T) merge.Value[T] {
	var none T
	if at == 0 && value == none {
		return nil
	}
	return merge.Decided(list.stamp(max(at, 1)), value)
}

// readMedia adds the revisions, and the values that only a title with media has.
func (t *titleView) readMedia(db reader) error {
	var plans []merge.Plan
	for number := 1; number <= t.listing.Revision; number++ {
		id := t.ID.At(number)
		stored, living, err := storedTitleOf(db, id)
		if err != nil {
			return err
		} else if !living {
			continue
		}
		revision, err := stored.title(id, t.listing)
		if err != nil {
			return err
		}
		t.Revisions = append(t.Revisions, merge.Revision{Content: revision.Content(), ID: id})
		plans = append(plans, EncodePlan(revision.Plan))
		if number == t.listing.Revision {
			t.current = revision
		}
	}
	at := t.listing.Decided
	if t.current != nil {
		t.Current = merge.Decided(t.terms.stamp(at.Media), t.Revisions[len(t.Revisions)-1].Content)
		t.Name = merge.Decided(t.terms.stamp(at.Name), t.current.Name)
		t.Popularity = merge.Decided(t.terms.stamp(at.Popularity), t.current.Popularity)
	}
	if t.merged.holds(t.merged.At.Media, at.Media) {
		t.Current = t.merged.Title.Current
	}
	if t.merged.holds(t.merged.At.Name, at.Name) {
		t.Name = t.merged.Title.Name
	}
	if t.merged.holds(t.merged.At.Popularity, at.Popularity) {
		t.Popularity = t.merged.Title.Popularity
	}
	// Where a source lies is decided together with the title's media.
	for i, plan := range plans {
		t.Revisions[i].Plan = merge.Decided(merge.Stamp{}, plan)
		for _, d := range t.Current {
			t.Revisions[i].Plan = t.Revisions[i].Plan.Join(merge.Decided(d.Stamp, plan), merge.NewOrder(nil))
		}
	}
	return nil
}

// EncodePlan gives a plan as a merge carries it.
func EncodePlan(plan media.Plan) merge.Plan { return merge.Plan(must(encoding.Marshal(plan))) }

// DecodePlan undoes EncodePlan, and checks the plan as an import does.
func DecodePlan(encoded merge.Plan) (media.Plan, error) {
	plan, err := decodeAs[media.Plan]([]byte(encoded))
	if err != nil {
		return plan, err
	}
	return parsePlan([]byte(encoded), plan.Frames)
}

// Same reports whether two titles say exactly the same.
func Same(a, b merge.Title) bool {
	return bytes.Equal(must(encoding.Marshal(a)), must(encoding.Marshal(b)))
}
