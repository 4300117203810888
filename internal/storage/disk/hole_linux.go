package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// punchHole frees a part of a file, which then reads as zeros. It reports false if the file system can't.
func punchHole(file vfs.File, offset, size int64) bool {
	fd := file.Fd()
	return fd != vfs.InvalidFd && unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size) == nil
}
