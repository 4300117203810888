package backup

import (
	"cmp"
	"errors"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// All of a title goes into the cluster in one step, with its restrictions, so that no revision ever
// plays when it may not. The step counts as decided when the ledger was read for it, and so leaves
// alone whatever an operator has decided since.

const (
	recipeBytes = 4 << 20 // in one log entry, unless one title has more
	// attempts is how often a step is worked out anew, if other changes of the catalogue get in its way.
	attempts = 5
)

// saved is what a backup has of one title.
type saved struct {
	ledger.Standing
	revisions []*media.Title // oldest first
}

func (s *saved) last() *media.Title { return s.revisions[len(s.revisions)-1] }

// eachSaved visits each title once, when the walk reaches its last revision.
func (b *Backup) eachSaved(visit func(*saved) error) error {
	return b.each(func(title *media.Title) (err error) {
		s := new(saved)
		if s.Standing, err = b.Standing(title.ID); err != nil || s.Current != nil && s.Current.ID != title.ID {
			return err
		}
		for revision := 1; revision <= s.Newest(); revision++ {
			kept, present, err := b.Title(title.ID.At(revision))
			if err != nil {
				return err
			} else if present {
				s.revisions = append(s.revisions, kept)
			}
		}
		if s.last().ID != title.ID {
			return nil
		}
		return visit(s)
	})
}

func (m *Merge) titles() error {
	var pending []*saved
	var revisions, bytes int
	err := m.backup.eachSaved(func(s *saved) error {
		last := *s.last()
		last.Availability = m.extension.of(last.ID, last.Availability, s.Decided)
		s.revisions[len(s.revisions)-1] = &last
		pending, revisions = append(pending, s), revisions+len(s.revisions)
		for _, title := range s.revisions {
			if title.Plan.Source != nil {
				bytes += len(title.Plan.Source.Recipe)
			}
		}
		if revisions < titleBatch && bytes < recipeBytes {
			return nil
		}
		full := pending
		pending, revisions, bytes = nil, 0, 0
		return m.commitTitles(full)
	})
	if err != nil {
		return err
	}
	return m.commitTitles(pending)
}

// step is a command, and what to tell the operator once it is committed.
type step struct {
	ledger.Command
	restricted, sealed []media.TitleID
}

func (m *Merge) commitTitles(titles []*saved) error {
	for attempt := 1; ; attempt++ {
		var st step
		catalog := m.live.CatalogVersion()
		st.Since = m.live.Applied()
		for _, s := range titles {
			if err := m.addTitle(s, &st); err != nil {
				return err
			}
		}
		if !st.Repeatable() { // as one that changes nothing is
			if _, err := m.into.Commit(st.Command); err != nil && attempt < attempts && m.live.CatalogVersion() != catalog {
				continue
			} else if err != nil {
				return err
			}
		}
		m.total.Titles += len(st.Titles)
		note(&m.total.Restricted, st.restricted...)
		note(&m.total.Sealed, st.sealed...)
		return nil
	}
}

// addTitle leaves alone the media that the cluster has, or has deleted.
func (m *Merge) addTitle(s *saved, st *step) error {
	last := s.last()
	own, err := m.live.Standing(last.ID)
	if err != nil {
		return err
	}
	leads := last.ID.Revision() > own.Newest() // it is the current revision once it is added
	deletion := m.deletionOf(&own, s)
	switch {
	case leads && deletion == ledgerLater:
		for _, title := range s.revisions {
			if m.Own && !m.live.Deleted(title.ID) {
				st.Delete = append(st.Delete, ledger.Deletion{ID: title.ID})
			}
		}
		return nil
	case own.Current == nil && !leads && last.Availability != (media.Availability{}):
		return m.addReplaced(s, &own, st)
	case leads && s.Current == nil && !m.Own:
		return nil // it would stay current, since another cluster's marks delete nothing
	case leads && s.Current == nil:
		st.Delete = append(st.Delete, ledger.Deletion{ID: last.ID.At(s.Newest()), Alone: true})
	}
	for _, title := range s.revisions {
		if err := m.addRevision(title, own.Decided, s.Decided, st); err != nil {
			return err
		}
	}

	var was, next *media.Title
	switch {
	case own.Current != nil:
		was = new(*own.Current)
		if leads {
			was.Name, was.Popularity = last.Name, last.Popularity
		}
		if next = m.order.settle(was, last, &own, s.Decided); next.Availability != was.Availability {
			st.restricted = append(st.restricted, last.ID)
		}
	case leads:
		was, next = new(*last), new(*last)
		if was.Availability, err = m.live.Availability(last.ID); err != nil { // a disk may have remembered some
			return err
		}
		decided, _, quoted := m.Unquoted(&own, was.Availability, s.Decided)
		next.Availability = stricter(stricter(decided, last.Availability), quoted)
		if deletion == unproved {
			next.Withdrawn, st.restricted = true, append(st.restricted, last.ID)
		}
	default:
		return nil
	}
	edit, changes := editTo(was, next)
	if own.Current == nil && s.Decided.From != 0 { // a date that was lifted is a decision too
		edit.From, changes = &next.From, true
	}
	if own.Current == nil && s.Decided.Until != 0 {
		edit.Until, changes = &next.Until, true
	}
	if changes {
		st.Edits = append(st.Edits, edit)
	}
	return nil
}

// addReplaced adds the revisions of a restricted title of which the cluster has deleted a later one.
func (m *Merge) addReplaced(s *saved, own *ledger.Standing, st *step) error {
	before, id := len(st.Titles), s.last().ID
	for _, title := range s.revisions {
		if err := m.addRevision(title, own.Decided, s.Decided, st); err != nil {
			return err
		}
	}
	was, err := m.live.Availability(id)
	if edit, changes := tighten(id, was, s.last().Availability); changes && len(st.Titles) > before {
		addEdit(&st.Command, edit, own)
		st.restricted = append(st.restricted, id)
	}
	return err
}

// deletionOf orders the cluster's deletion of a whole title, if there was one, and the backup's last revision.
func (m *Merge) deletionOf(own *ledger.Standing, s *saved) side {
	if own.Current != nil || own.Decided.Media == 0 {
		return backupLater
	}
	newest := s.last().ID.At(own.Newest())
	switch later, mayDescend := m.order.of(own.Decided.Media, s.Decided.Media), m.backup.Deleted(newest); {
	case later != unproved:
		return later
	case m.order.draft && mayDescend: // a draft deletes nothing
		return backupLater
	case m.order.draft:
		return unproved
	case !m.Related && m.recoveredSince() && m.live.MetBefore(own.Decided.Media): // the disks had passed their marks on by then
		return ledgerLater
	case m.Shared > 0, !m.Related && (!m.Own || (!mayDescend || m.recoveredSince()) && (own.BuriedSpent() || m.deletedByOperator(newest))): // it was deleted after the two had parted
		return ledgerLater
	}
	return unproved
}

// recoveredSince reports whether the cluster's history began with a recovery, and is not the backup's.
func (m *Merge) recoveredSince() bool {
	origin, _, err := m.backup.Origin()
	return err == nil && m.into.Origin.History.Recovered() && origin.History != m.into.Origin.History
}

// deletedByOperator reports whether a title's marks are shown to be from version 4. Before that, a disk's
// mark of an old revision could delete the whole title. A failed read counts as no.
func (m *Merge) deletedByOperator(newest media.TitleID) bool {
	for revision := newest.Revision(); revision > 0; revision-- {
		if frames, _ := m.live.DeletedFrames(newest.At(revision)); frames != 0 {
			return true
		}
	}
	return false
}

func (m *Merge) addRevision(kept *media.Title, at, backupAt ledger.Decisions, st *step) error {
	if m.live.Deleted(kept.ID) {
		return nil
	}
	own, present, ownErr := m.live.Title(kept.ID)
	title, whole, err := m.backup.unseal(m.into.Key, kept)
	switch err := errors.Join(ownErr, err); {
	case err != nil:
		return err
	case !present:
		if st.Titles = append(st.Titles, *title); !whole {
			st.sealed = append(st.sealed, title.ID)
		}
	case whole && m.order.moves(own, title, at, backupAt):
		st.Relocate = append(st.Relocate, ledger.Relocation{ID: title.ID, From: own.Plan.Source, To: *title.Plan.Source})
	}
	return nil
}

func (b *Backup) each(visit func(*media.Title) error) (err error) {
	walkErr := b.EachTitle(func(title *media.Title) bool {
		err = visit(title)
		return err == nil
	})
	return cmp.Or(err, walkErr)
}
