//go:build linux

package bubble

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is the file system as one process sees it. The files are real, so that a test can copy, damage and delete them,
// but a sync takes no time and never reaches the device.
//
// The disk keeps what it needs to undo each change that is not yet durable. A file's writes become durable when the
// file is synced. Changes of names become durable in the order in which they were made, as in a journal, when their
// folder is synced. Folders that are made, and trees that are removed, count as durable at once.
//
// The same record serves a kill. Goroutines can't be stopped, so a killed node winds down, and what it writes
// meanwhile is undone.
type disk struct {
	vfs.FS
	onSync func() // called before each sync

	mu      sync.Mutex
	written map[uint64]*unsynced // by inode
	renamed []nameChange
	killed  bool // nothing becomes durable any more
	gone    bool // nothing may be changed any more
}

// unsynced is a file's writes since its last sync.
type unsynced struct {
	file   *os.File // follows the file through renames
	writes []overwrite
}

// overwrite is what a write has replaced.
type overwrite struct {
	size, offset int64
	old          []byte
}

// nameChange gave path to a new file, or to the one at from, or to none.
type nameChange struct {
	path, from string
	displaced  *os.File // the file that had the path before, if any
}

func newDisk(onSync func()) *disk {
	return &disk{FS: vfs.Default, onSync: onSync, written: map[uint64]*unsynced{}}
}

// GetDiskUsage reports a large, empty disk, so that no test depends on the machine's.
func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

func (d *disk) rename(path, from string, do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.gone {
		return syscall.EROFS
	}
	change := nameChange{path: path, from: from}
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
		change.displaced, _ = os.Open(path) // if it can't be read, it can't come back
	}
	if err := do(); err != nil {
		change.forget()
		return err
	}
	d.renamed = append(d.renamed, change)
	return nil
}

func (c nameChange) forget() {
	if c.displaced != nil {
		c.displaced.Close()
	}
}

func (c nameChange) undo() {
	// Errors mean that the test has removed the folder meanwhile.
	if c.from != "" {
		_ = os.Rename(c.path, c.from)
	} else {
		_ = os.Remove(c.path)
	}
	if c.displaced == nil {
		return
	}
	if back, err := os.OpenFile(c.path, os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600); err == nil {
		_, _ = io.Copy(back, c.displaced)
		back.Close()
	}
}

func (d *disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var created vfs.File
	err := d.rename(path, "", func() (err error) {
		created, err = d.FS.Create(path, category)
		return err
	})
	return d.track(created, err)
}

func (d *disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return d.Create(path, category)
	}
	return d.track(d.FS.OpenReadWrite(path, category))
}

func (d *disk) ReuseForWrite(from, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, path); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(path, category)
}

func (d *disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.track(d.FS.Open(path, options...))
}

func (d *disk) OpenDir(path string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &file{File: dir, disk: d, folder: filepath.Clean(path)}, nil
}

func (d *disk) Link(existing, path string) error {
	return d.rename(path, "", func() error { return d.FS.Link(existing, path) })
}

func (d *disk) Rename(from, path string) error {
	return d.rename(path, from, func() error { return d.FS.Rename(from, path) })
}

func (d *disk) Remove(path string) error {
	return d.rename(path, "", func() error { return d.FS.Remove(path) })
}

func (d *disk) RemoveAll(path string) error {
	return d.rename(path, "", func() error { return d.FS.RemoveAll(path) })
}

func (d *disk) track(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: opened, disk: d}, nil
}

// makeDurable forgets the changes of names up to an index, and the writes of the files that match.
func (d *disk) makeDurable(names int, matches func(inode uint64) bool) {
	for _, change := range d.renamed[:names] {
		change.forget()
	}
	d.renamed = d.renamed[names:]
	for inode, pending := range d.written {
		if matches(inode) {
			pending.file.Close()
			delete(d.written, inode)
		}
	}
}

func everyFile(uint64) bool { return true }

// kill marks the moment to which undo goes back. Unless the power has failed, the kernel still has all that was written.
func (d *disk) kill(powerFailed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.killed && !powerFailed {
		d.makeDurable(len(d.renamed), everyFile)
	}
	d.killed = true
}

// release is called once the process has ended. If that was killed, it undoes whatever is not durable.
func (d *disk) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gone = true
	if d.killed {
		for _, pending := range d.written {
			for _, w := range slices.Backward(pending.writes) {
				_, _ = pending.file.WriteAt(w.old, w.offset) // the test's checks will show a failure
				_ = pending.file.Truncate(w.size)
			}
		}
		for _, change := range slices.Backward(d.renamed) {
			change.undo()
		}
	}
	d.makeDurable(len(d.renamed), everyFile)
}
