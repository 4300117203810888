package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A last record that has rotted looks like a torn one, and the extent that tells them apart may
// be damaged too. So each write also puts a shadow of itself further on in the same file, under the
// same sync. The log overwrites old shadows as it grows. A shadow says where its write began, which
// shows that all before was synced, and it can stand in for that write, whether torn or rotten.
//
// On disk it is a frame like a record's, at the start of a sector. Its payload is the write's offset
// and bytes, all inverted so that nothing takes it for a record.
const (
	sector = 512
	block  = 4 << 10 // what a disk may lose at once
	// maxShadowed is the largest write that has a shadow.
	maxShadowed = 64 << 10
	offsetSize  = 8
)

// shadowAt places the shadow of a write that ends at an offset. It shares no block with the write, nor
// with the last shadow, which must outlive a power cut in this one.
func (l *Log) shadowAt(end, size int) span {
	unit, last := block, l.shadow
	if l.segmentSize < maxShadowed { // where blocks would outweigh the log
		unit = sector
	}
	roundUp := func(n int) int { return (n + unit - 1) / unit * unit }
	from := roundUp(end)
	if from < last.to && last.from < from+size {
		from = last.to
	}
	return span{from, from + roundUp(size)}
}

// span is the bytes of a file from one offset up to another.
type span struct{ from, to int }

func inverted(data []byte) []byte {
	out := make([]byte, len(data))
	for i, b := range data {
		out[i] = ^b
	}
	return out
}

// shadowSum differs from a record's checksum of the same bytes.
func shadowSum(segment uint64, payload []byte) uint32 { return checksum(^segment, payload) }

func (l *Log) writeShadow(segment uint64, at int, data []byte) error {
	payload := inverted(append(binary.LittleEndian.AppendUint64(nil, uint64(at)), data...))
	shadow := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	shadow = append(binary.LittleEndian.AppendUint32(shadow, shadowSum(segment, payload)), payload...)
	l.shadow = l.shadowAt(at+len(data), len(shadow))
	_, err := l.file.WriteAt(shadow, int64(l.shadow.from))
	return err
}

// shadows gives the writes that have a whole shadow after the records of a segment file, by their offsets.
func shadows(segment uint64, data []byte, end int) map[int][]byte {
	writes := map[int][]byte{}
	for at := end/sector*sector + sector; at < len(data); at += sector {
		payload, sum := frame(data[at:])
		if len(payload) > offsetSize && len(payload) <= offsetSize+maxShadowed && shadowSum(segment, payload) == sum {
			payload = inverted(payload)
			writes[int(binary.LittleEndian.Uint64(payload))] = payload[offsetSize:]
		}
	}
	return writes
}

// mend restores a segment's last write from its shadow if it has to, in data and on disk. It reports
// whether a shadow shows that records are missing even so.
func (l *Log) mend(segment uint64, data []byte) (rotten bool, err error) {
	end, rotten, err := scanSegment(segment, data, func(Batch) error { return nil })
	if err != nil || rotten {
		return rotten, err
	}
	writes := shadows(segment, data, end)
	for at := range writes {
		// A write that began beyond the end of the one that can be restored proves that others are missing.
		if at > end+len(writes[end]) {
			return true, nil
		}
	}
	from := end
	for ; writes[end] != nil && end+len(writes[end]) <= len(data); end += len(writes[end]) {
		copy(data[end:], writes[end])
	}
	if end == from {
		return false, nil
	}
	file, err := l.fs.OpenReadWrite(l.path(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	_, err = file.WriteAt(slices.Clone(data[from:end]), int64(from))
	err = errors.Join(err, file.SyncData(), file.Close())
	if err != nil {
		return false, fmt.Errorf("mend the last record: %w", err)
	}
	return false, nil
}
