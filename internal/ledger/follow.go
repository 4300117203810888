package ledger

import (
	"slices"
	"sort"
	"sync"

	"github.com/wick-cluster/wick/internal/media"
)

// rememberedChanges is how many revisions the latest changes may name. A reader who is further behind
// walks the catalogue, which then costs at most a few times what the changes would.
const rememberedChanges = 1 << 17

// changeLog says which revisions the latest versions of the catalogue changed.
type changeLog struct {
	mu             sync.Mutex
	oldest, newest uint64 // it knows every change between these versions
	changes        []titleChange
}

type titleChange struct {
	version uint64
	id      media.TitleID
}

// restart forgets all changes up to a version.
func (c *changeLog) restart(version uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.oldest, c.newest, c.changes = version, version, nil
}

// add follows a change that can already be read.
func (c *changeLog) add(version uint64, ids []media.TitleID) {
	if len(ids) > rememberedChanges {
		c.restart(version)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if excess := len(c.changes) + len(ids) - rememberedChanges; excess > 0 {
		c.oldest, c.changes = c.changes[excess-1].version, c.changes[excess:]
	}
	for _, id := range ids {
		c.changes = append(c.changes, titleChange{version, id})
	}
	c.newest = version
}

// ChangedSince lists, in order of id, the revisions that were added, changed or deleted after one
// CatalogVersion, up to the one that it returns. If it no longer knows them all, ok is false: the
// caller then walks the catalogue, and goes on from the returned version.
func (l *Ledger) ChangedSince(version uint64) (ids []media.TitleID, now uint64, ok bool) {
	c := &l.changes
	c.mu.Lock()
	now, ok = c.newest, c.oldest <= version && version <= c.newest
	if ok {
		for _, change := range c.changes[sort.Search(len(c.changes), func(i int) bool { return c.changes[i].version > version }):] {
			ids = append(ids, change.id)
		}
	}
	c.mu.Unlock()
	slices.Sort(ids)
	return slices.Compact(ids), now, ok
}

// Catalogue is what a Follower reads.
type Catalogue interface {
	ChangedSince(version uint64) (ids []media.TitleID, now uint64, ok bool)
	TitlesByPopularity(after *media.Title, limit int) ([]*media.Title, error)
	Newest(media.TitleID) (*media.Title, bool, error)
}

// Follower keeps a reader's copy of the current revisions up to date. It walks the catalogue once,
// most popular first, and from then on gives only the titles that changed. The zero value is ready.
type Follower struct {
	version uint64
	walking bool
	after   *media.Title
	changed []media.TitleID
}

// News is one step of a Follower.
type News struct {
	Titles []*media.Title  // current revisions
	Gone   []media.TitleID // the catalogue's ids of titles that were deleted

	// Between these two, a walk gives every title that does not change meanwhile. It does not say which have gone.
	WalkBegan, WalkEnded bool
	// UpToDate says that there is nothing further to give.
	UpToDate bool
}

// Next reads up to limit titles. After an error it can be called again.
func (f *Follower) Next(c Catalogue, limit int) (news News, err error) {
	next := *f
	if !next.walking && len(next.changed) == 0 {
		var known bool
		next.changed, next.version, known = c.ChangedSince(f.version)
		firstLook := f.version == 0 && next.version > 0
		if firstLook || !known {
			next, news.WalkBegan = Follower{version: next.version, walking: true}, true
		}
		news.UpToDate = !next.walking && len(next.changed) == 0
	}
	if next.walking {
		news.Titles, err = c.TitlesByPopularity(next.after, limit)
		if len(news.Titles) == limit {
			next.after = news.Titles[limit-1]
		} else {
			next.walking, news.WalkEnded = false, true
		}
	}
	for ; len(next.changed) > 0 && len(news.Titles)+len(news.Gone) < limit && err == nil; next.changed = next.changed[1:] {
		var title *media.Title
		title, _, err = c.Newest(next.changed[0])
		if title != nil {
			news.Titles = append(news.Titles, title)
		} else {
			news.Gone = append(news.Gone, next.changed[0].Base())
		}
	}
	if err != nil {
		return News{}, err
	}
	*f = next
	return news, nil
}
