package ledger

import (
	"errors"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// A command can carry a piece of a backup, or of a disk's file. Every replica joins it with what the
// ledger has at that entry, so whatever an operator decides meanwhile is weighed like any other decision.
//
// The listing then holds the values that act, and counts them as written at this entry. The decisions
// behind them keep their own stamps in a mergedTitle, until an operator decides the value again.

// mergedTitle holds the decisions that merges have left standing.
type mergedTitle struct {
	At    Decisions   `cbor:"1,keyasint"` // the entry that wrote each value
	Title merge.Title `cbor:"2,keyasint"` // with no revisions or tombstones
}

// stillMerged reports whether a value that was merged at one index is still the one that the listing has.
func stillMerged(merged, listed member.LogIndex) bool { return merged != 0 && merged == listed }

// mergedCredential is the same for a credential.
type mergedCredential struct {
	At    member.LogIndex           `cbor:"1,keyasint"`
	Value merge.Value[merge.Secret] `cbor:"2,keyasint"`
}

// mergedCredentialKey has a zero byte, which no title's id does.
func mergedCredentialKey(name string) []byte { return append([]byte{spaceMerged, 0}, name...) }

// merge takes in a piece. The settings that act for its credentials must be among the command's own.
func (d *catalogTxn) merge(piece *merge.State, result *Result) error {
	if piece == nil {
		return nil
	}
	list, err := termsOf(d.ledger.db)
	if err != nil {
		return err
	}
	trail, err := d.ledger.trailOf(list)
	if err != nil {
		return err
	}
	order := merge.NewOrder(append(trail, piece.Trail...))
	d.erasing = maps.Clone(d.erasing)
	for _, title := range piece.Titles {
		if err := d.forTitle(title.ID, func() error { return d.mergeTitle(title, list, order, result) }); err != nil {
			return err
		}
	}
	for name, value := range piece.Credentials {
		d.batch.set(mergedCredentialKey(name), must(encoding.Marshal(mergedCredential{At: d.applied, Value: value})))
		d.noteSwitched(name)
	}
	for _, link := range piece.Trail {
		d.batch.set(linkKey(link), nil)
	}
	for _, head := range piece.Heads {
		d.batch.set(linkKey(merge.Link{From: merge.Stamp{Index: d.applied}, After: head}), nil)
	}
	return nil
}

func (d *catalogTxn) mergeTitle(incoming merge.Title, list terms, order *merge.Order, result *Result) error {
	id := incoming.ID
	if err := checkID(id); err != nil || id != id.Base() {
		return refuse(id, errNoTitle)
	}
	own, err := readTitle(d, list, id)
	if err == nil {
		err = own.readMedia(d)
	}
	if err != nil {
		return err
	}
	if d.version >= member.Version10 {
		own.dropDeletedDescription()
	}
	m := &titleMerge{catalogTxn: d, own: own, listing: own.listing, current: own.current}
	if d.version >= member.Version7 {
		err = m.run(incoming.Upgraded(), order)
	} else {
		m.joined = own.Join(incoming, order)
		err = m.runVersion6()
	}
	result.Added += m.added
	return err
}

// titleMerge brings the store from what the ledger had of a title to what the join gave.
type titleMerge struct {
	*catalogTxn
	own     *titleView
	joined  merge.Title
	listing listing      // as it will be
	current *media.Title // the same, or nil if there is none
	added   int
	// redecided has the media count as decided by this entry, so that no request that saw them before it
	// reaches another revision than it meant.
	redecided bool
}

func (m *titleMerge) run(incoming merge.Title, order *merge.Order) error {
	if err := m.own.readAiring(m); err != nil {
		return err
	}
	m.joined = m.own.Join(incoming, order)
	if Same(m.joined, m.own.Title) && !m.own.isHeadless() {
		return nil
	}
	replaced := slices.Concat(m.own.replaced(), incoming.Replaced(order))
	choice, sure := m.joined.Choose(m.own.choice(), replaced, order)
	addRevisions := func() error { return m.addRevisions(choice.Newest) }
	raise := func() error { return m.raise(choice.Newest) }
	if err := inTurn(m.applyTombstones, m.relocate, m.reseat, addRevisions, m.reseat, raise, m.deleteUnlistedTracks, m.describe); err != nil {
		return err
	}

	stored, err := m.withoutLeftOut()
	if err != nil {
		return err
	}
	choice, _ = stored.Choose(m.own.choice(), replaced, order)
	availability := m.joined.Availability()
	availability.Held, err = m.writeAiring(choice.Live)
	if availability.Held != "" {
		m.joined.Live = m.joined.LiveDecisions()
	}
	wasStaged := availability.Held != "" || m.joined.KnowsStaging()
	m.listing.Decided.Held = indexIf(wasStaged, m.applied)
	m.redecided = m.redecided || wasStaged
	if !m.writeValues(availability) {
		return err
	}
	if m.current != nil {
		overruled := m.version >= member.Version8 && m.joined.LostItsLive()
		m.noteDispute(m.joined, !sure || overruled, m.listing.Decided)
	} else {
		m.noteDispute(merge.Title{ID: m.own.ID}, !sure, m.listing.Decided) // its other values can't be set yet
	}
	return err
}

// withoutLeftOut is the joined title, less the revisions that got no number.
func (m *titleMerge) withoutLeftOut() (merge.Title, error) {
	numbered := map[merge.Content]bool{}
	err := eachLiving(m, m.own.ID, func(revision *media.Title) bool {
		numbered[revision.Content()] = true
		return true
	})
	title := m.joined
	title.Revisions = slices.DeleteFunc(slices.Clone(title.Revisions), func(r merge.Revision) bool { return !numbered[r.Content] })
	return title, err
}

// inTurn runs steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// applyTombstones deletes the revisions that new tombstones name.
func (m *titleMerge) applyTombstones() error {
	for _, revision := range slices.Backward(m.own.Revisions) { // a revision may lend tracks to later ones
		if _, living := m.joined.Living(revision.Content); living {
			continue
		}
		if m.current != nil && m.current.ID == revision.ID {
			m.unrank(m.current.ID, m.current.Popularity)
			m.listing.HadSource, m.current = m.current.Plan.Source != nil, nil
		}
		if _, err := m.removeRevision(revision.ID); err != nil {
			return err
		}
	}
	for _, stone := range m.joined.Tombstones {
		if slices.ContainsFunc(m.own.Tombstones, func(own merge.Tombstone) bool { return own.Equal(stone) && slices.Equal(own.Tracks, stone.Tracks) }) {
			continue
		}
		if err := m.addTombstones(stone.ID, stone); err != nil {
			return err
		}
		if err := m.markUnknownDeleted(stone.ID); err != nil {
			return err
		}
	}
	return m.addRestrictedFiles(m.own.ID, m.joined.RestrictedFiles)
}

// deleteUnlistedTracks has the disks erase the tracks that tombstones name, and no living revision lists. A deleted revision's
// other tracks stay, though this ledger may not know the revision that kept them: its backup may be yet to come.
func (m *titleMerge) deleteUnlistedTracks() error {
	var names []media.TitleID
	for _, stone := range m.joined.Tombstones {
		for _, name := range stone.Tracks {
			if name.Base() == m.own.ID && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return m.deleteUnknownTracks(names)
}

// relocate takes a later word on where a revision's source lies.
func (m *titleMerge) relocate() error {
	for _, was := range m.own.Revisions {
		now, living := m.joined.Living(was.Content)
		if !living || now.Plan.Has(was.Plan[0].Value) {
			continue
		}
		from, fromErr := DecodePlan(was.Plan[0].Value)
		to, err := DecodePlan(now.Plan[0].Value)
		if err := errors.Join(fromErr, err); err != nil {
			return refuse(was.ID, err)
		}
		old, moved := from.Sources(), to.Sources()
		err = m.moveFiles(was.ID, func(title *lineage) {
			for i := range min(len(old), len(moved)) {
				title.move(*old[i], *moved[i])
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// describe gives the current revision the name and popularity that stand.
func (m *titleMerge) describe() error {
	if m.current == nil {
		return nil
	}
	stored, _, err := storedTitleOf(m, m.current.ID)
	if err != nil {
		return err
	}
	popularity := m.joined.Popularity.Prefer(stored.popularity)
	if err := checkPopularity(popularity); err != nil {
		return refuse(m.own.ID, err)
	}
	m.catalogTxn.describe(m.current.ID, &stored, m.joined.Name.Prefer(stored.name), popularity, true)
	return nil
}

// writeValues stores the listing, and the decisions behind it, unless nothing has changed.
func (m *titleMerge) writeValues(availability media.Availability) (changed bool) {
	own, joined, at := m.own, m.joined, &m.listing.Decided
	was := own.merged.At
	next := mergedTitle{Title: merge.Title{ID: own.ID}}
	next.Title.Current, next.At.Media = carry(own.Current, joined.Current, was.Media, &at.Media, m.applied)
	next.Title.Name, next.At.Name = carry(own.Name, joined.Name, was.Name, &at.Name, m.applied)
	next.Title.Popularity, next.At.Popularity = carry(own.Popularity, joined.Popularity, was.Popularity, &at.Popularity, m.applied)
	next.Title.Access, next.At.Withdrawn = carry(own.Access, joined.Access, was.Withdrawn, &at.Withdrawn, m.applied)
	next.Title.From, next.At.From = carry(own.From, joined.From, was.From, &at.From, m.applied)
	next.Title.Until, next.At.Until = carry(own.Until, joined.Until, was.Until, &at.Until, m.applied)
	next.Title.Protection, next.At.Protection = carry(own.Protection, joined.Protection, was.Protection, &at.Protection, m.applied)
	next.Title.Held, next.At.Held = carry(own.Held, joined.Held, was.Held, &at.Held, m.applied)
	if m.redecided {
		at.Media, next.At.Media, next.Title.Current = m.applied, m.applied, joined.Current
	}
	if len(joined.Tombstones) > 0 { // what readDeletion had made of the listing must outlast the change
		at.Media, at.Withdrawn, at.From, at.Until = m.applied, m.applied, m.applied, m.applied
		next.At.Media, next.At.Withdrawn, next.At.From, next.At.Until = m.applied, m.applied, m.applied, m.applied
		next.Title.Current, next.Title.Access, next.Title.From, next.Title.Until = joined.Current, joined.Access, joined.From, joined.Until
	}
	next.Title.Live = joined.Live
	m.listing.Availability = availability
	if m.listing.Availability.Withdrawn && m.current != nil {
		m.unpinWithdrawn(m.current.ID)
	}
	if m.listing == own.listing {
		return false
	}
	m.writeListing(own.ID, m.listing)
	if next.At != (Decisions{}) {
		m.set(idKey(spaceMerged, own.ID), must(encoding.Marshal(next)))
	}
	return true
}

// carry gives what a mergedTitle keeps of one value, and moves the listing's index if the value has changed.
// It keeps nothing of a value that is still the ledger's own, or that nobody has decided.
func carry[T comparable](own, joined merge.Value[T], merged member.LogIndex, listed *member.LogIndex, now member.LogIndex) (merge.Value[T], member.LogIndex) {
	undecided := len(joined) == 0 || joined[0].Stamp.IsZero()
	if !undecided && !slices.Equal(own, joined) {
		*listed, merged = now, now
	}
	if !stillMerged(merged, *listed) {
		return nil, 0
	}
	return joined, merged
}
