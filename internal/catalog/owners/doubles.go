package owners

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// Double is a title that plays the film of a restricted one, without its restrictions. Earlier releases made those
// of renamed files, and of two copies of a film in one folder.
type Double struct{ ID, Of media.TitleID }

// doubles lets callers share one search, and keeps its result.
type doubles struct {
	search singleflight.Group
	last   atomic.Pointer[[]Double]
}

// Doubles lists, in order, those whose id a listing made up. An id that an operator chose was meant.
//
// The first search reads the whole catalogue. If the context ends first, the search goes on, and the caller gets the
// result of the one before, if any.
func (x *Index) Doubles(ctx context.Context) (found []Double, err error) {
	select {
	case <-ctx.Done():
	case result := <-x.doubles.search.DoChan("", func() (any, error) { return nil, x.searchDoubles() }):
		err = result.Err
	}
	if last := x.doubles.last.Load(); last != nil {
		found = *last
	}
	return found, err
}

func (x *Index) searchDoubles() error {
	groups, err := x.sharers()
	if err != nil {
		return err
	}
	originals := map[media.TitleID]media.TitleID{}
	for _, ids := range groups {
		group := make([]Owner, len(ids))
		for i, id := range ids {
			group[i].TitleFiles, err = x.ledger.FilesOf(id)
			if err != nil {
				return err
			}
		}
		for _, title := range group {
			if original := originalOf(title, group); original != "" {
				originals[title.ID] = max(original, originals[title.ID])
			}
		}
	}
	var found []Double
	for _, id := range slices.Sorted(maps.Keys(originals)) {
		found = append(found, Double{id, originals[id]})
	}
	x.doubles.last.Store(&found)
	return nil
}

// sharers gives the groups of titles that may have a file in common.
func (x *Index) sharers() (groups [][]media.TitleID, _ error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	err := x.catchUp()
	for hash := range x.shared {
		groups = append(groups, slices.Clone(x.titles[hash]))
	}
	return groups, err
}

// originalOf is empty unless the title is a double of one of a group.
//
// An operator must be able to end the warning. So a title with any restriction of its own is no double, and
// neither is one whose twin was deleted: nothing tells that from the removal of a spare copy.
func originalOf(title Owner, group []Owner) media.TitleID {
	live, now := title.Live, time.Now()
	if live == nil || live.Plan.Source == nil || isRestricted(live.Availability, now) || !catalog.IsListedID(title.ID, live.Plan.Source.Location) {
		return ""
	}
	hasTheFilm := func(revision *media.Title) bool {
		return revision.Plan.Source != nil && revision.Plan.Source.SameContent(live.Plan.Source)
	}
	for _, other := range group {
		if !slices.ContainsFunc(other.Revisions, hasTheFilm) || other.ID == title.ID {
			continue
		}
		if IsLooser(live.Availability, other.AvailabilityOf(live.Plan.Source.FileID()), now) {
			return other.ID
		}
	}
	return ""
}

func isRestricted(a media.Availability, now time.Time) bool {
	return !a.Plays(now) || a.Until != 0 || a.Protection != ""
}

// firstRecipeWithoutDoubles came with cluster version 10. Since then only an operator's row gives a film a second title.
const firstRecipeWithoutDoubles = 10

// Film is a master of a title.
type Film struct {
	Of   media.TitleID
	File media.FileID
}

// OldFilms gives the masters that earlier releases imported for some titles, which are those that may have doubles.
// It does not need the index, so a takedown never waits for that to be read.
func (x *Index) OldFilms(ids []media.TitleID) (films []Film, _ error) {
	for some := range slices.Chunk(ids, 2000) {
		states, err := x.ledger.TitleStates(some)
		for i := 0; i < len(states) && err == nil; i++ {
			if current := states[i].Current; current != nil && current.Plan.Source != nil {
				var title Owner
				title.TitleFiles, err = x.ledger.FilesOf(some[i])
				films = append(films, title.oldFilms()...)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return films, nil
}

func (o Owner) oldFilms() (films []Film) {
	for _, revision := range o.Revisions {
		made, err := recipe.Of(&revision.Plan) // release 0.1 had another kind of recipe
		if isOld := err != nil || made.Version < firstRecipeWithoutDoubles; isOld && revision.Plan.Source != nil {
			file := revision.Plan.Source.FileID()
			file.Place = 0
			films = append(films, Film{o.ID, file})
		}
	}
	return slices.Compact(films)
}

// DoublesOf lists the titles that an earlier release made of some films, and that escape their present restrictions.
func (x *Index) DoublesOf(films []Film) (found []Double, _ error) {
	asked := map[media.FileID][]media.TitleID{}
	for _, film := range films {
		asked[film.File] = append(asked[film.File], film.Of)
	}
	originals, now := map[media.TitleID]media.TitleID{}, time.Now()
	for file, ids := range asked {
		group, err := x.Of(file)
		if err != nil {
			return nil, err
		}
		for _, title := range group {
			if !title.isOldListingOf(file) {
				continue
			}
			for _, original := range group {
				if original.ID != title.ID && slices.Contains(ids, original.ID) && title.AirsMoreOf(file, original.AvailabilityOf(file), now) {
					originals[title.ID] = max(original.ID, originals[title.ID])
				}
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(originals)) {
		found = append(found, Double{id, originals[id]})
	}
	return found, nil
}

// isOldListingOf reports whether an earlier release may have made the title of a listed file. It recorded no more.
func (o Owner) isOldListingOf(file media.FileID) bool {
	isNamedAfter := func(master *media.Source) bool {
		return slices.ContainsFunc(master.Locations(), func(at media.Source) bool { return catalog.IsListedID(o.ID, at.Location) })
	}
	return slices.ContainsFunc(o.Masters(), isNamedAfter) && slices.ContainsFunc(o.oldFilms(), func(film Film) bool { return film.File.SameContent(file) })
}
