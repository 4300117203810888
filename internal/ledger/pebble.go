package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	cacheBytes    = 16 << 20 // memtables included; taken only as blocks are read
	memtableBytes = 4 << 20

	restoreTableBytes = 16 << 20
	retryPause        = 100 * time.Millisecond
)

// pebbleStore keeps the ledger on disk. It has no write-ahead log: after a crash it holds some
// prefix of its batches, and the Raft log supplies the rest.
type pebbleStore struct {
	db      *pebble.DB
	options *pebble.Options
	staging string // where replace builds tables
	seal    *seal

	// Pebble drops the old tables a moment before it makes the new ones visible. Reads hold swap
	// while they take their view, so that none finds the store empty.
	swap sync.RWMutex

	// Pebble panics if it is used after Close, so close waits for users and turns new ones away.
	mu      sync.Mutex
	closing chan struct{}
	users   sync.WaitGroup
}

func openPebble(fs vfs.FS, dir string, log *slog.Logger, alarm *damageAlarm) (*pebbleStore, error) {
	seal := newSeal(log, alarm.raiseUnmarked)
	complain := rate.Sometimes{Interval: 10 * time.Second}
	rotted := func(err error) {
		complain.Do(func() { log.Error("the ledger has rotted", "error", err) })
		alarm.raise()
	}
	options := &pebble.Options{
		FS:                    seal.over(watchedFS{fs, rotted}),
		Logger:                pebbleLog{log, seal},
		FormatMajorVersion:    pebble.FormatFlushableIngestExcises, // the last with row blocks, which compact faster
		DisableWAL:            true,
		CacheSize:             cacheBytes,
		MemTableSize:          uint64(staggered(dir, memtableBytes)),
		L0CompactionThreshold: 8,
		LBaseMaxBytes:         16 << 20,
		L0StopWritesThreshold: 64,
		DisableTableStats:     true,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				complain.Do(func() { log.Error("the ledger cannot write to its disk", "error", err) })
				seal.stopIfAbandoned()
				time.Sleep(retryPause) // Pebble retries at once, which on a full disk would burn a core
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { rotted(fmt.Errorf("%s: %w", info.Path, info.Details)) },
		},
	}
	// The bulk of the ledger is digests, which don't compress.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.DisableIngestAsFlushable = func() bool { return true } // it needs a write-ahead log
	options.EnsureDefaults()

	s := &pebbleStore{options: options, seal: seal, staging: fs.PathJoin(dir, "staging"), closing: make(chan struct{})}
	var err error
	s.db, err = seal.open(dir, options)
	if err != nil {
		return nil, err
	}
	if err := fs.RemoveAll(s.staging); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// enter admits a user, who must call users.Done.
func (s *pebbleStore) enter() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed() {
		return ErrClosed
	}
	s.users.Add(1)
	return nil
}

func (s *pebbleStore) closed() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

func (s *pebbleStore) close() error {
	s.mu.Lock()
	if s.closed() {
		s.mu.Unlock()
		return nil
	}
	close(s.closing)
	s.mu.Unlock()
	s.users.Wait()
	defer close(s.seal.closed)
	if err := s.db.Close(); s.seal.err() == nil { // the seal fails Pebble's last writes too
		return err
	}
	return nil
}

func (s *pebbleStore) get(key []byte) ([]byte, bool, error) {
	if err := s.enter(); err != nil {
		return nil, false, err
	}
	defer s.users.Done()
	s.swap.RLock()
	defer s.swap.RUnlock()
	value, release, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	return value, true, release.Close()
}

func (s *pebbleStore) flush() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	done, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
		return s.seal.err()
	case <-s.seal.sealed:
		return errSealed
	case <-s.closing:
		return ErrClosed
	}
}

func (s *pebbleStore) open(lo, hi []byte) (cursor, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	s.swap.RLock()
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	s.swap.RUnlock()
	if err != nil {
		s.users.Done()
		return nil, err
	}
	return &pebbleCursor{store: s, it: it}, nil
}

