package ledger

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble knows rot only by a bad checksum, but most disks report it as an error of the read, and file systems with
// checksums of their own always do. A failed write is another matter, since it leaves the files sound.

// markUnreadable makes such an error count as damage.
func markUnreadable(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return err
}

// watchedFS calls onDamage when a file can't be read.
type watchedFS struct {
	vfs.FS
	onDamage func(error)
}

func (fs watchedFS) check(err error) error {
	err = markUnreadable(err)
	if errors.Is(err, errCorrupt) {
		fs.onDamage(err)
	}
	return err
}

func (fs watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, fs.check(err)
	}
	return watchedFile{file, fs}, nil
}

type watchedFile struct {
	vfs.File
	fs watchedFS
}

func (f watchedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fs.check(err)
}

func (f watchedFile) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(p, at)
	return n, f.fs.check(err)
}
