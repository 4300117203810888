package backup

import (
	"errors"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Restrict gives titles the stricter of their values and these, and names those that it changes.
// A title that the cluster lacks gets its restrictions when it is imported.
func (c Cluster) Restrict(titles map[media.TitleID]media.Availability) (restricted []string, err error) {
	err = c.editEach(slices.Sorted(maps.Keys(titles)), func(id media.TitleID, was media.Availability, _ ledger.Decisions) (ledger.Edit, bool) {
		edit, changes := tighten(id, was, titles[id])
		if changes {
			note(&restricted, id)
		}
		return edit, changes
	})
	return restricted, err
}

// TakeIn is Restrict for a disk's note, whose decisions the ledger then quotes. If the note may be late, it
// leaves alone what the ledger has decided later.
func (c Cluster) TakeIn(r *ledger.Restrictions, late bool) (restricted []string, _ error) {
	lateness, err := c.Ledger.LatenessOf(r)
	if err != nil {
		return nil, err
	}
	err = c.editEach(slices.Sorted(maps.Keys(r.Titles)), func(id media.TitleID, was media.Availability, at ledger.Decisions) (ledger.Edit, bool) {
		noted := r.Titles[id]
		if late {
			noted = lateness.Standing(id, at)
		}
		edit, changes := tighten(id, was, noted)
		if changes {
			note(&restricted, id)
		}
		quotes := lateness.Quote(&edit, noted, stricter(was, noted))
		return edit, changes || quotes
	})
	return restricted, err
}

// editEach changes the availability of some titles.
func (c Cluster) editEach(ids []media.TitleID, change func(media.TitleID, media.Availability, ledger.Decisions) (_ ledger.Edit, changes bool)) error {
	for some := range slices.Chunk(ids, batch) {
		cmd := ledger.Command{Since: c.Ledger.Applied()}
		for _, id := range some {
			own, standingErr := c.Ledger.Standing(id)
			was, err := c.Ledger.Availability(id)
			if err := errors.Join(standingErr, err); err != nil {
				return err
			}
			if edit, changes := change(id, was, own.Decided); changes {
				addEdit(&cmd, edit, &own)
			}
		}
		if len(cmd.Edits) > 0 {
			if _, err := c.Commit(cmd); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaited passes on the backup's restrictions of the titles that it or the cluster has no current revision of.
func (m *Merge) awaited() error {
	if m.Seen || !m.Trusted {
		return nil
	}
	r, err := m.backup.Restrictions()
	if r == nil {
		return err
	}
	for id, a := range r.Titles {
		r.Titles[id] = m.extension.of(id, a, r.Dated[id])
		_, saved, savedErr := m.backup.Current(id)
		_, listed, err := m.live.Current(id)
		if err := errors.Join(savedErr, err); err != nil {
			return err
		} else if saved && listed {
			delete(r.Titles, id)
		}
	}
	restricted, err := m.into.Restrict(r.Titles)
	for _, id := range restricted {
		note(&m.total.Restricted, media.TitleID(id))
	}
	return err
}

// addEdit lets an edit wait for the next revision of a title that has no current one. It then counts
// as later than the title's deletion, which would otherwise have ended it.
func addEdit(cmd *ledger.Command, edit ledger.Edit, own *ledger.Standing) {
	edit.Ahead = own.Current == nil
	cmd.Edits = append(cmd.Edits, edit)
}

// tighten gives the edit by which a title takes the stricter of each of two values.
func tighten(id media.TitleID, was, other media.Availability) (_ ledger.Edit, changes bool) {
	return editTo(&media.Title{Availability: was}, &media.Title{ID: id, Availability: stricter(was, other)})
}
