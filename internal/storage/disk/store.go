// Package disk keeps copies of segments on one disk.
//
// A copy is a file of its own, unless it is so small that a file's metadata would cost more
// than its bytes: then it is appended to a pack. Either way it is synced before Put returns,
// and since disks rot all the same, every read is checked.
package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// MaxSegment is the size of the largest segment that a store takes.
const MaxSegment = 256 << 20

const (
	layout   = "v1"
	packsDir = "packs"
)

// What a read can find instead of a copy.
var (
	ErrMissing = errors.New("no such copy")
	ErrCorrupt = errors.New("bytes do not match their hash")
)

// Config describes a store.
type Config struct {
	Dir string
	// PrewarmFloor is the free space in bytes that prewarm leaves. Zero is the default rule.
	PrewarmFloor uint64
	FS           vfs.FS // nil is the operating system's
	Log          *slog.Logger
}

// Store is the copies of one node. It is safe for concurrent use.
type Store struct {
	disk    disk
	log     *slog.Logger
	folder  *folder
	files   *files
	packs   *packs
	monitor *monitor
	removed removals
	stored  atomic.Int64 // bytes

	fileSizes fileSizes
}

// Open opens the store in cfg.Dir, or makes an empty one. It reads the newest packs, and no other file.
func Open(cfg Config) (*Store, error) {
	dir, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s := &Store{disk: disk{cmp.Or(cfg.FS, vfs.Default)}, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))}
	root := filepath.Join(dir, layout)
	if err := errors.Join(s.disk.makeDir(dir), s.disk.makeDir(root)); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s.folder = &folder{disk: s.disk, path: root}
	if err := s.folder.check(); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s.packs, err = openPacks(s.disk, filepath.Join(root, packsDir), s.log)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s.files = newFiles(s.disk, root)
	s.monitor = newMonitor(s, cfg.PrewarmFloor)
	_ = s.syncRemovals(0) // those of the last process; if this fails, each Purge tries again and reports it
	return s, nil
}

// awaitIndex returns once it is known where a copy lies. Just after a start, that takes a wait only for one that is
// neither a file nor in the newest packs, and a viewer's read of it goes to the other holder meanwhile.
func (s *Store) awaitIndex(c Copy) {
	select {
	case <-s.packs.indexed:
		return
	default:
	}
	if _, packed := s.packs.find(c); packed {
		return
	}
	if _, err := s.disk.Stat(s.files.path(c)); err != nil {
		<-s.packs.indexed
	}
}

// Put stores a copy, in place of any damaged one. Once it returns nil the copy survives a
// power cut. It fails at once on a disk that is full or stalled.
func (s *Store) Put(c Copy, body []byte) error {
	if len(body) > MaxSegment {
		return fmt.Errorf("store %s: %d bytes is over the limit of %d", c.Key, len(body), MaxSegment)
	}
	if media.Sum(body) != c.Digest {
		return fmt.Errorf("store %s: %w", c.Key, ErrCorrupt)
	}
	if len(body) <= maxPacked {
		<-s.packs.indexed
	}
	err := s.monitor.write(func() error {
		// A copy that is in a pack is rewritten to one, since a read looks there first.
		if _, packed := s.packs.find(c); packed || s.packs.takes(len(body)) {
			return s.packs.put(c, body)
		}
		s.fileSizes.add(len(body))
		return s.files.put(c, body)
	})
	if err != nil {
		return fmt.Errorf("store %s: %w", c.Key, err)
	}
	s.stored.Add(int64(len(body)))
	return nil
}

// Get reads a copy and checks its hash.
func (s *Store) Get(c Copy) ([]byte, error) {
	body, err := s.Read(c, 0)
	if err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}

// Read is Get into a buffer that the caller releases. Given the copy's checksum, it checks by that.
func (s *Store) Read(c Copy, quick media.Checksum) (body *buffer.Buffer, err error) {
	s.awaitIndex(c)
	err = s.monitor.watch(func() error {
		small, packed, err := s.packs.get(c)
		body = buffer.Of(small)
		if !packed {
			body, err = s.disk.readBuffer(s.files.path(c))
		}
		return err
	})
	if err == nil && !c.Digest.Matches(body.Bytes(), quick) {
		err = ErrCorrupt
	}
	if err != nil {
		return nil, readError(c, err)
	}
	return body, nil
}

