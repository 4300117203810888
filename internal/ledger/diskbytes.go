package ledger

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/media"
)

// revisionsPerRange makes the ranges of a scan many, so that a few large titles don't leave one core with the work.
const revisionsPerRange = 64

// RecordRange is the records whose names lie from First up to End. An empty End is the end of all.
type RecordRange struct {
	_          struct{} `cbor:",toarray"`
	First, End media.TitleID
}

// RecordRanges divides the records. Any names in order would do, and the revisions' ids spread them well.
func (l *Ledger) RecordRanges() ([]RecordRange, error) {
	ranges, seen := []RecordRange{{}}, 0
	err := each(l.db, []byte{spaceTitle}, []byte{spaceTitle + 1}, func(key, _ []byte) (bool, error) {
		seen++
		if seen%revisionsPerRange == 0 {
			ranges[len(ranges)-1].End = media.TitleID(key[1:])
			ranges = append(ranges, RecordRange{First: media.TitleID(key[1:])})
		}
		return true, nil
	})
	if err != nil {
		return nil, fmt.Errorf("divide the records: %w", err)
	}
	return ranges, nil
}

// DiskBytes gives, by the catalogue's id, the bytes of all copies that some records name. The ledger keeps no such
// totals, since each save would pay for them. So this reads every record, on half of the node's cores.
func (l *Ledger) DiskBytes(ctx context.Context, ranges []RecordRange) (map[media.TitleID]int64, error) {
	if _, err := l.catchUpStore(); err != nil {
		return nil, fmt.Errorf("add up records: %w", err)
	}
	var mu sync.Mutex
	totals := map[media.TitleID]int64{}
	add := func(name media.TitleID, sum int64) {
		if sum > 0 && !l.hidden(name) {
			mu.Lock()
			defer mu.Unlock()
			totals[name.Base()] += sum
		}
	}
	scans, live := errgroup.WithContext(ctx)
	scans.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for i := 0; i < len(ranges) && live.Err() == nil; i++ {
		scans.Go(func() error { return l.addUpCopies(ranges[i], add) })
	}
	if err := scans.Wait(); err != nil {
		return nil, fmt.Errorf("add up records: %w", err)
	}
	return totals, ctx.Err()
}

// addUpCopies calls add once for each name in a range.
func (l *Ledger) addUpCopies(r RecordRange, add func(media.TitleID, int64)) error {
	lo, hi := idKey(spaceRecord, r.First), idKey(spaceRecord, r.End)
	if r.End == "" {
		hi = []byte{spaceRecord + 1}
	}
	var name []byte
	var sum int64
	err := each(l.db, lo, hi, func(key, value []byte) (bool, error) {
		title, _, _, err := splitRecordKey(key)
		if err != nil {
			return false, err
		}
		if !bytes.Equal(title, name) {
			add(media.TitleID(name), sum)
			name, sum = append(name[:0], title...), 0
		}
		size, holders, _, err := skimRecord(value)
		sum += int64(size) * int64(holders)
		return true, err
	})
	add(media.TitleID(name), sum)
	return err
}
