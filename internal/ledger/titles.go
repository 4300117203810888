package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wick-cluster/wick/internal/media"
)

// cachedTitles is more than 250,000 viewers watch at once. Behind a front that hashes segments, every node meets all of those.
const cachedTitles = 1 << 16

// titleCache holds decoded revisions and tracks, by the catalogue's id, since a change of one revision may bear on
// any track of its title. A read that raced with a change is not added to it.
type titleCache struct {
	mu      sync.Mutex
	titles  *simplelru.LRU[media.TitleID, map[media.TitleID]*media.Title]
	changes uint64
}

func newTitleCache() *titleCache {
	return &titleCache{titles: must(simplelru.NewLRU[media.TitleID, map[media.TitleID]*media.Title](cachedTitles, nil))}
}

func (c *titleCache) get(id media.TitleID) (_ *media.Title, changes uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	found, _ := c.titles.Get(id.Base())
	return found[id], c.changes
}

func (c *titleCache) add(id media.TitleID, t *media.Title, changes uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if changes != c.changes {
		return
	}
	id = media.TitleID(strings.Clone(string(id))) // the caller's may be a slice of a whole request
	found, ok := c.titles.Get(id.Base())
	if !ok {
		found = map[media.TitleID]*media.Title{}
		c.titles.Add(id.Base(), found)
	}
	found[id] = t
}

// forget follows a change in the store.
func (c *titleCache) forget(ids []media.TitleID, all bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changes++
	if all || len(ids) > cachedTitles {
		c.titles.Purge()
		return
	}
	for _, id := range ids {
		c.titles.Remove(id.Base())
	}
}

// TitleCount counts the titles of the catalogue, each once however many revisions it has.
func (l *Ledger) TitleCount() int { return int(l.state.Load().titles) }

// CatalogVersion changes with each change of the catalogue.
func (l *Ledger) CatalogVersion() uint64 { return l.state.Load().catalogVersion }

// TotalPopularity is the sum of all titles' popularity.
func (l *Ledger) TotalPopularity() float64 { return l.state.Load().popularity }

// Title looks up a revision by its id or its Content, or a track by its name, as media.Title.OfTrack gives it.
// The result is shared and must not be changed.
func (l *Ledger) Title(id media.TitleID) (*media.Title, bool, error) {
	t, changes := l.titles.get(id)
	if t != nil {
		return t, true, nil
	}
	t, ok, err := l.untorn(id, l.readTitle)
	if ok {
		l.titles.add(id, t, changes)
	}
	return t, ok, err
}

// Newest looks up the last revision of a title, which may be staged. Viewers get Live.
func (l *Ledger) Newest(id media.TitleID) (*media.Title, bool, error) {
	if t, ok, err := l.Title(id.Base()); err != nil {
		return t, ok, err
	} else if ok && !t.Replaced {
		return t, true, nil
	}
	return l.untorn(id, l.readNewest)
}

func (l *Ledger) readNewest(id media.TitleID) (*media.Title, bool, error) {
	listed, err := listingOf(l.db, id)
	if err != nil {
		return nil, false, err
	}
	return l.Title(id.At(listed.Revision))
}

// Live looks up the revision of a title that new viewers get. A title that has never aired has only its staged
// revision to give, so that callers can say why it does not play.
func (l *Ledger) Live(id media.TitleID) (*media.Title, bool, error) {
	newest, found, err := l.Newest(id)
	if !found || newest.Live == "" {
		return newest, found, err
	}
	return l.untorn(id, l.readLive)
}

func (l *Ledger) readLive(id media.TitleID) (*media.Title, bool, error) {
	newest, found, err := l.readNewest(id)
	if !found {
		return nil, false, err
	}
	return l.Title(cmp.Or(newest.Live, newest.ID))
}

