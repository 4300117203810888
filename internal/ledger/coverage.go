package ledger

import (
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/wick-cluster/wick/internal/media"
)

// coverage says which segments under one name are saved.
//
// Nearly every claim, and every cold request, is for a segment with none, and proving a key absent costs
// the store a read at each of its levels. So each name's coverage is kept in memory, from its
// import or from its first use after a start. Segments are saved in runs, which makes that
// small. It is never dropped: read again, it would lack the records that the store is yet to get.
type coverage struct {
	renditions string // a byte for each track. Nearly every name has one, and such a string takes no memory.
	segments   uint32 // in one rendition
	hasPruned  bool   // some other segment was pruned, and may still be
	runs       []run  // in order, and not touching
}

// run is the places from first up to end. The renditions' segments are numbered one after another.
type run struct{ first, end uint32 }

// newCoverage is the empty coverage of those of a title's tracks that have a name.
func newCoverage(title *media.Title, name media.TitleID) *coverage {
	var renditions []byte
	ownsAll := slices.Equal(title.Names(), []media.TitleID{name})
	for _, t := range title.Plan.Tracks() {
		if ownsAll || title.NameOf(&t) == name {
			renditions = append(renditions, byte(t.Rendition))
		}
	}
	return &coverage{renditions: string(renditions), segments: title.Plan.Segments()}
}

// place numbers a segment, and reports whether the title has it. A rung has every prepared form, even where no
// revision offers one: claims rest on this, so it must not depend on which revision the coverage was read from.
func (c *coverage) place(r media.Rendition, index uint32) (uint32, bool) {
	quick := strings.IndexByte(c.renditions, byte(r.Quick()))
	if r.IsPrepared() && !r.Valid() {
		return 0, false
	}
	track := int(r.Form())*len(c.renditions) + quick
	return uint32(track)*c.segments + index, quick >= 0 && index < c.segments
}

// after is the position of the first run that ends beyond a place.
func (c *coverage) after(place uint32) int {
	return sort.Search(len(c.runs), func(i int) bool { return c.runs[i].end > place })
}

func (c *coverage) has(place uint32) bool {
	i := c.after(place)
	return i < len(c.runs) && c.runs[i].first <= place
}

// add takes a place that it does not have.
func (c *coverage) add(place uint32) {
	i := c.after(place)
	follows, precedes := i > 0 && c.runs[i-1].end == place, i < len(c.runs) && c.runs[i].first == place+1
	switch {
	case follows && precedes:
		c.runs[i-1].end = c.runs[i].end
		c.runs = slices.Delete(c.runs, i, i+1)
	case follows:
		c.runs[i-1].end++
	case precedes:
		c.runs[i].first--
	default:
		c.runs = slices.Insert(c.runs, i, run{place, place + 1})
	}
}

func (c *coverage) remove(place uint32) {
	if !c.has(place) {
		return
	}
	i := c.after(place)
	parts := []run{{c.runs[i].first, place}, {place + 1, c.runs[i].end}}
	c.runs = slices.Replace(c.runs, i, i+1, slices.DeleteFunc(parts, func(r run) bool { return r.first == r.end })...)
}

// coverages holds the coverage of each title that has one in memory. A change needs Ledger.writing,
// whose holder may therefore read without the lock.
type coverages struct {
	mu     sync.RWMutex
	titles map[media.TitleID]*coverage
}

// fillSaved sets saved[i] if the segment i places after first has a record, and reports whether it knows the title.
func (cs *coverages) fillSaved(first media.Key, saved []bool) (known bool) {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	c := cs.titles[first.Title]
	if c == nil {
		return false
	}
	from, exists := c.place(first.Rendition, first.Index)
	if !exists {
		return true
	}
	end := from + min(uint32(len(saved)), c.segments-first.Index)
	for i := c.after(from); i < len(c.runs) && c.runs[i].first < end; i++ {
		for place := max(from, c.runs[i].first); place < min(end, c.runs[i].end); place++ {
			saved[place-from] = true
		}
	}
	return true
}

func (cs *coverages) add(c *coverage, place uint32) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.add(place)
}

func (cs *coverages) prune(c *coverage, place uint32) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.hasPruned = true
	c.remove(place)
}

func (cs *coverages) hasPruned(id media.TitleID) (has, known bool) {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	c := cs.titles[id]
	return c != nil && c.hasPruned, c != nil
}

// set takes nil for a title that is deleted.
func (cs *coverages) set(id media.TitleID, c *coverage) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.titles[id] = c
	if c == nil {
		delete(cs.titles, id)
	}
}

func (cs *coverages) clear() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.titles = map[media.TitleID]*coverage{}
}

// coverageOf needs Ledger.writing. It gives nil for an unknown title.
func (l *Ledger) coverageOf(id media.TitleID) (*coverage, error) {
	if c := l.coverage.titles[id]; c != nil {
		return c, nil
	}
	title, err := readOwner(l.db, id)
	if title == nil {
		return nil, err
	}
	c := newCoverage(title, id)
	first, end := allOf(id)
	err = l.eachStored(first, end, func(r media.Rendition, index uint32, isPruned bool) {
		c.hasPruned = c.hasPruned || isPruned
		if place, ok := c.place(r, index); ok && !isPruned {
			c.add(place)
		}
	})
	if err != nil {
		return nil, err
	}
	l.coverage.set(media.TitleID(strings.Clone(string(id))), c)
	return c, nil
}

// readOwner gives some revision that has an id or a hashed name, or nil. Commands rest on it, so it reads no cache.
func readOwner(db reader, id media.TitleID) (owner *media.Title, err error) {
	if !id.Hashed() {
		owner, _, err = readRevision(db, id)
		return owner, err
	}
	err = eachLiving(db, id, func(revision *media.Title) bool {
		if hasName(revision, id) {
			owner = revision
		}
		return owner == nil
	})
	return owner, err
}
