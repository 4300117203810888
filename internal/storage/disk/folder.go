package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/media"
)

// ErrAway means that the store's folder still exists, but is no longer at its path.
var ErrAway = errors.New("the folder of copies has been moved or covered, and may come back: put it back or delete it")

const nameNote = "name.1"

// Name tells this folder from any other that the node has run on, and is drawn at the first call. A folder
// that can't keep its name gets another each time, so it is at worst taken for one that is lost.
func (s *Store) Name() string {
	seed, err := s.ReadNote(nameNote)
	if len(seed) == 0 {
		seed = []byte(rand.Text())
		if err == nil {
			err = s.WriteNote(nameNote, seed)
		}
	}
	if err != nil {
		s.log.Warn("the folder of copies can't keep its name", "error", err)
	}
	sum := media.Sum(seed)
	return fmt.Sprintf("%x", sum[:8])
}

// folder keeps the store's folder open, which is the only way to tell one that is away from one that was deleted.
type folder struct {
	disk disk
	path string

	mu   sync.Mutex
	held vfs.File
}

// check fails while the folder is away. If it was deleted, whichever is at the path takes its place.
func (f *folder) check() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held != nil {
		if held := statOf(f.held.Stat()); held != nil && held.Nlink > 0 {
			if there := statOf(f.disk.Stat(f.path)); there == nil || there.Dev != held.Dev || there.Ino != held.Ino {
				return ErrAway
			}
			return nil
		}
		_ = f.held.Close() // it was only looked at
	}
	f.held, err = f.disk.OpenDir(f.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// statOf is nil after an error, and for a file system that is not the operating system's.
func statOf(info os.FileInfo, err error) *syscall.Stat_t {
	if err != nil {
		return nil
	}
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat
}
