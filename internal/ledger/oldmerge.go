package ledger

import (
	"slices"

	"github.com/wick-cluster/wick/internal/ledger/merge"
)

// This file is frozen. It merges a title as cluster versions 5 and 6 did, so that their logs replay to the same ledger.
// They joined a hold apart from the media, and left a title with no current revision if a tombstone named that one.

func (m *titleMerge) runVersion6() error {
	m.joined.Revisions = slices.DeleteFunc(m.joined.Revisions, func(r merge.Revision) bool { return m.joined.HasTombstone(r.Content) })
	if Same(m.joined, m.own.Title) {
		return nil
	}
	addRevisions := func() error { return m.addRevisions(m.newestInVersion6()) }
	if err := inTurn(m.applyTombstones, m.relocate, addRevisions, m.deleteUnlistedTracks, m.describe); err != nil {
		return err
	}
	living := slices.DeleteFunc(slices.Clone(m.joined.Current), func(d merge.Decision[merge.Content]) bool { return m.joined.HasTombstone(d.Value) })
	if m.writeValues(m.joined.Availability()) && m.current != nil {
		m.noteDispute(m.joined, living.Disputed(), m.listing.Decided)
	}
	return nil
}

// newestInVersion6 is the revision that new viewers should get. Where two logs each chose one, the ledger's own stays.
func (m *titleMerge) newestInVersion6() (content merge.Content) {
	if m.current != nil {
		content = m.current.Content()
		if m.joined.Current.Has(content) {
			return content
		}
	}
	for _, revision := range slices.Backward(m.joined.Revisions) {
		_, known := m.own.Living(revision.Content)
		switch {
		case known:
		case m.joined.Current.Has(revision.Content):
			return revision.Content
		case content == "":
			content = revision.Content
		}
	}
	return content
}
