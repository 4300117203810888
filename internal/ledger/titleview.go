package ledger

import (
	"bytes"
	"errors"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// The store keeps a title as a listing, its revisions and its tombstones. Each value there has the index at which
// it was written. That is the stamp of an operator's decision, unless a merge wrote the value and has kept the
// stamps that it came with.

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
	var listingErr, mergedErr, tombstonesErr, filesErr error
	t.listing, listingErr = listingOf(db, id)
	t.merged, _, mergedErr = lookup(db, idKey(spaceMerged, id), decodeAs[mergedTitle])
	t.Tombstones, tombstonesErr = tombstonesOf(db, id, t.listing)
	t.RestrictedFiles, filesErr = restrictedFilesOf(db, id)
	if err := errors.Join(listingErr, mergedErr, tombstonesErr, filesErr); err != nil {
		return t, err
	}
	a, at := t.listing.Availability, t.listing.Decided
	t.Access = restriction(list, at.Withdrawn, accessOf(a))
	t.From = restriction(list, at.From, a.From)
	t.Until = restriction(list, at.Until, a.Until)
	t.Protection = restriction(list, at.Protection, a.Protection)
	t.Held = restriction(list, at.Held, a.Held)
	if len(t.Tombstones) > 0 && !stillMerged(t.merged.At.Media, at.Media) {
		if err := t.readDeletion(db); err != nil {
			return t, err
		}
	}
	if stillMerged(t.merged.At.Withdrawn, at.Withdrawn) {
		t.Access = t.merged.Title.Access
	}
	if stillMerged(t.merged.At.From, at.From) {
		t.From = t.merged.Title.From
	}
	if stillMerged(t.merged.At.Until, at.Until) {
		t.Until = t.merged.Title.Until
	}
	if stillMerged(t.merged.At.Protection, at.Protection) {
		t.Protection = t.merged.Title.Protection
	}
	if stillMerged(t.merged.At.Held, at.Held) {
		t.Held = t.merged.Title.Held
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
	if stillMerged(t.merged.At.Media, at.Media) {
		t.Current = t.merged.Title.Current
	}
	if stillMerged(t.merged.At.Name, at.Name) {
		t.Name = t.merged.Title.Name
	}
	if stillMerged(t.merged.At.Popularity, at.Popularity) {
		t.Popularity = t.merged.Title.Popularity
	}
	// Where a source lies is decided together with the title's media.
	for i, plan := range plans {
		t.Revisions[i].Plan = decidedWith(t.Current, plan)
	}
	return nil
}

// dropDeletedDescription mends a title that was undeleted before cluster version 9. What a merge had kept of the
// deleted title then stayed as the standing name and popularity, though the new one has others.
func (t *titleView) dropDeletedDescription() {
	if t.current == nil || len(t.Tombstones) == 0 {
		return
	}
	if !t.Name.Has(t.current.Name) {
		t.Name = decidedWith(t.Current, t.current.Name)
	}
	if !t.Popularity.Has(t.current.Popularity) {
		t.Popularity = decidedWith(t.Current, t.current.Popularity)
	}
}

// decidedWith gives a value the stamps of other decisions, or the zero stamp if there are none.
func decidedWith[T comparable](others merge.Value[merge.Content], value T) merge.Value[T] {
	decisions := merge.Decided(merge.Stamp{}, value)
	for _, d := range others {
		decisions = decisions.Join(merge.Decided(d.Stamp, value), merge.NewOrder(nil))
	}
	return decisions
}

// isHeadless reports whether a title has revisions, and yet counts as deleted. Merges of versions 5 and 6 could leave it so.
func (t *titleView) isHeadless() bool { return t.current == nil && len(t.Revisions) > 0 }

// replaced lists the revisions that have aired, and that new viewers no longer get.
func (t *titleView) replaced() (replaced []merge.Content) {
	live := t.choice().Live
	for _, r := range t.Revisions {
		if t.current != nil && t.HasAired(r.Content) && r.Content != live {
			replaced = append(replaced, r.Content)
		}
	}
	return replaced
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
