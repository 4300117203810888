package disk

import (
	"maps"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/media"
)

// ReadOnlyError says that a Purge left no byte of a removed copy, but that the disk syncs no more.
type ReadOnlyError struct {
	error
	unsynced []media.TitleID
	unknown  bool
}

// MayBringBack reports whether a removed copy of such a title may be back when the disk is next mounted.
func (e ReadOnlyError) MayBringBack(matters func(media.TitleID) bool) bool {
	return e.unknown || slices.ContainsFunc(e.unsynced, matters)
}

// removals is the titles that have lost a copy since the last purge.
type removals struct {
	mu    sync.Mutex
	total uint64
	last  map[media.TitleID]uint64 // what total was after the title's last removal
	// complete is false until the first sync, since an earlier process may have left removals that are not synced.
	complete bool
}

func (r *removals) add(id media.TitleID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil {
		r.last = map[media.TitleID]uint64{}
	}
	r.total++
	r.last[id] = r.total
}

func (r *removals) count() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.total
}

func (r *removals) synced(count uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.complete = true
	maps.DeleteFunc(r.last, func(_ media.TitleID, at uint64) bool { return at <= count })
}

func (r *removals) readOnly(cause error) ReadOnlyError {
	r.mu.Lock()
	defer r.mu.Unlock()
	return ReadOnlyError{cause, slices.Collect(maps.Keys(r.last)), !r.complete}
}
