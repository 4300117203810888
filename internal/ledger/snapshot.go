package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"syscall"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// A snapshot is every pair of the store in order, so two replicas at one index give the same bytes
// whatever their stores' files look like:
//
//	snapshot = magic, version, frame..., empty frame
//	frame    = length (4 bytes), pair..., checksum (4 bytes)
//	pair     = key length (varint), value length (varint), key, value
//
// A checksum is the CRC-32C of the lengths and pairs of its frame and of all before it, so a lost,
// repeated or swapped frame fails like a damaged one.
const (
	snapshotMagic   = "wick ledger\n"
	snapshotVersion = 1
	frameTarget     = 256 << 10
	frameLimit      = 256 << 20 // above any single value that the log can carry
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = badSnapshot{errors.New("the snapshot is damaged")}
)

// ErrBadSnapshot matches the errors of a stream that is damaged, cut short or no snapshot at all.
var ErrBadSnapshot = errors.New("bad snapshot")

type badSnapshot struct{ error }

func (b badSnapshot) Unwrap() []error { return []error{b.error, ErrBadSnapshot} }

// recordOnDisk is about what a segment's record takes, as measured in ledgers of 5 and 22 million.
const recordOnDisk = 65

// SnapshotSize estimates the bytes of a snapshot. In a large ledger, nearly all are records.
func (l *Ledger) SnapshotSize() int { return int(l.Records()) * recordOnDisk }

// Snapshot streams the ledger as of the returned index, while entries go on being applied.
// The caller must close the stream.
func (l *Ledger) Snapshot() (member.LogIndex, io.ReadCloser, error) {
	return l.snapshot(func(pairs cursor) cursor { return pairs })
}

func (l *Ledger) snapshot(through func(cursor) cursor) (member.LogIndex, io.ReadCloser, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.writeApplied(); err != nil {
		return 0, nil, fmt.Errorf("snapshot ledger: %w", err)
	}
	c, err := l.db.open(firstKey, lastKey)
	if err != nil {
		return 0, nil, fmt.Errorf("snapshot ledger: %w", err)
	}
	r := &snapshotReader{ledger: l, pairs: through(c), unread: append([]byte(snapshotMagic), snapshotVersion)}
	l.snapshots.Store(r, nil)
	return l.Applied(), r, nil
}

type snapshotReader struct {
	ledger *Ledger

	mu     sync.Mutex
	pairs  cursor // nil once the walk is over
	frame  []byte
	unread []byte
	sum    uint32
	err    error // what Read returns when unread is empty
}

func (r *snapshotReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unread) == 0 && r.err == nil {
		r.nextFrame()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *snapshotReader) nextFrame() {
	frame := binary.BigEndian.AppendUint32(r.frame[:0], 0) // the length, filled in below
	for r.pairs != nil && len(frame) < frameTarget {
		if key, value, ok := r.pairs.next(); ok {
			frame = appendNumbers(frame, uint64(len(key)), uint64(len(value)))
			frame = append(append(frame, key...), value...)
			continue
		}
		r.err = r.release()
		if r.err != nil {
			return
		}
	}
	size := len(frame) - 4
	if size == 0 {
		r.err = io.EOF
	}
	binary.BigEndian.PutUint32(frame, uint32(size))
	r.sum = crc32.Update(r.sum, castagnoli, frame)
	r.frame = binary.BigEndian.AppendUint32(frame, r.sum)
	r.unread = r.frame
}

func (r *snapshotReader) release() error {
	c := r.pairs
	if c == nil {
		return nil
	}
	r.pairs = nil
	r.ledger.snapshots.Delete(r)
	return c.close()
}

func (r *snapshotReader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread, r.err = nil, io.ErrClosedPipe
	return r.release()
}

// Restore replaces the ledger with a snapshot, atomically, and returns its index. That is durable unless it is InMemory.
// Readers see the old content until then. A damaged or short snapshot changes nothing.
// Restore reads no further than the snapshot's end.
func (l *Ledger) Restore(r io.Reader) (member.LogIndex, error) { return l.restore(r, true) }

