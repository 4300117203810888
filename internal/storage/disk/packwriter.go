package disk

import (
	"cmp"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// zeroAhead is how far a pack is filled with zeros beyond its last entry. Most writes then land
// on blocks that the file has already, and their sync touches no metadata and no journal.
const zeroAhead = 256 << 10

// packWriter appends to one pack. Writers that overlap share a sync. After any failure it takes
// nothing more, since a later sync that succeeds says nothing about what an earlier one lost.
type packWriter struct {
	disk disk
	path string
	file vfs.File

	written atomic.Int32 // changed, like zeroed, by one caller of write at a time
	zeroed  int32

	syncing sync.Mutex
	synced  int32
	err     error
}

func createPack(d disk, path string) (*packWriter, error) {
	if err := d.makeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := d.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := d.syncDir(filepath.Dir(path)); err != nil {
		file.Close()
		return nil, err
	}
	return &packWriter{disk: d, path: path, file: file}, nil
}

// write returns where it put data, which is not durable until sync has covered it.
func (w *packWriter) write(data []byte) (start int32, err error) {
	start = w.written.Load()
	end := start + int32(len(data))
	if end > w.zeroed {
		data, w.zeroed = append(data, make([]byte, zeroAhead)...), end+zeroAhead
	}
	if _, err := w.file.WriteAt(data, int64(start)); err != nil {
		return 0, err
	}
	w.written.Store(end)
	return start, nil
}

func (w *packWriter) sync(through int32) error {
	w.syncing.Lock()
	defer w.syncing.Unlock()
	if w.synced < through && w.err == nil {
		written := w.written.Load()
		w.err = cmp.Or(w.file.SyncData(), w.checkInPlace(written))
		if w.err == nil {
			w.synced = written
		}
	}
	if w.synced < through {
		return w.err
	}
	return nil
}

// checkInPlace guards against a receipt for bytes written to a file that someone has deleted.
func (w *packWriter) checkInPlace(written int32) error {
	info, err := w.disk.Stat(w.path)
	if err == nil && info.Size() < int64(written) {
		return fs.ErrNotExist
	}
	return err
}

// close first does the sync that writers may still be waiting for, and leaves them its result.
func (w *packWriter) close() {
	_ = w.sync(w.written.Load())
	w.file.Close()
}
