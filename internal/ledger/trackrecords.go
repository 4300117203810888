package ledger

import (
	"cmp"
	"fmt"

	"github.com/wick-cluster/wick/internal/media"
)

// TrackRecords gives the records of count segments of one track, from first onward, in one pass over the store.
// That of an unsaved segment is zero.
func (l *Ledger) TrackRecords(first media.Key, count uint32) ([]Record, error) {
	records := make([]Record, count)
	if l.hidden(first.Title) {
		return records, nil
	}
	newer := make([]bool, count)
	for i := range count {
		records[i], newer[i] = l.recent.get(first.At(first.Index + i))
	}
	err := each(l.db, appendRecordKey(nil, first), appendRecordKey(nil, first.At(first.Index+count)), func(key, value []byte) (bool, error) {
		_, _, index, badKey := splitRecordKey(key)
		record, err := parseRecord(value)
		if badKey == nil && !newer[index-first.Index] {
			records[index-first.Index] = record
		}
		return true, cmp.Or(badKey, err)
	})
	if err != nil {
		return nil, fmt.Errorf("read the records from %s: %w", first, err)
	}
	for i := range records {
		if records[i].Facts.Pruned {
			records[i] = Record{}
		}
	}
	return records, nil
}
