// Package wal keeps a node's Raft log, vote and membership on disk.
//
// A Write is one checksummed record and one fdatasync, so it survives a power cut whole or not at
// all. A second sync then notes that it was finished (extent.go).
//
// Segment files are filled with zeros before they are needed: overwriting allocated blocks
// spares each sync a commit of the filesystem's journal, which would wait for every other writer
// on the disk. Nothing is ever rewritten in place; a later record overrides an earlier one.
package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCompacted means that the log no longer holds, or never held, the entries asked for.
var ErrCompacted = errors.New("the log does not hold these entries")

// Log is one node's log. One goroutine at a time may Write; the rest is safe beside it.
type Log struct {
	fs          vfs.FS
	dir         string
	segmentSize int
	lock        io.Closer
	rotted      bool

	// Only the writer uses these.
	file      vfs.File // the last segment's
	extent    vfs.File
	allocated int
	unsure    bool       // a write failed, and the next must cover whatever it left
	spare     chan spare // not nil while the next segment is prepared or waits to be used
	shadow    span       // of the last write
	buf       bytes.Buffer

	mu         sync.Mutex // never held across I/O
	segments   []segment
	outline    outline
	state      State
	membership []byte
	pins       int
}

type segment struct {
	number  uint64
	size    int    // of its good records
	highest uint64 // no entry in it has a higher index
}

// State is the state of the last batch written. It is zero in a new log.
func (l *Log) State() State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// Rotted reports whether Open found damage, and cut the log off there.
func (l *Log) Rotted() bool { return l.rotted }

// Membership is the last membership written.
func (l *Log) Membership() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.membership
}

// Bounds gives the position before the first entry, and that of the last.
func (l *Log) Bounds() (base, last Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outline.base, l.outline.last
}

// At is the position of the entry at index, if it lies within Bounds.
func (l *Log) At(index uint64) (Position, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outline.at(index)
}

// Holds reports whether p is the log's base or one of its entries.
func (l *Log) Holds(p Position) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.outline.holds(p)
}

// Size is the number of bytes in the log.
func (l *Log) Size() (size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		size += s.size
	}
	return size
}

// Write makes the batches durable, all or none. After an error the log is as it was, and the
// same batches may be written again.
func (l *Log) Write(batches ...Batch) error {
	if err := l.advance(); err != nil {
		return fmt.Errorf("start a log segment: %w", err)
	}
	current := l.current()
	l.buf.Reset()
	if current.size == 0 {
		// A segment opens with all that a reader needs once those before it are gone.
		_, last := l.Bounds()
		batches = slices.Insert(slices.Clone(batches), 0, Batch{State: l.State(), Membership: l.Membership(), Prev: last})
		l.buf.WriteString(magic)
		l.buf.WriteByte(version)
	}
	if err := appendRecord(&l.buf, current.number, batches); err != nil {
		return err
	}
	size := l.buf.Len()
	var err error
	if size <= maxShadowed {
		err = l.writeShadow(current.number, current.size, l.buf.Bytes())
	}
	if err == nil {
		_, err = l.file.WriteAt(l.buf.Bytes(), int64(current.size))
	}
	if size > l.segmentSize {
		l.buf = bytes.Buffer{}
	}
	if err == nil {
		err = l.file.SyncData()
	}
	l.unsure = err != nil
	if l.unsure {
		return fmt.Errorf("write the log: %w", err)
	}
	// An extent that is short only hides rot, which is no reason to refuse a write.
	if l.writeExtent(extent{current.number, uint64(current.size + size)}) == nil {
		_ = l.extent.SyncData()
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments[len(l.segments)-1].size += size
	for _, b := range batches {
		l.note(b)
	}
	return nil
}

func (l *Log) current() segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return segment{}
	}
	return l.segments[len(l.segments)-1]
}

// note accounts for a batch of the last segment.
func (l *Log) note(b Batch) {
	l.state = b.State
	if len(b.Membership) > 0 {
		l.membership = b.Membership
	}
	if b.Reset {
		l.outline.reset(b.Prev)
		for i := range l.segments {
			l.segments[i].highest = 0
		}
	}
	if len(b.Entries) > 0 {
		l.outline.replace(b.Prev, b.Entries)
		s := &l.segments[len(l.segments)-1]
		s.highest = max(s.highest, l.outline.last.Index)
	}
}

// Read visits the entries after one index and through another, in order.
func (l *Log) Read(after, through uint64, visit func(Entry) error) error {
	defer l.Pin()()
	l.mu.Lock()
	segments, log := slices.Clone(l.segments), l.outline
	log.starts = slices.Clone(log.starts)
	l.mu.Unlock()
	if after < log.base.Index || through > log.last.Index {
		return ErrCompacted
	}
	for _, s := range segments {
		if after >= through || s.highest <= after {
			continue
		}
		data, err := l.readSegment(s.number, s.size)
		if err != nil {
			return err
		}
		_, _, err = scanSegment(s.number, data, func(b Batch) error {
			for _, e := range b.Entries {
				// An entry that was overridden has a term that the outline no longer has there.
				if e.Index != after+1 || e.Index > through || !log.holds(e.Position()) {
					continue
				}
				if err := visit(e); err != nil {
					return err
				}
				after++
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if after < through {
		return fmt.Errorf("entry %d of the log is damaged", after+1)
	}
	return nil
}

// Pin holds off compaction until the returned function is called.
func (l *Log) Pin() (unpin func()) {
	add := func(n int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.pins += n
	}
	add(1)
	return func() { add(-1) }
}

// Compact deletes old segments whose entries are all committed and at or below through, as long
// as keep bytes remain. It returns by how many bytes the log has shrunk.
func (l *Log) Compact(through uint64, keep int) (shrunk int, _ error) {
	size := l.Size()
	l.mu.Lock()
	var dropped []segment
	// The last segment that holds anything carries the state.
	for l.pins == 0 && len(l.segments) > 1 && l.segments[1].size > 0 {
		s := l.segments[0]
		if size-shrunk-s.size < keep || s.highest > min(through, l.state.Commit) {
			break
		}
		shrunk += s.size
		l.outline.dropThrough(s.highest)
		dropped, l.segments = append(dropped, s), l.segments[1:]
	}
	l.mu.Unlock()
	for _, s := range dropped {
		if err := l.fs.Remove(l.path(s.number)); err != nil {
			return shrunk, fmt.Errorf("compact the log: %w", err)
		}
	}
	return shrunk, nil
}

// Close releases the log's files.
func (l *Log) Close() error {
	var errs []error
	if l.spare != nil {
		if s := <-l.spare; s.err == nil {
			errs = append(errs, s.file.Close())
		}
	}
	for _, file := range []vfs.File{l.file, l.extent} {
		if file != nil {
			errs = append(errs, file.Close())
		}
	}
	return errors.Join(append(errs, l.lock.Close())...)
}
