package wal

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// extentName is a file that says how far the log has reached. Records that are lost from the end
// leave no other trace: zeros there look like room, and a bad record like a torn write. The file is
// synced after each record, before that is acknowledged. So it covers all that anyone relies on, and is never long.
const extentName = "extent"

// extent is the end of a record. On disk it is the two numbers and their checksum, which covers
// the format's version.
type extent struct{ segment, size uint64 }

const extentSize = 20

// endless lies beyond every log, and so marks one as rotten.
var endless = extent{segment: math.MaxUint64}

func (e extent) before(other extent) bool {
	if e.segment != other.segment {
		return e.segment < other.segment
	}
	return e.size < other.size
}

// end is the extent of the log's good records.
func (l *Log) end() extent {
	current := l.current()
	return extent{current.number, uint64(current.size)}
}

// openExtent gives zero for a file that is new or damaged.
func (l *Log) openExtent() (e extent, err error) {
	l.extent, err = l.fs.OpenReadWrite(l.fs.PathJoin(l.dir, extentName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return e, err
	}
	data := make([]byte, extentSize)
	if n, _ := l.extent.ReadAt(data, 0); n == extentSize && checksum(version, data[:16]) == binary.LittleEndian.Uint32(data[16:]) {
		e = extent{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])}
	}
	return e, nil
}

func (l *Log) writeExtent(e extent) error {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, extentSize), e.segment)
	data = binary.LittleEndian.AppendUint64(data, e.size)
	_, err := l.extent.WriteAt(binary.LittleEndian.AppendUint32(data, checksum(version, data)), 0)
	return err
}

func (l *Log) syncExtent(e extent) error {
	if err := l.writeExtent(e); err != nil {
		return err
	}
	if err := l.extent.Sync(); err != nil {
		return err
	}
	return l.syncDir(l.dir)
}
