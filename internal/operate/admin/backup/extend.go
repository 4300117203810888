package backup

import (
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// A disk's note otherwise only restricts. But the last of all the notes also lets a title play sooner or
// longer, where it shows that the date of a ledger or a backup was changed later in the same log.

// extension compares such a note with one ledger. Without a note it changes nothing.
type extension struct {
	note  *ledger.Restrictions
	order order
}

func extensionOf(l *ledger.Ledger, note *ledger.Restrictions) (e extension, err error) {
	if e.note = note; note != nil {
		e.order.Shared, err = l.SharedWith(note)
	}
	return e, err
}

// of takes a title's dates in the ledger, and when they were decided.
func (e extension) of(id media.TitleID, a media.Availability, at ledger.Decisions) media.Availability {
	if e.note == nil {
		return a
	}
	noted, notedAt := e.note.Titles[id.Base()], e.note.Dated[id.Base()]
	if e.order.of(at.From, notedAt.From) == backupLater {
		a.From = min(a.From, noted.From)
	}
	if e.order.of(at.Until, notedAt.Until) == backupLater && a.Until != 0 && (noted.Until == 0 || noted.Until > a.Until) {
		a.Until = noted.Until
	}
	return a
}

// Extend takes from the last of all the notes the dates that were moved outwards since the ledger's.
func (c Cluster) Extend(last *ledger.Restrictions) error {
	e, err := extensionOf(c.Ledger, last)
	if err != nil {
		return err
	}
	return c.editEach(slices.Sorted(maps.Keys(last.Dated)), func(id media.TitleID, was media.Availability, at ledger.Decisions) (ledger.Edit, bool) {
		return editTo(&media.Title{Availability: was}, &media.Title{ID: id, Availability: e.of(id, was, at)})
	})
}

// Extend has the merge do the same for the backup's dates. It must precede Run.
func (m *Merge) Extend(last *ledger.Restrictions) (err error) {
	m.extension, err = extensionOf(m.backup.Ledger, last)
	return err
}
