package disk

import (
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// inodes is how many files a file system can hold, and how many more. Both are zero if it does not say, as on btrfs.
type inodes struct{ total, free uint64 }

func inodesOf(d disk, dir string) inodes {
	var usage syscall.Statfs_t
	if d.FS != vfs.Default || syscall.Statfs(dir, &usage) != nil {
		return inodes{}
	}
	return inodes{total: usage.Files, free: usage.Ffree}
}

// reserve is kept for the ledger. Without one, copies would take the inode of its next table.
func (i inodes) reserve() uint64 { return min(i.total/10, 1024) }

// counted reports whether the figures are limits. None free proves nothing, since a file system with no limit
// may count only the files that it has. If there really are none, writes will tell.
func (i inodes) counted() bool { return i.free > 0 && i.free <= i.total }

// few reports whether only the ledger's reserve is left.
func (i inodes) few() bool { return i.counted() && i.free < i.reserve() }

// limit cuts a disk's bytes down to what its inodes can hold in files of a size. So prewarm, eviction
// and admission all see a disk fill, whichever of the two runs out first.
func (i inodes) limit(free, total, fileSize uint64) (usableFree, usableTotal uint64) {
	if !i.counted() {
		return free, total
	}
	hold := func(bytes, files uint64) uint64 {
		if files > bytes/fileSize {
			return bytes
		}
		return files * fileSize
	}
	return hold(free, i.free-min(i.free, i.reserve())), hold(total, i.total)
}

// fileSizes averages the copies that this process has stored as files.
type fileSizes struct{ bytes, count atomic.Uint64 }

func (s *fileSizes) add(size int) {
	s.bytes.Add(uint64(size))
	s.count.Add(1)
}

// mean begins at about a segment of 720p.
func (s *fileSizes) mean() uint64 { return max(1, (s.bytes.Load()+1<<20)/(s.count.Load()+1)) }
