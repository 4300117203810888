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
func originalOf(title Owner, group []Owner) media.TitleID {
	if title.Live == nil || title.Live.Plan.Source == nil || !catalog.IsListedID(title.ID, title.Live.Plan.Source.Location) {
		return ""
	}
	master, now := title.Live.Plan.Source.FileID(), time.Now()
	for _, other := range group {
		if other.ID != title.ID && other.Bars(master, title.Live.Availability, now) && other.Had(master.SameContent) {
			return other.ID
		}
	}
	return ""
}
