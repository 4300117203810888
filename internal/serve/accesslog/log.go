// Package accesslog keeps one line of JSON for each viewer's request to a node.
//
// A log must never be the reason why a viewer waits, or why a disk is full. So a request only puts its entry in a
// bounded queue in memory, and entries are dropped and counted while the disk does not keep up. The log is two files,
// of which the older is replaced when the newer is full, and both shrink as the disk runs out of room.
package accesslog

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// FileName is that of the file which is being written, in the node's folder.
	FileName      = "access.log"
	olderFileName = FileName + ".1"

	// DefaultBytes keeps half an hour to an hour of a node that has 600 viewers.
	DefaultBytes = 256 << 20

	// writeAfter is how long entries gather before they are written. A node that is killed loses so much.
	writeAfter = 250 * time.Millisecond
	// maxQueued is enough for 65,000 requests a second.
	maxQueued = 16 << 10
	// A file takes at most one part in freeShare of the disk's free room, but may always have leastFileBytes.
	freeShare      = 100
	leastFileBytes = 64 << 10
)

// Config describes a log.
type Config struct {
	Dir   string
	Node  string
	Bytes int64         // the most that both files take, but for one write; zero keeps no log
	Free  func() uint64 // the room on the disk
}

// Log is one node's access log.
type Log struct {
	cfg     Config
	dropped atomic.Uint64
	waiting chan struct{} // has a value while the queue has entries that Run has not heard of

	mu    sync.Mutex
	queue []Entry

	files     *semaphore.Weighted // held to write, rename or open them
	written   []Entry             // the last batch, whose memory the next queue uses
	searching *semaphore.Weighted
}

// New returns a log, which writes nothing until Run is called.
func New(cfg Config) *Log {
	return &Log{cfg: cfg, waiting: make(chan struct{}, 1), files: semaphore.NewWeighted(1), searching: semaphore.NewWeighted(1)}
}

// Enabled reports whether entries are kept. A nil log keeps none.
func (l *Log) Enabled() bool { return l != nil && l.cfg.Bytes > 0 }

// Dropped counts the entries that were lost to a slow or failing disk since the node started.
func (l *Log) Dropped() uint64 { return l.dropped.Load() }

// Add queues an entry. It never waits for the disk.
func (l *Log) Add(e *Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == maxQueued {
		l.dropped.Add(1)
		return
	}
	l.queue = append(l.queue, *e)
	if len(l.queue) == 1 {
		select {
		case l.waiting <- struct{}{}:
		default:
		}
	}
}

// Run writes entries until ctx ends, and then those that are left.
func (l *Log) Run(ctx context.Context) {
	for stopping := false; !stopping; {
		select {
		case <-l.waiting:
			sleep.For(ctx, writeAfter)
		case <-ctx.Done():
			stopping = true
		}
		_ = l.files.Acquire(context.WithoutCancel(ctx), 1) // fails only if its context ends
		l.writeQueue()
		l.files.Release(1)
	}
}

// writeQueue needs l.files held.
func (l *Log) writeQueue() {
	l.mu.Lock()
	batch := l.queue
	l.queue = l.written[:0]
	l.mu.Unlock()

	if len(batch) > 0 && l.write(batch) != nil {
		l.dropped.Add(uint64(len(batch)))
	}
	clear(batch)
	l.written = batch
}

func (l *Log) write(batch []Entry) (err error) {
	if err := l.rotateIfFull(); err != nil {
		return err
	}
	file, err := os.OpenFile(l.path(FileName), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()

	out := bufio.NewWriterSize(file, min(512*len(batch), 64<<10))
	if endsMidLine(file) {
		_ = out.WriteByte('\n') // Flush reports any error
	}
	lines := json.NewEncoder(out)
	for i := range batch {
		e := &batch[i]
		e.Version, e.Node, e.Time = Version, l.cfg.Node, e.Time.UTC().Truncate(time.Microsecond)
		if err := lines.Encode(e); err != nil {
			return err
		}
	}
	return out.Flush()
}

func (l *Log) rotateIfFull() error {
	limit := min(l.cfg.Bytes/2, max(leastFileBytes, int64(l.cfg.Free()/freeShare)))
	info, err := os.Stat(l.path(FileName))
	if isFull := err == nil && info.Size() >= limit; !isFull {
		return nil
	}
	// ext4 writes a file out at once if it is renamed over another, which would hold up the node's other writes.
	_ = os.Remove(l.path(olderFileName)) // there may be none
	return os.Rename(l.path(FileName), l.path(olderFileName))
}

// endsMidLine reports whether a crash or a full disk has cut the last line short.
func endsMidLine(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return false
	}
	var last [1]byte
	_, err = file.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

func (l *Log) path(name string) string { return filepath.Join(l.cfg.Dir, name) }
