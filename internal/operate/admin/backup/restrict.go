package backup

import (
	"errors"
	"maps"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Restrict takes in what a disk remembers of a lost ledger's titles, and names those that it changes.
// A title that the cluster lacks gets its restrictions when it is imported.
func (c Cluster) Restrict(titles map[media.TitleID]media.Availability) (restricted []string, err error) {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(titles)), batch) {
		cmd := ledger.Command{Decided: c.Ledger.Applied()}
		for _, id := range ids {
			own, standingErr := c.Ledger.Standing(id)
			was, err := c.Ledger.Availability(id)
			if err := errors.Join(standingErr, err); err != nil {
				return nil, err
			}
			next := order{}.availability(was, titles[id], ledger.Decisions{}, ledger.Decisions{})
			edit, changes := editTo(&media.Title{Availability: was}, &media.Title{ID: id, Availability: next})
			if edit.Ahead = own.Current == nil && !own.Ended(); changes && (own.Current != nil || edit.Ahead) {
				cmd.Edits = append(cmd.Edits, edit)
				note(&restricted, id)
			}
		}
		if len(cmd.Edits) > 0 {
			if _, err := c.Commit(cmd); err != nil {
				return nil, err
			}
		}
	}
	return restricted, nil
}

// awaited passes on the backup's restrictions of the titles that it or the cluster has no current revision of.
func (m *Merge) awaited() error {
	if m.Seen || !m.Trusted || m.live.Version() < member.Version4 {
		return nil
	}
	r, err := m.backup.Restrictions()
	if r == nil {
		return err
	}
	for id := range r.Titles {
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
