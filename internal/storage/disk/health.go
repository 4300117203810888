package disk

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/storage/room"
)

const (
	// stallAfter is far beyond a disk that is merely slow, which hedges get around.
	stallAfter = 5 * time.Second
	probeEvery = time.Second
	// idleProbeEvery bounds how long a disk that has no work can hang unnoticed.
	idleProbeEvery = 10 * time.Second
	probeName      = "probe"
	probeSize      = 4 << 10
	// maxOperations bounds the threads that a stuck disk can hold.
	maxOperations = 256
)

// Why a disk takes no work.
var (
	ErrFull    = errors.New("disk full")
	ErrStalled = errors.New("disk stalled")
)

// Health never waits for the disk. A fault clears by itself, provided that Health is polled.
func (s *Store) Health() room.Disk { return s.monitor.health() }

// Space is the file system's room as of the last Health, which keeps it measured.
func (s *Store) Space() room.Space {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	return s.monitor.bytes
}

// Recount sets the bytes that the copies take, from a walk over all of them. Until the next one,
// Put and Remove keep the figure about right.
func (s *Store) Recount(bytes uint64) { s.stored.Store(int64(bytes)) }

// Stalled reports whether some operation has been waiting on the disk for too long.
func (s *Store) Stalled() bool {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	return s.monitor.stalled()
}

// Hangs is Stalled, after a write that tests the disk now. An idle disk could otherwise have hung unnoticed.
func (s *Store) Hangs() bool {
	const poll = 10 * time.Millisecond
	for !s.monitor.beginProbe() {
		if s.Stalled() {
			return true
		}
		time.Sleep(poll)
	}
	probed := make(chan struct{})
	go func() {
		defer close(probed)
		s.monitor.probe(true)
	}()
	for !s.Stalled() {
		select {
		case <-probed:
			return false
		case <-time.After(poll):
		}
	}
	return true
}

// OutOfFiles reports whether an operation failed for want of a file descriptor, which is no fault
// of the disk or of a copy.
func OutOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func outOfRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// monitor judges a disk by the operations that pass through it, and has no timer of its own.
type monitor struct {
	store *Store

	mu      sync.Mutex
	running map[uint64]time.Time // when each unfinished operation began
	serial  uint64
	failure error      // of the last write
	space   room.Disk  // with no fault; its total is zero if unknown
	bytes   room.Space // whatever the inodes allow
	// fewInodes says that those which are left are kept for the ledger.
	fewInodes bool
	probing   bool
	probed    time.Time
	wrote     time.Time // when a write last ended
	logged    string
}

func newMonitor(s *Store, prewarmFloor uint64) *monitor {
	m := &monitor{store: s, running: map[uint64]time.Time{}, wrote: time.Now()}
	m.space = room.Disk{Volume: volumeOf(s.disk, s.files.root), PrewarmFloor: prewarmFloor}
	m.measure()
	return m
}

// watch runs an operation, and counts it towards a stall while it lasts.
func (m *monitor) watch(operation func() error) error {
	m.mu.Lock()
	if len(m.running) >= maxOperations {
		m.mu.Unlock()
		return ErrStalled
	}
	m.serial++
	id := m.serial
	m.running[id] = time.Now()
	m.mu.Unlock()

	err := operation()

	m.mu.Lock()
	delete(m.running, id)
	m.mu.Unlock()
	return err
}

func (m *monitor) write(operation func() error) error {
	if m.store.Stalled() {
		return ErrStalled
	}
	return m.watch(func() error {
		if !m.measure() {
			return ErrFull
		}
		err := operation()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.wrote = time.Now()
		switch {
		case outOfRoom(err):
			m.failure = ErrFull
		case errors.Is(err, syscall.ENAMETOOLONG), OutOfFiles(err): // says nothing about the disk
		case err != nil:
			m.failure = fmt.Errorf("disk failing: %w", err)
		default:
			m.failure = nil
		}
		return err
	})
}

// measure reads the free space, and reports whether there is room for copies.
func (m *monitor) measure() bool {
	usage, _ := m.store.disk.GetDiskUsage(m.store.files.root) // if unknown, writes will tell
	inodes := inodesOf(m.store.disk, m.store.files.root)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.space.Free, m.space.Total = inodes.limit(usage.AvailBytes, usage.TotalBytes, m.store.fileSizes.mean())
	m.bytes = room.Space{Volume: m.space.Volume, Free: usage.AvailBytes, Total: usage.TotalBytes}
	m.fewInodes = inodes.few()
	return !m.full()
}

func (m *monitor) full() bool { return m.space.Full() || m.fewInodes }

func (m *monitor) stalled() bool {
	now := time.Now()
	for _, began := range m.running {
		if now.Sub(began) > stallAfter {
			return true
		}
	}
	return false
}

func (m *monitor) health() room.Disk {
	m.mu.Lock()
	if !m.probing && time.Since(m.probed) >= probeEvery {
		m.probing = true
		go m.probe(m.failure != nil || time.Since(m.wrote) >= idleProbeEvery)
	}
	h := m.space
	h.Stored = uint64(max(0, m.store.stored.Load()))
	switch {
	case m.stalled():
		h.Fault, h.Stalled = ErrStalled.Error(), true
	case m.full():
		h.Fault = ErrFull.Error()
	case m.failure != nil:
		h.Fault = m.failure.Error()
	}
	changed := (h.Fault == "") != (m.logged == "")
	m.logged = h.Fault
	fewInodes := m.fewInodes
	m.mu.Unlock()

	if changed && h.Fault != "" {
		m.store.log.Error("the disk takes no more copies", "fault", h.Fault, "free_bytes", h.Free, "few_inodes", fewInodes)
	} else if changed {
		m.store.log.Info("the disk takes copies again")
	}
	return h
}

// beginProbe reports false if one is under way.
func (m *monitor) beginProbe() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	wasIdle := !m.probing
	m.probing = true
	return wasIdle
}

// probe may try a write of its own, since nobody sends work to a sick disk.
func (m *monitor) probe(write bool) {
	_ = m.watch(func() error { m.measure(); return nil }) // it fails only on a disk known to be stalled
	if s := m.store; write {
		_ = m.write(func() error { // which keeps the result
			if err := s.disk.makeDir(s.files.root); err != nil {
				return err
			}
			return s.files.write(s.files.root, probeName, make([]byte, probeSize))
		})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.probing, m.probed = false, time.Now()
}
