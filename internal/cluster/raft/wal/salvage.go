package wal

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// salvage replaces a segment that the disk can't read whole with a copy that has zeros for its bad blocks. Those are
// then rot like any other. If no block can be read, the disk is more likely away than rotten, and nothing changes.
func (l *Log) salvage(number uint64) ([]byte, error) {
	path := l.path(number)
	data, err := l.readSoundBlocks(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	copyPath := l.fs.PathJoin(l.dir, "salvaged")
	file, err := l.fs.Create(copyPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(data, 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return nil, errors.Join(err, l.fs.Remove(copyPath))
	}
	if err := l.fs.Rename(copyPath, path); err != nil {
		return nil, err
	}
	return data, l.syncDir(l.dir)
}

func (l *Log) readSoundBlocks(path string) ([]byte, error) {
	file, err := l.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, failure := make([]byte, info.Size()), error(syscall.EIO)
	for at := 0; at < len(data); at += block {
		part := data[at:min(at+block, len(data))]
		switch n, err := file.ReadAt(part, int64(at)); {
		case n == len(part):
			failure = nil
		case errors.Is(err, syscall.EIO):
			clear(part)
		default:
			return nil, err
		}
	}
	return data, failure
}