func readError(c Copy, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist):
		err = ErrMissing
	}
	return fmt.Errorf("read %s: %w", c.Key, err)
}

// Size gives a copy's length without reading it, or ErrMissing.
func (s *Store) Size(c Copy) (size uint32, err error) {
	s.awaitIndex(c)
	if at, packed := s.packs.find(c); packed {
		return uint32(at.size), nil
	}
	err = s.monitor.watch(func() error {
		info, err := s.disk.Stat(s.files.path(c))
		if err == nil {
			size = uint32(info.Size())
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = ErrMissing
	}
	return size, err
}

// Remove deletes a copy, if it is there. Until the next Purge, a restart may bring it back.
func (s *Store) Remove(c Copy) error {
	<-s.packs.indexed          // or an older pack could bring it back
	size, _ := s.Size(c)       // what has no size frees nothing
	s.stored.Add(-int64(size)) // first, or a Recount that has missed the copy would lose it twice
	defer s.removed.add(c.Key.Title)
	s.packs.forget(c)
	if err := s.monitor.watch(func() error { return s.files.remove(c.Digest[0], s.files.path(c)) }); err != nil {
		s.stored.Add(int64(size))
		return fmt.Errorf("remove %s: %w", c.Key, err)
	}
	return nil
}

// Empty reports whether the store holds no copy. One that can't be listed is not empty.
func (s *Store) Empty() bool {
	if s.packs.hasOver(0) {
		return false
	}
	for range s.All() {
		return false
	}
	return true
}

// Rediscover takes up the packs that the store does not know of, such as those in a folder that was
// away for a while. It fails if there is one that it can't read, or with ErrAway.
func (s *Store) Rediscover() error {
	return errors.Join(s.monitor.watch(s.folder.check), s.packs.discover(s.monitor.watch))
}

// Compact frees the space of removed copies in packs, and notices packs that have vanished.
// It is cheap when there is nothing to do.
func (s *Store) Compact() error { return s.compact(0.5, func(time.Duration) error { return nil }) }

// Purge is Compact, but leaves no byte of a removed copy in any file, even after a power cut. That can mean
// rewriting every pack, so it calls rest after each, with the time that it took, and stops if that fails.
func (s *Store) Purge(rest func(took time.Duration) error) error {
	covered := s.removed.count()
	if err := s.compact(0, rest); err != nil {
		return err
	}
	return s.syncRemovals(covered)
}

// syncRemovals makes so many of this process's removals durable, and all of earlier ones.
func (s *Store) syncRemovals(covered uint64) error {
	syncDir := func(dir string) error {
		if err := s.monitor.watch(func() error { return s.disk.syncDir(dir) }); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("sync the removal of copies: %w", err)
		}
		return nil
	}
	err := cmp.Or(syncDir(filepath.Join(s.files.root, packsDir)), s.files.syncRemovals(syncDir))
	if errors.Is(err, syscall.EROFS) {
		return s.removed.readOnly(err)
	}
	if err == nil {
		s.removed.synced(covered)
	}
	return err
}

func (s *Store) compact(waste float64, rest func(time.Duration) error) error {
	<-s.packs.indexed
	if err := s.packs.compact(waste, s.monitor.watch, rest); err != nil {
		return fmt.Errorf("compact packs: %w", err)
	}
	return nil
}

// All lists the copies in random order, so that walks which are cut short still cover the store
// between them. It yields an error for a folder that it can't read, and carries on.
func (s *Store) All() iter.Seq2[Copy, error] {
	return func(yield func(Copy, error) bool) {
		<-s.packs.indexed
		for _, c := range s.packs.list() {
			if !yield(c, nil) {
				return
			}
		}
		s.files.walk(func(c Copy, err error) bool {
			_, listed := s.packs.find(c)
			return listed || yield(c, err)
		})
	}
}
