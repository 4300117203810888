// Package ledger is the state machine that Raft replicates. It holds the catalogue of titles, the cluster's
// settings, and a record of each saved segment: its hash, and the nodes that hold a copy.
//
// Every node has a whole replica, in Pebble. To change it, a node sends a Command through package commit,
// and every replica then runs that command in Apply. Three invariants hold:
//
//   - Replicas that have applied the same entries have the same content.
//   - A segment's first hash is final. Only its holders may change, and it outlasts them all (prune.go).
//   - A worker's claim is recorded only with valid receipts from two nodes, and only in the Raft term of
//     its lease.
//
// Where to read:
//
//   - command.go and apply.go: what an entry can say, and how a segment comes to be saved.
//   - read.go and titles.go: lookups. recent.go and coverage.go keep the common ones off the disk.
//   - catalog.go, import.go, edit.go, tracks.go and delete.go: the rules of the catalogue.
//   - decided.go, place.go, nonces.go, idempotent.go and staged.go: commands that are late, repeated or too
//     large for one entry.
//   - trail.go, stamps.go, forks.go and merging.go: joining a backup with the ledger after a recovery.
//   - schema.go and store.go: the keys and values. version.go and replay.go: entries of older releases.
package ledger

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Ledger is one node's replica. It is safe for concurrent use.
//
// Its content is a pure function of the log: no rule reads a clock, a map's order or anything else
// that differs between nodes. Whatever Applied covers is visible to every later read.
type Ledger struct {
	// lastTerm is that of the last entry that this process applied.
	lastTerm atomic.Uint64

	db       store
	state    atomic.Pointer[state]
	shares   atomic.Pointer[decodedShares]
	titles   *titleCache
	recent   recent
	coverage coverages
	changes  changeLog

	writing  sync.Mutex      // held to write to the store, and guards what follows
	stored   member.LogIndex // the last entry that the store has
	watchers []func(Change)

	flushed   atomic.Uint64 // an index through which the store is known to be durable
	snapshots sync.Map      // the *snapshotReader values that are still open
	damaged   <-chan struct{}
	alarm     *damageAlarm // nil if the ledger has no disk

	memoryLimit uint64 // see maxInMemory

	overlay  *overlay        // nil unless the ledger is InMemory
	openedAt member.LogIndex // all that is durable, if it is
}

// Change tells a watcher what an entry or a restore did.
type Change struct {
	Index    member.LogIndex
	Saved    []media.Key     // segments that got their record
	Moved    []media.Key     // segments whose holders changed
	Titles   []media.TitleID // revisions that were added, changed or deleted, some perhaps twice
	Altered  []Setting       // those that got another value, with that value, whether or not they count as Settings
	Boots    bool
	Settings bool
	Shares   bool
	Catalog  bool
	Deleted  bool
	Pruned   bool // some copies are no longer needed
	Restored bool // anything may have changed, and the lists above are empty
}

// staggered gives a size from three quarters to five quarters of the usual one. Every node applies
// the same writes, so with equal buffers all nodes of a machine would empty them at the same instant.
func staggered(dir string, usual int) int {
	return usual*3/4 + int(crc32.ChecksumIEEE([]byte(dir))%uint32(usual/2))
}

// Open opens the ledger in dir, or makes an empty one. See ErrDamaged.
func Open(dir string, log *slog.Logger) (*Ledger, error) { return open(vfs.Default, dir, log) }

// OpenOn is Open on a given file system.
func OpenOn(fs vfs.FS, dir string, log *slog.Logger) (*Ledger, error) { return open(fs, dir, log) }

func open(fs vfs.FS, dir string, log *slog.Logger) (*Ledger, error) {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	l, err := load(fs, dir, log)
	if isDamage(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open ledger %s: %w", dir, err)
	}
	return l, nil
}