// RestoreWithoutRecords is Restore for a ledger that is only read, and whose records ScanSnapshot gives.
func (l *Ledger) RestoreWithoutRecords(r io.Reader) error {
	_, err := l.restore(r, false)
	return err
}

var errEnough = errors.New("the visitor has had enough")

// ScanSnapshot is ScanHashes for the snapshot that the ledger was restored from.
func (l *Ledger) ScanSnapshot(r io.Reader, visit func(media.Key, Record) bool) error {
	var id media.TitleID
	err := readSnapshot(r, func(key, value []byte) error {
		if key[0] != spaceRecord {
			return nil
		}
		title, rendition, index, badKey := splitRecordKey(key)
		if string(title) != string(id) {
			id = media.TitleID(title)
		}
		record, err := parseRecord(value)
		if badKey == nil && err == nil && !l.hidden(id) && !visit(media.Key{Title: id, Rendition: rendition, Index: index}, record) {
			return errEnough
		}
		return cmp.Or(badKey, err)
	})
	if errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func (l *Ledger) restore(r io.Reader, withRecords bool) (member.LogIndex, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	s, in := newState(), intake{limit: l.memoryLimit}
	err := l.db.replace(func(put func(key, value []byte) error) error {
		err := readSnapshot(r, func(key, value []byte) error {
			if key[0] == spaceRecord && !withRecords {
				return nil
			}
			if err := s.absorb(key, value); err != nil {
				return err
			}
			return in.put(put, key, value)
		})
		return cmp.Or(err, in.full)
	})
	if errors.Is(err, syscall.ENOSPC) {
		err = l.noteOutgrown(in, err)
	}
	if err != nil {
		return 0, fmt.Errorf("restore ledger: %w", err)
	}
	if l.InMemory() {
		l.overlay.wanted.Store(roomFor(in.bytes))
		l.overlay.restored.Store(true)
	}
	l.reset(s)
	l.announce(Change{Index: s.applied, Boots: true, Settings: true, Catalog: true, Deleted: true, Restored: true})
	return s.applied, nil
}

// readSnapshot visits pairs whose checksum and order it has checked.
func readSnapshot(r io.Reader, visit func(key, value []byte) error) error {
	var buffer bytes.Buffer // grows with what arrives, not with what a length claims
	read := func(n int) ([]byte, error) {
		buffer.Reset()
		_, err := io.CopyN(&buffer, r, int64(n))
		if errors.Is(err, io.EOF) {
			err = badSnapshot{fmt.Errorf("the snapshot is cut short: %w", io.ErrUnexpectedEOF)}
		}
		return buffer.Bytes(), err
	}

	switch header, err := read(len(snapshotMagic) + 1); {
	case err != nil:
		return err
	case !bytes.HasPrefix(header, []byte(snapshotMagic)) || header[len(snapshotMagic)] == 0:
		return badSnapshot{errors.New("this is not a ledger snapshot")}
	case header[len(snapshotMagic)] > snapshotVersion:
		return fmt.Errorf("snapshot format %d: %w", header[len(snapshotMagic)], ErrNewerFormat)
	}

	var sum uint32
	previous := bytes.Clone(firstKey)
	for {
		length, err := read(4)
		if err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(length)
		if size > frameLimit {
			return errDamaged
		}
		sum = crc32.Update(sum, castagnoli, length)
		frame, err := read(int(size) + 4)
		if err != nil {
			return err
		}
		sum = crc32.Update(sum, castagnoli, frame[:size])
		if sum != binary.BigEndian.Uint32(frame[size:]) {
			return errDamaged
		}
		if size == 0 {
			return nil
		}
		for f := (fields{rest: frame[:size]}); len(f.rest) > 0; {
			keySize, valueSize := f.number(), f.number()
			key, value := f.bytes(keySize), f.bytes(valueSize)
			if f.err != nil || bytes.Compare(key, previous) <= 0 || bytes.Compare(key, lastKey) >= 0 {
				return errDamaged
			}
			previous = append(previous[:0], key...)
			if err := visit(key, value); err != nil {
				return err
			}
		}
	}
}