type pebbleCursor struct {
	store   *pebbleStore
	it      *pebble.Iterator
	started bool
}

func (c *pebbleCursor) next() (key, value []byte, ok bool) {
	if c.started {
		ok = c.it.Next()
	} else {
		ok, c.started = c.it.First(), true
	}
	if !ok {
		return nil, nil, false
	}
	value, err := c.it.ValueAndErr() // the iterator keeps the error for close
	return c.it.Key(), value, err == nil
}

func (c *pebbleCursor) seek(key []byte) ([]byte, bool, error) {
	c.started = true
	if !c.it.SeekGE(key) || !bytes.Equal(c.it.Key(), key) {
		return nil, false, c.it.Error()
	}
	value, err := c.it.ValueAndErr()
	return value, err == nil, err
}

func (c *pebbleCursor) close() error {
	defer c.store.users.Done()
	return c.it.Close()
}

func (s *pebbleStore) newBatch(size int) batch {
	return pebbleBatch{s, s.db.NewBatchWithSize(size)}
}

// pebbleBatch is not indexed, and only an indexed batch can fail to take a write.
type pebbleBatch struct {
	store *pebbleStore
	batch *pebble.Batch
}

func (b pebbleBatch) set(key, value []byte) { _ = b.batch.Set(key, value, nil) }
func (b pebbleBatch) remove(key []byte)     { _ = b.batch.Delete(key, nil) }

func (b pebbleBatch) commit() error {
	if err := b.store.enter(); err != nil {
		return err
	}
	defer b.store.users.Done()
	if err := b.store.seal.err(); err != nil { // or it might wait for a flush
		return err
	}
	return errors.Join(b.batch.Commit(pebble.NoSync), b.batch.Close())
}

// replace writes the pairs straight into tables, which skips the memtable and every compaction,
// and then has Pebble trade all that it holds for them in one step.
func (s *pebbleStore) replace(fill func(put func(key, value []byte) error) error) (err error) {
	fs := s.options.FS
	if err := fs.MkdirAll(s.staging, 0o700); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fs.RemoveAll(s.staging)) }()

	tables := tableWriter{store: s}
	if err := errors.Join(fill(tables.put), tables.finish()); err != nil {
		return err
	}
	if err := s.flush(); err != nil { // or readers would wait for it below
		return err
	}
	if err := s.enter(); err != nil {
		return err
	}
	defer s.users.Done()
	s.swap.Lock()
	defer s.swap.Unlock()
	everything := pebble.KeyRange{Start: firstKey, End: lastKey}
	_, err = s.db.IngestAndExcise(context.Background(), tables.paths, nil, nil, everything)
	return cmp.Or(err, s.seal.err())
}

// tableWriter spreads ascending pairs over synced tables of a bounded size.
type tableWriter struct {
	store   *pebbleStore
	paths   []string
	current *sstable.Writer
	size    int
}

func (w *tableWriter) put(key, value []byte) error {
	if w.current == nil {
		options := w.store.options
		path := options.FS.PathJoin(w.store.staging, fmt.Sprintf("%06d.sst", len(w.paths)))
		file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.paths = append(w.paths, path)
		format := options.MakeWriterOptions(len(options.Levels)-1, options.FormatMajorVersion.MaxTableFormat())
		w.current = sstable.NewWriter(objstorageprovider.NewFileWritable(file), format)
	}
	if err := w.current.Set(key, value); err != nil {
		return err
	}
	w.size += len(key) + len(value)
	if w.size >= restoreTableBytes {
		return w.finish()
	}
	return nil
}

func (w *tableWriter) finish() error {
	table := w.current
	if table == nil {
		return nil
	}
	w.current, w.size = nil, 0
	return table.Close()
}

type pebbleLog struct {
	log  *slog.Logger
	seal *seal
}

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf returns only after a failure of the manifest, which Pebble then gives to its caller.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	if why := fmt.Sprintf(format, args...); !manifestFailure.MatchString(why) {
		panic("ledger: " + why)
	}
	l.seal.set()
	l.seal.stopIfAbandoned()
}
