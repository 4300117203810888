// Package store keeps segment files on one disk.
//
// A file under a copy's name is whole and was synced before it got that name. Disks rot all
// the same, so every read checks the hash. There is no index to lose or to rebuild: a copy is
// at v1/<first byte of its digest>/<its name>.
package store

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/media"
)

// MaxSegment is the size of the largest segment that a store takes.
const MaxSegment = 256 << 20

const (
	layout     = "v1"
	shards     = 256
	tempSuffix = ".tmp"
)

// What a read can find instead of a copy.
var (
	ErrMissing = errors.New("no such copy")
	ErrCorrupt = errors.New("bytes do not match their hash")
)

// Config describes a store.
type Config struct {
	Dir string
	// PrewarmFloor is the free space in bytes below which the disk is tight. Zero picks a
	// share of the disk.
	PrewarmFloor uint64
	FS           vfs.FS // nil is the operating system's
	Log          *slog.Logger
}

// Store is the segment files of one node. It is safe for concurrent use.
type Store struct {
	fs      vfs.FS
	root    string
	log     *slog.Logger
	disk    *monitor
	durable [shards]atomic.Bool // the shard's folder is known to survive a power cut
	// tempPrefix tells this process's unfinished files from those that a crash left.
	tempPrefix string
	temps      atomic.Uint64
}

// Open opens the store in cfg.Dir, or makes an empty one. It reads no segment.
func Open(cfg Config) (*Store, error) {
	dir, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s := &Store{
		fs:         cmp.Or(cfg.FS, vfs.Default),
		root:       filepath.Join(dir, layout),
		log:        cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		tempPrefix: strconv.FormatUint(rand.Uint64(), 36) + "-",
	}
	if err := errors.Join(s.makeDir(dir), s.makeDir(s.root)); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s.disk = newMonitor(s, cfg.PrewarmFloor)
	return s, nil
}

// makeDir creates a folder and any missing parents, durably. It syncs a folder that exists
// too, since whoever made it may have died before doing so.
func (s *Store) makeDir(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := s.fs.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := s.makeDir(parent); err != nil {
			return err
		}
	}
	if err := s.fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return s.syncDir(parent)
}

func (s *Store) syncDir(dir string) error {
	d, err := s.fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (s *Store) shardDir(shard byte) string {
	return filepath.Join(s.root, hex.EncodeToString([]byte{shard}))
}

func (s *Store) path(c Copy) string { return filepath.Join(s.shardDir(c.Digest[0]), c.String()) }

// Put stores a copy, in place of any damaged one. Once it returns nil the copy survives a
// power cut. It fails at once on a disk that is full or stalled.
func (s *Store) Put(c Copy, body []byte) error {
	if len(body) > MaxSegment {
		return fmt.Errorf("store %s: %d bytes is over the limit of %d", c.Key, len(body), MaxSegment)
	}
	if media.Sum(body) != c.Digest {
		return fmt.Errorf("store %s: %w", c.Key, ErrCorrupt)
	}
	if err := s.disk.write(func() error { return s.put(c, body) }); err != nil {
		return fmt.Errorf("store %s: %w", c.Key, err)
	}
	return nil
}

func (s *Store) put(c Copy, body []byte) error {
	dir, durable := s.shardDir(c.Digest[0]), &s.durable[c.Digest[0]]
	if durable.Load() {
		if err := s.writeFile(dir, c.String(), body); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		durable.Store(false) // the folder was deleted under us
	}
	if err := s.makeDir(dir); err != nil {
		return err
	}
	durable.Store(true)
	return s.writeFile(dir, c.String(), body)
}

// writeFile syncs before it renames, so that a crash can't put a torn file over a good one.
func (s *Store) writeFile(dir, name string, body []byte) error {
	temp := filepath.Join(dir, s.tempPrefix+strconv.FormatUint(s.temps.Add(1), 10)+tempSuffix)
	f, err := s.fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(body, 0); err == nil { // unlike Write, it may not modify body
		err = f.Sync()
	}
	if err = cmp.Or(err, f.Close()); err == nil {
		err = s.fs.Rename(temp, filepath.Join(dir, name))
	}
	if err != nil {
		_ = s.fs.Remove(temp) // or else All does, after a restart
		return err
	}
	return s.syncDir(dir)
}

// Get reads a copy and checks its hash.
func (s *Store) Get(c Copy) (body []byte, err error) {
	err = s.disk.watch(func() error {
		body, err = s.readFile(s.path(c))
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = ErrMissing
	case err == nil && media.Sum(body) != c.Digest:
		err = ErrCorrupt
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", c.Key, err)
	}
	return body, nil
}

func (s *Store) readFile(path string) ([]byte, error) {
	f, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > MaxSegment {
		return nil, ErrCorrupt
	}
	body := make([]byte, info.Size())
	_, err = io.ReadFull(f, body)
	return body, err
}

// Has reports whether a copy's file is there and of the right size, without reading it.
func (s *Store) Has(c Copy, size uint32) (bool, error) {
	info, err := s.fs.Stat(s.path(c))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && info.Size() == int64(size), err
}

// Remove deletes a copy, if it is there. A power cut may bring it back.
func (s *Store) Remove(c Copy) error {
	if err := s.fs.Remove(s.path(c)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", c.Key, err)
	}
	return nil
}

// All lists the copies, a 256th of them in memory at a time. It starts at a random place, so
// that walks which are cut short still cover the store between them. On the way it deletes
// unfinished files of earlier processes. It yields an error for a folder that it can't read,
// and carries on.
func (s *Store) All() iter.Seq2[Copy, error] {
	return func(yield func(Copy, error) bool) {
		folders, err := s.list(s.root)
		if err != nil && !yield(Copy{}, err) {
			return
		}
		for _, i := range rand.Perm(len(folders)) {
			if shard, err := hex.DecodeString(folders[i]); err == nil && len(shard) == 1 && !s.walk(shard[0], yield) {
				return
			}
		}
	}
}

func (s *Store) walk(shard byte, yield func(Copy, error) bool) bool {
	dir := s.shardDir(shard)
	names, err := s.list(dir)
	if err != nil {
		return yield(Copy{}, err)
	}
	for _, name := range names {
		if strings.HasSuffix(name, tempSuffix) && !strings.HasPrefix(name, s.tempPrefix) {
			_ = s.fs.Remove(filepath.Join(dir, name)) // the next walk tries again
		} else if c, err := ParseCopy(name); err == nil && c.Digest[0] == shard && !yield(c, nil) {
			return false
		}
	}
	return true
}

func (s *Store) list(dir string) ([]string, error) {
	names, err := s.fs.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list copies: %w", err)
	}
	return names, nil
}
