package disk

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tempSuffix = ".tmp"

// files keeps each copy in a file of its own, at <first byte of its digest>/<its name>.
// A file under such a name is whole, and was synced before it got the name.
type files struct {
	disk    disk
	root    string
	durable [256]atomic.Bool // the shard's folder is known to survive a power cut
	synced  [256]atomic.Bool // and so is every removal from it, those of earlier processes too
	// tempPrefix tells this process's unfinished files from those that a crash left.
	tempPrefix string
	temps      atomic.Uint64
}

func newFiles(d disk, root string) *files {
	return &files{disk: d, root: root, tempPrefix: strconv.FormatUint(rand.Uint64(), 36) + "-"}
}

func (f *files) shardDir(shard byte) string {
	return filepath.Join(f.root, hex.EncodeToString([]byte{shard}))
}

func (f *files) path(c Copy) string { return filepath.Join(f.shardDir(c.Digest[0]), c.String()) }

func (f *files) put(c Copy, body []byte) error {
	dir, durable := f.shardDir(c.Digest[0]), &f.durable[c.Digest[0]]
	if durable.Load() {
		if err := f.write(dir, c.String(), body); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		durable.Store(false) // the folder was deleted under us
	}
	if err := f.disk.makeDir(dir); err != nil {
		return err
	}
	durable.Store(true)
	return f.write(dir, c.String(), body)
}

// write syncs before it renames, so that a crash can't put a torn file over a good one.
func (f *files) write(dir, name string, body []byte) error {
	temp := filepath.Join(dir, f.tempPrefix+strconv.FormatUint(f.temps.Add(1), 10)+tempSuffix)
	file, err := f.disk.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(body, 0)
	if err == nil { // unlike Write, it may not modify body
		err = file.Sync()
	}
	err = cmp.Or(err, file.Close())
	if err == nil {
		err = f.disk.Rename(temp, filepath.Join(dir, name))
	}
	if err != nil {
		_ = f.disk.Remove(temp) // or else walk does, after a restart
		return err
	}
	return f.disk.syncDir(dir)
}

func (f *files) remove(shard byte, path string) error {
	defer f.synced[shard].Store(false)
	return f.disk.remove(path)
}

// syncRemovals keeps a power cut from bringing back any file that was removed.
func (f *files) syncRemovals(syncDir func(string) error) error {
	for shard := range f.synced {
		if f.synced[shard].Swap(true) {
			continue
		}
		if err := syncDir(f.shardDir(byte(shard))); err != nil {
			f.synced[shard].Store(false)
			return err
		}
	}
	return nil
}

// UnlistedError stands in a walk for a folder that could not be listed. Its files may still be readable.
type UnlistedError struct {
	error
	shard byte
	all   bool
}

func (e *UnlistedError) Unwrap() error { return e.error }

// Hides reports whether a copy's file would lie in the folder.
func (e *UnlistedError) Hides(c Copy) bool { return e.all || c.Digest[0] == e.shard }

// walk holds one shard's names in memory at a time, and deletes the unfinished files of
// earlier processes as it meets them.
func (f *files) walk(yield func(Copy, error) bool) {
	folders, err := f.disk.list(f.root)
	if err != nil && !yield(Copy{}, &UnlistedError{error: err, all: true}) {
		return
	}
	for _, i := range rand.Perm(len(folders)) {
		if shard, err := hex.DecodeString(folders[i]); err == nil && len(shard) == 1 && !f.walkShard(shard[0], yield) {
			return
		}
	}
}

func (f *files) walkShard(shard byte, yield func(Copy, error) bool) bool {
	dir := f.shardDir(shard)
	names, err := f.disk.list(dir)
	if err != nil {
		return yield(Copy{}, &UnlistedError{error: err, shard: shard})
	}
	for _, name := range names {
		if strings.HasSuffix(name, tempSuffix) && !strings.HasPrefix(name, f.tempPrefix) {
			_ = f.remove(shard, filepath.Join(dir, name)) // the next walk tries again
		} else if c, err := ParseCopy(name); err == nil && c.Digest[0] == shard && !yield(c, nil) {
			return false
		}
	}
	return true
}
