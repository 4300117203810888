package backup

import (
	"errors"
	"maps"
	"slices"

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
			if edit.Ahead = own.Newest() == 0; changes && (own.Current != nil || edit.Ahead) {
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
