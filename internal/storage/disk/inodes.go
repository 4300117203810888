package disk

import (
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

// few reports whether only the ledger's reserve is left. Without one, copies would take the inode of its next table.
//
// None free proves nothing, since a file system with no limit may count only the files that it has. If there
// really are none, writes will tell.
func (i inodes) few() bool {
	reserve := min(i.total/10, 1024)
	return i.free > 0 && i.free < reserve
}
