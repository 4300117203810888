package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	suffix = ".log"
	// zeroChunk is how much of a new segment is filled by one write.
	zeroChunk = 64 << 10
)

var errGap = errors.New("a segment does not follow the one before it")

// Open reads the log in dir, which may be missing or empty, and locks it. Its files hold between
// one and two times segmentSize. If the log has rotted, Open keeps what precedes the damage and
// clears State.Intact.
func Open(fs vfs.FS, dir string, segmentSize int) (*Log, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is the node running?): %w", dir, err)
	}
	l := &Log{fs: fs, dir: dir, segmentSize: segmentSize, lock: lock}
	if err := l.load(); err != nil {
		_ = l.Close()
		return nil, fmt.Errorf("open the log in %s: %w", dir, err)
	}
	return l, nil
}

func (l *Log) load() error {
	numbers, err := l.list()
	if err != nil {
		return err
	}
	// A gap in the numbers is left by a compaction whose deletions reached the disk out of order.
	first := len(numbers) - 1
	for first > 0 && numbers[first-1] == numbers[first]-1 {
		first--
	}
	first = max(first, 0)
	unused, rotten := slices.Clone(numbers[:first]), false
	for _, number := range numbers[first:] {
		if !rotten {
			rotten, err = l.loadSegment(number)
			if err != nil {
				return err
			}
		}
		if l.current().number != number {
			unused = append(unused, number)
			rotten = rotten || number != numbers[len(numbers)-1] // only the last may be a spare
		}
	}
	reached, err := l.openExtent()
	if err != nil {
		return err
	}
	l.rotted = rotten || l.end().before(reached)
	if l.rotted {
		// The steps below remove the evidence, and a crash may come between them.
		if err := l.syncExtent(endless); err != nil {
			return err
		}
	}
	if len(l.segments) > 0 {
		if err := l.reopen(); err != nil {
			return err
		}
	}
	for _, number := range unused {
		if err := l.fs.Remove(l.path(number)); err != nil {
			return err
		}
	}
	if !l.rotted {
		return nil
	}
	if err := l.syncDir(l.dir); err != nil {
		return err
	}
	if state := l.state; len(l.segments) > 0 {
		state.Intact = false
		if err := l.Write(Batch{State: state}); err != nil {
			return err
		}
	}
	return l.syncExtent(l.end())
}

// loadSegment adds a segment to the log, unless it holds no good record.
func (l *Log) loadSegment(number uint64) (rotten bool, err error) {
	data, err := l.readSegment(number, -1)
	if errors.Is(err, syscall.EIO) {
		data, err = l.salvage(number)
	}
	if err != nil {
		return false, err
	}
	lacking, err := l.mend(number, data)
	if err != nil {
		return false, err
	}
	opened := false
	end, rotten, err := scanSegment(number, data, func(b Batch) error {
		if !opened {
			if len(l.segments) == 0 {
				l.outline.reset(b.Prev)
			} else if b.Prev != l.outline.last {
				return errGap
			}
			l.segments, opened = append(l.segments, segment{number: number}), true
		}
		l.note(b)
		return nil
	})
	if errors.Is(err, errGap) {
		return true, nil
	}
	if opened {
		l.segments[len(l.segments)-1].size, l.allocated = end, len(data)
	}
	return rotten || lacking, err
}

// reopen readies the last segment for writing. What was read from it may have come from the page
// cache of a process that died before its sync, so it is synced now.
func (l *Log) reopen() (err error) {
	current := l.current()
	l.file, err = l.fs.OpenReadWrite(l.path(current.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if l.rotted { // good records beyond the damage must not come back to life
		if err := fill(l.file, current.size, l.allocated); err != nil {
			return err
		}
	}
	return l.file.SyncData()
}

func (l *Log) list() (numbers []uint64, err error) {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); ok && err == nil && number > 0 {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d%s", number, suffix))
}

// readSegment reads the first size bytes of a segment, or all of them if size is negative.
func (l *Log) readSegment(number uint64, size int) ([]byte, error) {
	file, err := l.fs.Open(l.path(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if size < 0 {
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		size = int(info.Size())
	}
	data := make([]byte, size)
	if n, err := file.ReadAt(data, 0); n < size {
		return nil, fmt.Errorf("read %s: %w", l.path(number), err)
	}
	return data, nil
}

// spare is a segment file that is ready for its first record.
type spare struct {
	file vfs.File
	size int
	err  error
}

// advance moves on to the next segment if the current one is full and the next is ready. A full
// segment grows in the meantime, so that a write never waits for a file to be prepared.
func (l *Log) advance() error {
	current := l.current()
	if l.file == nil {
		return l.use(1, l.prepare(1, l.segmentSize/4))
	}
	if l.spare == nil && current.size > l.allocated/2 {
		next := make(chan spare, 1)
		l.spare = next
		go func() { next <- l.prepare(current.number+1, l.segmentSize) }()
	}
	if l.unsure || current.size < l.allocated-l.allocated/64 {
		return nil
	}
	select {
	case next := <-l.spare:
		l.spare = nil
		if next.err == nil { // else the next write tries again
			return l.use(current.number+1, next)
		}
	default:
	}
	return nil
}

func (l *Log) use(number uint64, next spare) error {
	if next.err != nil {
		return next.err
	}
	if l.file != nil {
		_ = l.file.Close() // everything in it is synced
	}
	l.file, l.allocated, l.shadow = next.file, next.size, span{}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, segment{number: number})
	return nil
}

// prepare creates a segment. Its size is random, or nodes that share a disk would all prepare
// theirs at the same moment.
func (l *Log) prepare(number uint64, size int) spare {
	size += rand.IntN(size)
	file, err := l.fs.Create(l.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return spare{err: err}
	}
	err = fill(file, 0, size)
	if err == nil {
		err = errors.Join(file.Sync(), l.syncDir(l.dir))
	}
	if err == nil && number == 1 {
		err = l.syncDir(l.fs.PathDir(l.dir))
	}
	if err != nil {
		_ = file.Close()
		return spare{err: err}
	}
	return spare{file: file, size: size}
}

func fill(file vfs.File, from, to int) error {
	zeros := make([]byte, zeroChunk)
	for ; from < to; from += zeroChunk {
		if _, err := file.WriteAt(zeros[:min(zeroChunk, to-from)], int64(from)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) syncDir(name string) error {
	dir, err := l.fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
