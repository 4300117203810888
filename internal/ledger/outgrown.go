package ledger

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A snapshot is written whole beside the old ledger. If it does not fit, the node could never catch up, and so never
// learn of the deletions that would free its disk. So the ledger notes how much room it lacked, and asks to be opened
// again. Until the disk has that much, it is then opened in memory, as on a full disk.

const (
	// wantPrefix and a number of bytes name an empty file in the ledger's folder.
	wantPrefix = "WANTS-"
	// maxInMemory is the largest snapshot for which that is done. A larger one might cost the node its memory.
	maxInMemory = 1 << 30
)

// roomFor is the room for a snapshot of so many bytes, with the tables' indexes.
func roomFor(snapshot uint64) uint64 { return snapshot + snapshot/4 }

// wantedRoom gives the bytes that a snapshot lacked, or zero, and the files that say so.
func wantedRoom(disk vfs.FS, dir string) (bytes uint64, marks []string) {
	names, _ := disk.List(dir) // the folder may be new, and any other error is Pebble's to meet
	for _, name := range names {
		digits, isMark := strings.CutPrefix(name, wantPrefix)
		if wanted, err := strconv.ParseUint(digits, 10, 64); isMark && err == nil {
			bytes, marks = max(bytes, wanted), append(marks, disk.PathJoin(dir, name))
		}
	}
	return bytes, marks
}

// intake passes a snapshot's pairs on to the store, and counts them. Once the disk is full, it only counts.
type intake struct {
	limit, bytes uint64
	full         error
}

func (in *intake) put(store func(key, value []byte) error, key, value []byte) error {
	in.bytes += uint64(len(key) + len(value))
	if in.full == nil {
		err := store(key, value)
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		in.full = err
	}
	if in.bytes > in.limit {
		return in.full
	}
	return nil
}

// noteOutgrown is for a snapshot that the disk had no room for. It gives the error for that.
func (l *Ledger) noteOutgrown(in intake, cause error) error {
	if in.bytes > in.limit || l.alarm == nil {
		return fmt.Errorf("the disk has no room for a snapshot of over %d MiB: %w", in.bytes>>20, cause)
	}
	mark := l.alarm.disk.PathJoin(l.alarm.disk.PathDir(l.alarm.mark), fmt.Sprint(wantPrefix, roomFor(in.bytes)))
	file, err := l.alarm.disk.Create(mark, vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(cause, err)
	}
	_ = file.Close() // it is empty
	l.alarm.raiseUnmarked()
	return fmt.Errorf("the disk has no room for a snapshot of %d MiB: %w", in.bytes>>20, cause)
}
