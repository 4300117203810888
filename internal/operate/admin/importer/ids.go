package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// A file keeps the id that it has, whatever has been put in its folder or taken out of it since.
// Otherwise a film that was taken down would play again under another.

// KeepIDs gives each listed file the id under which it was imported before. It drops the new names
// of a file whose title is restricted.
func (r *Import) KeepIDs(ctx context.Context) error {
	var inUse map[media.TitleID]bool
	restricted := map[string]media.TitleID{}
	r.fresh, r.chosen = map[media.TitleID]bool{}, map[media.TitleID]*catalog.Row{}
	r.listedAs = map[string][]string{}
	dropped := map[media.TitleID]bool{}
	for i := range r.Rows {
		row := &r.Rows[i]
		if row.Source == "" {
			continue
		}
		location, _ := r.locate(row) // a bad one is named later
		located := *row
		located.Source = location
		namings := located.Namings()
		if namings == nil {
			r.chosen[row.ID] = &located
			continue
		}
		row.Listed = media.IsListable(location)
		if name := path.Base(location); row.Listed {
			r.listedAs[name] = append(r.listedAs[name], location)
		}
		row.Edited = location != row.Source || !row.HasListedName()
		was, err := r.earlierName(ctx, row.ID, namings)
		switch {
		case err != nil:
			return err
		case was == nil:
			state, err := r.Ledger.TitleState(row.ID)
			if err != nil {
				return err
			}
			r.fresh[row.ID] = state.Next == row.ID
			continue
		case row.SameFile != "" && was.restricted:
			restricted[row.SameFile] = was.id
		}
		for _, other := range was.others {
			r.remark(fmt.Sprintf("%q is the file of title %s, but has a title of its own, %s. A withdrawal of one leaves the other.", other.Path, was.id, other.id))
		}
		if was.id == row.ID {
			if row.Name == "" && row.Edited && !was.deleted { // a hashed id looks listed even so
				row.Listed = false
			}
			continue
		}
		if inUse == nil {
			inUse = idsOf(r.Rows)
		}
		switch {
		case !inUse[was.id]:
			r.remark(fmt.Sprintf("%q keeps its id, %s.", was.Path, was.id))
			row.ID, row.Source, row.HasName, inUse[was.id] = was.id, was.Source, row.HasName && strings.HasSuffix(location, "/"+was.Path), true
		case was.deleted && !r.Undelete:
			r.Bad, dropped[row.ID] = append(r.Bad, catalog.Problem{Line: row.Line, ID: was.id, Cause: fmt.Sprintf("%q may be its file, and %v", was.Path, errDeleted)}), true
		}
	}
	r.Rows = slices.DeleteFunc(r.Rows, func(row catalog.Row) bool {
		if id, ok := restricted[row.SameFile]; ok && r.fresh[row.ID] {
			r.remark(fmt.Sprintf("%q is passed over: it is the file of title %s, which is withdrawn or deleted, or has dates.", row.Source, id))
			return true
		}
		return dropped[row.ID]
	})
	r.findSharedPlaces()
	return r.findForgotten()
}

// findSharedPlaces fills rowsAt. Listed rows count too, since an operator's own row may look like one.
func (r *Import) findSharedPlaces() {
	places, counts := make([]media.FileID, len(r.Rows)), map[media.FileID]int{}
	for i := range r.Rows {
		if r.Rows[i].Source != "" {
			location, _ := r.locate(&r.Rows[i]) // a bad one is named later
			places[i] = media.PlaceID(location)
			counts[places[i]]++
		}
	}
	delete(counts, media.FileID{}) // no listing gives such a place
	r.rowsAt = map[media.FileID][]*catalog.Row{}
	for i, place := range places {
		if counts[place] > 1 {
			r.rowsAt[place] = append(r.rowsAt[place], new(r.Rows[i])) // a copy, since the rows are sorted later
		}
	}
}

func idsOf(rows []catalog.Row) map[media.TitleID]bool {
	ids := make(map[media.TitleID]bool, len(rows))
	for i := range rows {
		ids[rows[i].ID] = true
	}
	return ids
}

// earlier is the id that a file has, and the path that gave it.
type earlier struct {
	catalog.Naming
	id                  media.TitleID
	deleted, restricted bool
	others              []*earlier // titles that the file's further paths have
}

// earlierName gives nil for a new file. A hashed id can be only this file's, and a plain one is if its
// title has the file's path. The ledger forgets a deleted title's path, so that is taken to be the file's.
func (r *Import) earlierName(ctx context.Context, listed media.TitleID, namings []catalog.Naming) (*earlier, error) {
	var first, guess *earlier
	for _, n := range namings {
		ids := []media.TitleID{n.Hashed}
		if n.Plain != "" {
			ids = append(ids, n.Plain)
		}
		titleStates, err := r.Ledger.TitleStates(ids)
		if err != nil {
			return nil, err
		}
		for i, id := range ids {
			titleState := &titleStates[i]
			deleted := titleState.Current == nil && titleState.Next != id
			restricted := titleState.Current != nil && titleState.Current.Availability != media.Availability{}
			found := &earlier{n, id, deleted, deleted || restricted, nil}
			known := deleted || titleState.Current != nil
			sure := id == n.Hashed && known
			if !sure {
				atStake := id != listed || len(namings) > 1
				sure = r.liesAt(ctx, titleState, n, atStake)
			}
			switch {
			case sure && first == nil:
				first = found
			case sure && !deleted && id != first.id && !slices.ContainsFunc(first.others, func(e *earlier) bool { return e.id == id }):
				first.others = append(first.others, found)
			case deleted && guess == nil:
				guess = found
			}
		}
	}
	return cmp.Or(first, guess), nil
}

// liesAt reports whether a title's source is where a naming would put it, or in a library that has moved as a whole.
//
// A path that only ends alike may also be another library's. Where the file's id is at stake, it is taken for that
// if the title's own file is still in its place, and the listed one is plainly another.
func (r *Import) liesAt(ctx context.Context, titleState *ledger.TitleState, n catalog.Naming, atStake bool) bool {
	if titleState.Current == nil || titleState.Current.Plan.Source == nil {
		return false
	}
	own := titleState.Current.Plan.Source
	location, err := r.locate(&catalog.Row{Source: n.Source})
	if own.Location == location {
		return true
	}
	if !strings.HasSuffix(own.Location, "/"+n.Path) {
		return false
	}
	if err != nil || !atStake {
		return true
	}
	differs := errors.Is(r.Sources.Glance(source.Confine(ctx, r.Confined), location, own), source.ErrChanged)
	return !differs || r.Sources.Glance(ctx, own.Location, own) != nil
}

// remark adds a note to the result.
func (r *Import) remark(note string) {
	if len(r.Notes) < maxListed {
		r.Notes = append(r.Notes, note)
	}
}