// untorn repeats a read of a title until no decision about it came in between. The read takes several keys, and
// half of a promotion would show no live revision. A lock would have viewers wait for other titles' changes.
func (l *Ledger) untorn(id media.TitleID, read func(media.TitleID) (*media.Title, bool, error)) (*media.Title, bool, error) {
	key := idKey(spaceListing, id.Base())
	for {
		before, _, beforeErr := l.db.get(key)
		title, found, readErr := read(id)
		after, _, afterErr := l.db.get(key)
		if err := cmp.Or(beforeErr, readErr, afterErr); err != nil {
			return nil, false, err
		}
		if bytes.Equal(before, after) {
			return title, found, nil
		}
	}
}

func (l *Ledger) readTitle(id media.TitleID) (*media.Title, bool, error) {
	if id.Hashed() {
		return l.readNamed(id)
	}
	return readWithStaging(l.db, id)
}

func readWithStaging(db reader, id media.TitleID) (*media.Title, bool, error) {
	title, known, err := readRevision(db, id)
	if !known {
		return title, known, err
	}
	err = markStaged(db, title)
	return title, err == nil, err
}

func readRevision(db reader, id media.TitleID) (*media.Title, bool, error) {
	stored, ok, err := storedTitleOf(db, id)
	if !ok {
		return nil, false, err
	}
	listed, err := listingOf(db, id)
	if err != nil {
		return nil, false, err
	}
	title, err := stored.title(id, listed)
	return title, err == nil, err
}

func (t *storedTitle) title(id media.TitleID, listed listing) (*media.Title, error) {
	plan, err := parsePlan(t.shape, t.frames)
	if err != nil {
		return nil, fmt.Errorf("read title %s: %w", id, err)
	}
	return &media.Title{
		ID:   media.TitleID(strings.Clone(string(id))), // the caller's may be a slice of a whole request
		Name: t.name, Popularity: t.popularity, Plan: plan,
		Availability: listed.Availability, Replaced: id.Revision() < listed.Revision,
	}, nil
}

// TitlesByPopularity gives the current revisions of up to limit titles, most popular first and
// then by id, starting after the given one or at the top. A walk that a change of the catalogue
// interrupts may miss or repeat the titles that changed; CatalogVersion tells.
func (l *Ledger) TitlesByPopularity(after *media.Title, limit int) ([]*media.Title, error) {
	return l.TitlesAmong(anyTitle, after, limit)
}

// TitlesAmong is TitlesByPopularity for a part of the catalogue. It decodes no other title.
func (l *Ledger) TitlesAmong(wanted func(media.TitleID) bool, after *media.Title, limit int) ([]*media.Title, error) {
	return l.titlePage(rankAfter(after), rankPrefixLen, limit, wanted)
}

func anyTitle(media.TitleID) bool { return true }

// EachTitle visits every revision of every title in order of id, until visit returns false. It
// holds nothing while visit runs.
func (l *Ledger) EachTitle(visit func(*media.Title) bool) error {
	for lo := []byte{spaceTitle}; ; {
		page, err := l.titlePage(lo, 1, scanPage, anyTitle)
		for _, t := range page {
			if !visit(t) {
				return nil
			}
		}
		if len(page) < scanPage {
			return err
		}
		lo = justAfter(idKey(spaceTitle, page[scanPage-1].ID))
	}
}

// titlePage reads the titles whose ids end the keys of a space, from lo onward. It goes past the
// cache, which a walk would empty.
func (l *Ledger) titlePage(lo []byte, prefixLen, limit int, wanted func(media.TitleID) bool) (page []*media.Title, err error) {
	if limit <= 0 {
		return nil, nil
	}
	err = each(l.db, lo, []byte{lo[0] + 1}, func(key, _ []byte) (bool, error) {
		if len(key) <= prefixLen {
			return false, errCorrupt
		}
		id := media.TitleID(key[prefixLen:])
		if !wanted(id) {
			return true, nil
		}
		t, ok, err := l.readTitle(id)
		// A title that has left this place meanwhile would send the walk on from its new one.
		moved := ok && lo[0] == spaceRank && !bytes.Equal(key, appendRankKey(nil, t.Popularity, t.ID))
		if ok && !moved {
			page = append(page, t)
		}
		return len(page) < limit, err
	})
	if err != nil {
		return nil, fmt.Errorf("list titles: %w", err)
	}
	return page, nil
}