func load(fs vfs.FS, dir string, log *slog.Logger) (*Ledger, error) {
	alarm := newDamageAlarm(fs, dir)
	if alarm.raisedBefore() {
		return nil, ErrDamaged
	}
	var memory *overlay
	wanted, marks := wantedRoom(fs, dir)
	if !hasRoom(fs, dir, roomToOpen) || !reportsBytes(fs, dir, wanted) {
		log.Error("the disk is full; keeping the ledger's changes in memory until it has room")
		var err error
		memory, err = newOverlay(fs, dir)
		if err != nil {
			return nil, markUnreadable(err)
		}
		memory.wanted.Store(wanted)
		fs = memory
	}
	for _, mark := range marks {
		_ = fs.Remove(mark) // one that stays only sends the ledger to memory sooner
	}
	db, err := openPebble(fs, dir, log, alarm)
	if err != nil {
		return nil, err
	}
	s, err := loadState(db)
	if err != nil {
		_ = db.close()
		return nil, err
	}
	l := newLedger(db, s, staggered(dir, recentRecords))
	l.alarm, l.damaged, l.overlay, l.openedAt = alarm, alarm.raised, memory, s.applied
	return l, nil
}

// OpenMemory makes an empty ledger that follows the same rules with no disk and no goroutine.
func OpenMemory() *Ledger { return newLedger(&memoryStore{tree: newTree()}, newState(), 8) }

func newLedger(db store, s *state, recentLimit int) *Ledger {
	l := &Ledger{db: db, memoryLimit: maxInMemory, titles: newTitleCache(), recent: recent{records: map[media.Key]Record{}, limit: recentLimit}}
	l.reset(s)
	return l
}

// reset adopts a state that is already durable.
func (l *Ledger) reset(s *state) {
	l.recent.clear()
	l.stored = s.applied
	l.coverage.clear()
	l.titles.forget(nil, true)
	l.changes.restart(s.catalogVersion)
	l.flushed.Store(uint64(s.applied))
	s.subjects.after = s.applied
	l.state.Store(s)
}

// Watch has f called after each command or restore, in order, once its effects can be read.
// f may look things up, but not Scan. It holds up the log, so it must not block.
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

func (l *Ledger) newBatch(extra int) batch {
	const tallySize, recordSize = 4096, 64
	return l.db.newBatch(tallySize + len(l.recent.records)*recordSize + extra)
}

// write brings the store up to state s, with a batch that holds what else has changed.
func (l *Ledger) write(b batch, s *state) error {
	l.recent.writeTo(b)
	b.set([]byte{spaceTally}, s.encodeTally())
	if err := b.commit(); err != nil {
		return err
	}
	l.stored = s.applied
	l.recent.clear()
	return nil
}

// writeApplied brings the store up to the last entry applied.
func (l *Ledger) writeApplied() error {
	if s := l.state.Load(); s.applied != l.stored {
		return l.write(l.newBatch(0), s)
	}
	return nil
}

// catchUpStore is writeApplied for those who don't hold the lock. It says how far the store now is.
func (l *Ledger) catchUpStore() (member.LogIndex, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.Applied(), l.writeApplied()
}

// Flush makes everything applied so far durable, and says through which index. The log may be
// compacted up to there and no further.
func (l *Ledger) Flush() (member.LogIndex, error) {
	applied, err := l.catchUpStore()
	if err == nil && uint64(applied) != l.flushed.Load() {
		err = l.db.flush()
	}
	if err != nil {
		return 0, fmt.Errorf("flush ledger: %w", err)
	}
	l.flushed.Store(uint64(applied))
	if l.InMemory() {
		return l.openedAt, nil
	}
	return applied, nil
}

// Close ends open snapshots and releases the store. It does not flush: the log replays the rest.
func (l *Ledger) Close() error {
	l.snapshots.Range(func(r, _ any) bool {
		_ = r.(*snapshotReader).Close()
		return true
	})
	l.writing.Lock()
	defer l.writing.Unlock()
	l.coverage.clear()
	return l.db.close()
}
