package ledger

import "github.com/wick-cluster/wick/internal/media"

// A recovery can lose titles whose evicted segments are still in the archive. While it has any such, or may have
// since a cold start, a setting holds the CatalogVersion for whose tracks the archive has been searched.

const searchedName = "archive-searched"

// ArchiveSearched is that setting.
func ArchiveSearched(through uint64) Setting {
	return Setting{Name: searchedName, Value: appendNumbers(nil, through)}
}

// ArchiveSearch reads it. The setting has no value if no search is needed.
func (l *Ledger) ArchiveSearch() (stored Setting, through uint64) {
	value, _ := l.Setting(searchedName)
	return Setting{Name: searchedName, Value: value}, (&fields{rest: value}).number()
}

// ArchiveIsUnsearched reports whether a track may have evicted segments that lack their records.
func (l *Ledger) ArchiveIsUnsearched() bool {
	stored, through := l.ArchiveSearch()
	return stored.Value != nil && through < l.CatalogVersion()
}

// HasRecords reports whether some segment of a track has a record. A failed read counts as no, and so may a save of
// the last moments.
func (l *Ledger) HasRecords(name media.TitleID) (found bool) {
	first, end := allOf(name)
	_ = each(l.db, appendRecordKey(nil, first), appendRecordKey(nil, end), func(_, _ []byte) (bool, error) {
		found = true
		return false, nil
	})
	return found
}

// HasLost reports whether the ledger knows nothing of the name of some stored segments. A failed read counts as yes.
func (l *Ledger) HasLost(name media.TitleID) bool {
	_, known, _ := l.Title(name)
	return !known && !l.Deleted(name)
}
