package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A note is a file that lies beside the copies, and so shares their fate. Notes may be
// written when the disk is too full for copies.

// ReadNote gives nothing for a note that was never written.
func (s *Store) ReadNote(name string) ([]byte, error) {
	data, err := s.disk.readFile(filepath.Join(s.files.root, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read note %s: %w", name, err)
	}
	return data, nil
}

// ReadNoteAt reads part of a note that may be too large to hold. It gives fewer bytes if the note ends sooner.
func (s *Store) ReadNoteAt(name string, offset, size int) (data []byte, _ error) {
	path := filepath.Join(s.files.root, name)
	info, err := s.disk.Stat(path)
	if err == nil && int64(offset) < info.Size() {
		data, err = s.disk.readAt(path, int64(offset), min(size, int(info.Size())-offset))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read note %s: %w", name, err)
	}
	return data, nil
}

// RenameNote puts one note in the place of another, durably and in one step.
func (s *Store) RenameNote(from, to string) error {
	return s.monitor.watch(func() error {
		if err := s.disk.Rename(filepath.Join(s.files.root, from), filepath.Join(s.files.root, to)); err != nil {
			return err
		}
		return s.disk.syncDir(s.files.root)
	})
}

// WriteNote replaces a note, durably and in one step.
func (s *Store) WriteNote(name string, data []byte) error {
	return s.monitor.watch(func() error {
		if err := s.disk.makeDir(s.files.root); err != nil {
			return err
		}
		return s.files.write(s.files.root, name, data)
	})
}

// RemoveNote removes a note, if it is there. A power cut may undo that.
func (s *Store) RemoveNote(name string) error {
	return s.monitor.watch(func() error { return s.disk.remove(filepath.Join(s.files.root, name)) })
}

// AppendNote adds to a note. Calls must not overlap. Unless sync is set, a power cut may undo it.
func (s *Store) AppendNote(name string, data []byte, sync bool) error {
	return s.monitor.watch(func() error {
		if err := s.disk.MkdirAll(s.files.root, 0o700); err != nil {
			return err
		}
		f, err := s.disk.OpenReadWrite(filepath.Join(s.files.root, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		info, err := f.Stat()
		if err == nil {
			_, err = f.WriteAt(data, info.Size())
		}
		if err == nil && sync {
			err = f.Sync()
		}
		return cmp.Or(err, f.Close())
	})
}

// ReserveNote sets room aside for appends to a note, where the file system can do that. The note's size stays.
func (s *Store) ReserveNote(name string, room int) error {
	return s.monitor.watch(func() error {
		path := filepath.Join(s.files.root, name)
		info, err := s.disk.Stat(path)
		if err != nil {
			return err
		}
		f, err := s.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return cmp.Or(f.Preallocate(info.Size(), int64(room)), f.Close())
	})
}
