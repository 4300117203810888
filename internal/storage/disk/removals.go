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
	Unsynced []media.TitleID // those whose removed copies may be back when it is next mounted
}

// removals is the titles that have lost a copy since the last purge.
type removals struct {
	mu    sync.Mutex
	total uint64
	last  map[media.TitleID]uint64 // what total was after the title's last removal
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
	maps.DeleteFunc(r.last, func(_ media.TitleID, at uint64) bool { return at <= count })
}

func (r *removals) unsynced() []media.TitleID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.last))
}
