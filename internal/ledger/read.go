package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const scanPage = 256

// Applied is the index of the last entry applied.
func (l *Ledger) Applied() member.LogIndex { return l.state.Load().applied }

// Records counts the saved segments.
func (l *Ledger) Records() uint64 { return l.state.Load().records }

// Held counts the records that name node as a holder.
func (l *Ledger) Held(node member.ID) uint64 {
	s := l.state.Load()
	if i, ok := s.find(node); ok {
		return s.held[i].records
	}
	return 0
}

// Boot is the node's last noted boot, or zero.
func (l *Ledger) Boot(node member.ID) member.Boot { return l.state.Load().boots[node].boot }

// BootedNodes lists every node that has ever noted a boot, including those that were removed.
func (l *Ledger) BootedNodes() []member.ID { return slices.Sorted(maps.Keys(l.state.Load().boots)) }

// Voided is the highest Until among the receipts that the node has withdrawn in its current boot.
func (l *Ledger) Voided(node member.ID) member.LogIndex { return l.state.Load().boots[node].voided }

// Setting looks up a setting. The value is shared and must not be changed.
func (l *Ledger) Setting(name string) ([]byte, bool) {
	return l.state.Load().settings.lookup(name)
}

// Settings lists, by name, the settings whose names start with prefix. The values are shared.
func (l *Ledger) Settings(prefix string) []Setting {
	return slices.Collect(l.state.Load().settings.under(prefix))
}

// Record looks up a saved segment.
func (l *Ledger) Record(key media.Key) (Record, bool, error) {
	var saved [1]bool
	if l.hidden(key.Title) {
		return Record{}, false, nil
	}
	if l.coverage.fillSaved(key, saved[:]) && !saved[0] {
		return Record{}, false, nil
	}
	r, ok, err := l.storedRecord(key)
	if r.Facts.Pruned {
		return Record{}, false, nil
	}
	return r, ok, err
}

// storedRecord gives that of a pruned segment too.
func (l *Ledger) storedRecord(key media.Key) (Record, bool, error) {
	if r, ok := l.recent.get(key); ok {
		return r, true, nil
	}
	return lookup(l.db, appendRecordKey(make([]byte, 0, 32), key), parseRecord)
}

func lookup[T any](db reader, key []byte, parse func([]byte) (T, error)) (v T, ok bool, err error) {
	value, ok, err := db.get(key)
	if ok && err == nil {
		v, err = parse(value)
	}
	if err != nil {
		return v, false, fmt.Errorf("read ledger key %q: %w", key, err)
	}
	return v, ok, nil
}

// Saved says which of count segments, from first onward, are saved.
func (l *Ledger) Saved(first media.Key, count uint32) ([]bool, error) {
	saved := make([]bool, count)
	if l.hidden(first.Title) || l.coverage.fillSaved(first, saved) {
		return saved, nil
	}
	l.cacheCoverage(first.Title)
	l.recent.fillSaved(first, saved)
	end := first.At(first.Index + min(count, math.MaxUint32-first.Index))
	err := l.eachStored(first, end, func(_ media.Rendition, index uint32, isPruned bool) {
		saved[index-first.Index] = saved[index-first.Index] || !isPruned
	})
	if err != nil {
		return nil, fmt.Errorf("read segments from %s/%d: %w", first.Title, first.Index, err)
	}
	return saved, nil
}

// cacheCoverage prepares for the next read of a title, unless the log is being applied, for which no reader waits.
func (l *Ledger) cacheCoverage(id media.TitleID) {
	if l.writing.TryLock() {
		defer l.writing.Unlock()
		_, _ = l.coverageOf(id) // the caller's own read meets any error too
	}
}

// eachStored visits the segments of one title that the store has, from first up to end.
func (l *Ledger) eachStored(first, end media.Key, visit func(_ media.Rendition, index uint32, isPruned bool)) error {
	return each(l.db, appendRecordKey(nil, first), appendRecordKey(nil, end), func(key, value []byte) (bool, error) {
		title, r, index, err := splitRecordKey(key)
		if err == nil && string(title) == string(first.Title) {
			visit(r, index, isPrunedRecord(value))
		}
		return true, err
	})
}

// EachRecord visits the records of one revision, in no order. It must not be slow.
func (l *Ledger) EachRecord(id media.TitleID, visit func(media.Key, Record)) error {
	if l.hidden(id) {
		return nil
	}
	recent := l.recent.of(id)
	first, end := allOf(id)
	err := each(l.db, appendRecordKey(nil, first), appendRecordKey(nil, end), func(stored, value []byte) (bool, error) {
		_, r, index, badKey := splitRecordKey(stored)
		record, err := parseRecord(value)
		key := media.Key{Title: id, Rendition: r, Index: index}
		if _, newer := recent[key]; !newer && err == nil && badKey == nil && !record.Facts.Pruned {
			visit(key, record)
		}
		return true, cmp.Or(badKey, err)
	})
	if err != nil {
		return fmt.Errorf("read the segments of %s: %w", id, err)
	}
	for key, record := range recent {
		if !record.Facts.Pruned {
			visit(key, record)
		}
	}
	return nil
}

// Scan visits records in order of title, rendition and index, starting after the given key or at
// the first, until visit returns false. It holds nothing while visit runs, so visit may be slow,
// and records that change meanwhile may be seen in either state.
func (l *Ledger) Scan(after *media.Key, visit func(media.Key, Record) bool) error {
	return l.ScanHashes(after, func(key media.Key, r Record) bool { return r.Facts.Pruned || visit(key, r) })
}

// ScanHashes is Scan with the pruned segments too.
func (l *Ledger) ScanHashes(after *media.Key, visit func(media.Key, Record) bool) error {
	type item struct {
		key    media.Key
		record Record
	}
	if _, err := l.catchUpStore(); err != nil {
		return fmt.Errorf("scan records: %w", err)
	}
	lo := []byte{spaceRecord}
	if after != nil {
		lo = justAfter(appendRecordKey(nil, *after))
	}
	page := make([]item, 0, scanPage)
	for {
		var id media.TitleID
		err := each(l.db, lo, []byte{spaceRecord + 1}, func(key, value []byte) (bool, error) {
			title, r, index, err := splitRecordKey(key)
			if err != nil {
				return false, err
			}
			if string(title) != string(id) {
				id = media.TitleID(title)
			}
			record, err := parseRecord(value)
			page = append(page, item{media.Key{Title: id, Rendition: r, Index: index}, record})
			return len(page) < scanPage, err
		})
		if err != nil {
			return fmt.Errorf("scan records: %w", err)
		}
		for _, it := range page {
			if !l.hidden(it.key.Title) && !visit(it.key, it.record) {
				return nil
			}
		}
		if len(page) < scanPage {
			return nil
		}
		lo, page = justAfter(appendRecordKey(nil, page[scanPage-1].key)), page[:0]
	}
}
