package importer

import (
	"errors"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// Of a title that was deleted before cluster version 7, the ledger has only the id. If a listing made that, it ends
// with the name of the file, which stays the same when a folder is renamed. So a new file of such a name is passed
// over, unless others in the listing have the name too: "main.mp4" tells nothing. A name is only a guess, so any
// title that has the file's place or content comes first.

// findForgotten notes the listed rows that may have the file of such a title.
func (r *Import) findForgotten() error {
	ends := r.endsOfFreshIDs()
	if len(ends) == 0 {
		return nil
	}
	candidates := map[media.TitleID][]media.TitleID{} // by the row's id
	err := r.Ledger.EachDeleted(func(deleted media.TitleID, _ uint64) {
		for end := string(deleted.Base()); end != ""; _, end, _ = strings.Cut(end, "-") {
			if row, matches := ends[end]; matches {
				candidates[row] = append(candidates[row], deleted.Base())
			}
		}
	})
	if err != nil {
		return err
	}
	r.forgotten = map[media.TitleID]media.TitleID{}
	for row, ids := range candidates {
		for _, id := range ids {
			files, filesErr := r.Ledger.FilesOf(id)
			state, stateErr := r.Ledger.TitleState(id)
			if err := errors.Join(filesErr, stateErr); err != nil {
				return err
			}
			wasStandIn := state.Ended && !state.HadSource // a merged deletion does not say
			isForgotten := len(files.Revisions)+len(files.Restricted) == 0 && !wasStandIn
			if isForgotten && r.rowOf(id) == nil { // otherwise its file is still where it was
				r.forgotten[row] = id
			}
		}
	}
	return nil
}

// endsOfFreshIDs gives the new listed rows by the part of the id that comes from the file's name, if no other has that.
func (r *Import) endsOfFreshIDs() map[string]media.TitleID {
	if len(r.fresh) == 0 {
		return nil
	}
	ends, seen := map[string]media.TitleID{}, map[string]bool{}
	for i := range r.Rows {
		row := &r.Rows[i]
		end := catalog.EndOfID(row.Source)
		if seen[end] {
			delete(ends, end)
		} else if row.Listed && r.fresh[row.ID] {
			ends[end] = row.ID
		}
		seen[end] = true
	}
	return ends
}
