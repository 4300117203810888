// Package logqueue stands between a node and whoever reads its log, so that a reader who stalls
// costs lines of the log and stops no work.
package logqueue

import (
	"io"
	"sync"
	"time"
)

const (
	// limit is how many bytes may wait. Lines beyond it are dropped whole.
	limit = 4 << 20
	// flushPatience is how long a process that ends waits for its last lines.
	flushPatience = time.Second
)

// Queue is a Writer that never blocks. Each Write is one line.
type Queue struct {
	out     io.Writer
	dropped func(lines int)

	mu      sync.Mutex
	lines   [][]byte
	size    int
	lost    int
	drained chan struct{} // nil while nothing waits
}

// New returns a queue that writes to out. Once out takes lines again, dropped is told how many
// were lost, and may write to the queue.
func New(out io.Writer, dropped func(lines int)) *Queue { return &Queue{out: out, dropped: dropped} }

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.size > limit {
		q.lost++
		return len(line), nil
	}
	q.lines, q.size = append(q.lines, append([]byte(nil), line...)), q.size+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for {
		lines, lost := q.take()
		if len(lines) == 0 {
			return
		}
		for _, line := range lines {
			_, _ = q.out.Write(line) // there is nowhere to say that it failed
		}
		if lost > 0 {
			q.dropped(lost)
		}
	}
}

// take empties the queue. The draining goroutine must end if it gets nothing.
func (q *Queue) take() (lines [][]byte, lost int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, lost = q.lines, q.lost
	q.lines, q.size, q.lost = nil, 0, 0
	if len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines, lost
}

// Flush waits a little for the lines so far to be written.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushPatience):
		}
	}
}
