package ledger

import (
	"maps"
	"slices"
	"sync"

	"github.com/wick-cluster/wick/internal/media"
)

// recentRecords is a few seconds of a busy fleet's work.
const recentRecords = 4096

// recent holds the records that are applied but not yet in the store. Putting a few scattered keys
// into the store's sorted memory costs dozens of cache misses each; thousands, in order, cost few.
// A crash loses them, as it loses all that was not flushed, and the log replays them.
//
// A record leaves only once the store has it, so a reader must look here first.
type recent struct {
	mu      sync.RWMutex
	records map[media.Key]Record
	limit   int
}

func (r *recent) get(key media.Key) (Record, bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	record, ok := r.records[key]
	record.Holders = slices.Clone(record.Holders)
	return record, ok
}

// fillSaved sets saved[i] if the segment i places after first is here, and saved.
func (r *recent) fillSaved(first media.Key, saved []bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i := range saved {
		record, ok := r.records[first.At(first.Index+uint32(i))]
		saved[i] = ok && !record.Facts.Pruned
	}
}

func (r *recent) of(id media.TitleID) map[media.Key]Record {
	r.mu.RLock()
	defer r.mu.RUnlock()
	found := map[media.Key]Record{}
	for key, record := range r.records {
		if key.Title == id {
			record.Holders = slices.Clone(record.Holders)
			found[key] = record
		}
	}
	return found
}

// The methods below need Ledger.writing, which lets them read without the lock.

func (r *recent) put(key media.Key, record Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.records[key] = record
}

func (r *recent) full() bool { return len(r.records) >= r.limit }

func (r *recent) writeTo(b batch) {
	var key, value []byte
	for _, k := range slices.SortedFunc(maps.Keys(r.records), media.Key.Compare) {
		key, value = appendRecordKey(key[:0], k), appendRecord(value[:0], r.records[k])
		b.set(key, value)
	}
}

func (r *recent) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.records)
}
