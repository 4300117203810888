package backup

import (
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// ListArchive visits the segments in a folder of the archive, until visit returns false.
type ListArchive func(folder ledger.Archive, visit func(ledger.Adoption) bool) error

// Evicted records the segments that the backup's ledger saved and evicted after the backup was made.
// Only saved segments go to the archive, and an object's name has its hash. It does not say which media
// the title had, so this looks only in the folder of the backup's own history, and at the backup's titles.
func (m *Merge) Evicted(list ListArchive) (found int, err error) {
	origin, named, err := m.backup.Origin()
	if err != nil || !named || !m.Own || m.Seen && origin.History == m.into.Origin.History {
		return 0, err
	}
	before := m.total.Segments
	for _, folder := range m.backup.Archives() {
		if !strings.HasSuffix(folder.Folder, "-"+origin.History.String()+"/") {
			continue
		}
		err := m.adopt(func(visit func(ledger.Adoption) bool) error {
			return list(folder, func(a ledger.Adoption) bool { return !m.lacks(a.Key) || visit(a) })
		})
		if err != nil {
			return m.total.Segments - before, err
		}
	}
	return m.total.Segments - before, nil
}

// lacks counts a failed read as no.
func (m *Merge) lacks(key media.Key) bool {
	if _, saved, err := m.live.Record(key); saved || err != nil {
		return false
	}
	_, known, _ := m.backup.Title(key.Title)
	return known && !slices.ContainsFunc(m.clashes, func(t *media.Title) bool { return t.ID == key.Title })
}
