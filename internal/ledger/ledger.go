package ledger

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/member"
)

// Ledger is one node's replica. It is safe for concurrent use.
//
// Its content is a pure function of the log: no rule reads a clock, a map's order or anything else
// that differs between nodes. Whatever Applied covers is visible to every later read.
type Ledger struct {
	db     store
	state  atomic.Pointer[state]
	titles atomic.Pointer[titleCache]

	writing  sync.Mutex // held by Apply and Restore, and guards what follows
	windows  windowCache
	watchers []func(Change)

	flushed   atomic.Uint64 // an index through which the store is known to be durable
	snapshots sync.Map      // the *snapshotReader values that are still open
}

// Change tells a watcher what an entry or a restore did.
type Change struct {
	Index    member.LogIndex
	Saved    []media.Key // segments that got their record
	Moved    []media.Key // segments whose holders changed
	Boots    bool
	Settings bool
	Catalog  bool
	Restored bool // anything may have changed, and the lists above are empty
}

// Open opens the ledger in dir, or makes an empty one.
func Open(dir string, log *slog.Logger) (*Ledger, error) { return open(vfs.Default, dir, log) }

func open(fs vfs.FS, dir string, log *slog.Logger) (*Ledger, error) {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	db, err := openPebble(fs, dir, log)
	if err != nil {
		return nil, fmt.Errorf("open ledger %s: %w", dir, err)
	}
	s, err := loadState(db)
	if err != nil {
		_ = db.close()
		return nil, fmt.Errorf("open ledger %s: %w", dir, err)
	}
	return newLedger(db, s), nil
}

// OpenMemory makes an empty ledger that follows the same rules with no disk and no goroutine.
func OpenMemory() *Ledger { return newLedger(&memoryStore{tree: newTree()}, newState()) }

func newLedger(db store, s *state) *Ledger {
	l := &Ledger{db: db}
	l.reset(s)
	return l
}

// reset adopts a state that is already durable.
func (l *Ledger) reset(s *state) {
	l.windows = windowCache{}
	l.titles.Store(newTitleCache())
	l.flushed.Store(uint64(s.applied))
	l.state.Store(s)
}

// Watch has f called after each command or restore, in order, once its effects can be read.
// f may read the ledger. It holds up the log, so it must not block.
func (l *Ledger) Watch(f func(Change)) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.watchers = append(l.watchers, f)
}

func (l *Ledger) announce(c Change) {
	for _, f := range l.watchers {
		f(c)
	}
}

// Flush makes everything applied so far durable, and says through which index. The log may be
// compacted up to there and no further.
func (l *Ledger) Flush() (member.LogIndex, error) {
	applied := l.Applied()
	if uint64(applied) == l.flushed.Load() {
		return applied, nil
	}
	if err := l.db.flush(); err != nil {
		return 0, fmt.Errorf("flush ledger: %w", err)
	}
	l.flushed.Store(uint64(applied))
	return applied, nil
}

// Close ends open snapshots and releases the store. It does not flush: the log replays the rest.
func (l *Ledger) Close() error {
	l.snapshots.Range(func(r, _ any) bool {
		_ = r.(*snapshotReader).Close()
		return true
	})
	return l.db.close()
}
