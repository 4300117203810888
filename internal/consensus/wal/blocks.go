package wal

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockSize is the alignment that direct I/O needs on common disks.
const blockSize = 4096

func roundUp(size int) int { return (size + blockSize - 1) &^ (blockSize - 1) }

// aligned returns size zeros that begin at a block boundary in memory.
func aligned(size int) []byte {
	buf := make([]byte, size+blockSize)
	skip := int(-uintptr(unsafe.Pointer(&buf[0])) % blockSize)
	return buf[skip : skip+size]
}

// writeBlocks writes whole blocks, through the page cache after all if the disk's are larger.
func writeBlocks(file vfs.File, blocks []byte, offset int) error {
	_, err := file.WriteAt(blocks, int64(offset))
	if errors.Is(err, syscall.EINVAL) {
		bypassCache(file, false)
		_, err = file.WriteAt(blocks, int64(offset))
	}
	return err
}

// appendBlocks writes and syncs a record at the given end of the last segment. The block in which it
// begins is written again, with the same bytes before it.
func (l *Log) appendBlocks(record []byte, end int) error {
	kept := len(l.partial)
	size := roundUp(kept + len(record))
	blocks := l.blocks
	if size > len(blocks) {
		if blocks = aligned(size); size <= zeroChunk {
			l.blocks = blocks
		}
	}
	blocks = blocks[:size]
	copy(blocks, l.partial)
	copy(blocks[kept:], record)
	used := kept + len(record)
	clear(blocks[used:])
	if err := writeBlocks(l.file, blocks, end-kept); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	l.partial = append(l.partial[:0], blocks[used-used%blockSize:used]...)
	return nil
}
