package importer

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// Of a title that was deleted before cluster version 7, the ledger has only the id. If a listing made that, it ends
// with the name of the file, which stays the same when a folder is renamed. So a new file of such a name is passed
// over, unless others in the listing have the name too: "main.mp4" tells nothing.

// passOverForgotten drops the listed rows that may have the file of such a title.
func (r *Import) passOverForgotten() error {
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
	owners := map[media.TitleID]media.TitleID{}
	for row, ids := range candidates {
		for _, id := range ids {
			files, err := r.Ledger.FilesOf(id)
			if err != nil {
				return err
			}
			isForgotten := len(files.Revisions)+len(files.Restricted) == 0
			if isForgotten && r.rowOf(id) == nil { // otherwise its file is still where it was
				owners[row] = id
			}
		}
	}
	r.byID = nil
	r.Rows = slices.DeleteFunc(r.Rows, func(row catalog.Row) bool {
		owner, isOwned := owners[row.ID]
		if isOwned {
			r.remark(fmt.Sprintf(`%q is passed over: it may be the file of title %s, which was deleted. If it is not, import a row with an id of your own.`, row.Source, owner))
		}
		return isOwned
	})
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
