package owners

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// Double is a title that plays the film of a restricted one, without its restrictions. Earlier releases made those
// of renamed files, and two copies of a film that are first imported together become one when either is restricted.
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
		newest := other.Revisions[0]
		isStaged := hasTheFilm(newest) && newest != other.Live
		if isRestricted(newest.Availability, now) {
			return other.ID
		}
		if isStaged && other.Bars(live.Plan.Source.FileID(), live.Availability, now) { // and not only a track of it
			return other.ID
		}
	}
	return ""
}

func isRestricted(a media.Availability, now time.Time) bool {
	return !a.Plays(now) || a.Until != 0 || a.Protection != ""
}
