//go:build linux

package bubble

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or folder of a disk.
type file struct {
	vfs.File
	disk   *disk
	folder string // its path, if it is a folder
	offset int64  // of the next Read or Write
}

func (f *file) Read(p []byte) (int, error) {
	count, err := f.ReadAt(p, f.offset)
	f.offset += int64(count)
	if count > 0 {
		err = nil // unlike ReadAt, a short Read is no error
	}
	return count, err
}

func (f *file) Write(p []byte) (int, error) {
	count, err := f.WriteAt(p, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.gone {
		return 0, syscall.EROFS
	}
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(f.Fd()), &stat); err != nil {
		return 0, err
	}
	pending := d.written[stat.Ino]
	if pending == nil {
		own, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", f.Fd()), os.O_RDWR, 0)
		if err != nil {
			return 0, err
		}
		pending = &unsynced{file: own}
		d.written[stat.Ino] = pending
	}
	w := overwrite{size: stat.Size, offset: offset, old: make([]byte, min(int64(len(p)), max(0, stat.Size-offset)))}
	if _, err := pending.file.ReadAt(w.old, offset); err != nil {
		return 0, err
	}
	pending.writes = append(pending.writes, w)
	return f.File.WriteAt(p, offset)
}

func (f *file) Sync() error {
	d := f.disk
	d.onSync()
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(f.Fd()), &stat); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.killed {
		return nil
	}
	names := 0
	for i, change := range d.renamed {
		if filepath.Dir(change.path) == f.folder || filepath.Dir(change.from) == f.folder {
			names = i + 1
		}
	}
	d.makeDurable(names, func(inode uint64) bool { return inode == stat.Ino })
	return nil
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo only starts writes, and so promises nothing.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) Preallocate(int64, int64) error { return nil }
