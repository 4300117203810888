package standin

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/media"
)

// reportEvery is how many chunks each thread burns between reports of progress. It bounds what a
// task loses when it moves on without waiting for a run's last report: 10 ms of one slot's work.
const reportEvery = 40

// inlineChunks is the most work, about 2 ms, that a child burns before it reads its next order.
// On a virtual machine, waking another thread for it would cost a good part of that again.
const inlineChunks = 8

// Child is the body of an encoder's child process. It burns what in orders until in ends, which
// it does when the node exits, however abruptly.
func Child(in io.Reader, out io.Writer) error {
	signal.Ignore(os.Interrupt) // a terminal's Ctrl-C is for the node, which then closes in
	runtime.GOMAXPROCS(1)       // raised as threads are needed
	b := newBurner(out)
	b.ownsProcess = true
	return b.obey(in)
}

func newBurner(out io.Writer) *burner { return &burner{out: out, runs: map[uint64]*run{}} }

func (b *burner) obey(in io.Reader) error {
	orders, lowered := bufio.NewReader(in), false
	for {
		var o order
		if err := readFrame(orders, o.words()); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read order: %w", err)
		}
		if o.Width > media.MaxWidth || o.Threads > o.Width {
			return fmt.Errorf("read order: %d threads on %d slots", o.Threads, o.Width)
		}
		if b.ownsProcess && o.Background != 0 && !lowered {
			if err := lowerPriority(); err != nil {
				return fmt.Errorf("lower priority: %w", err)
			}
			lowered = true
		}
		if o.Width == 0 {
			b.stop(o.Run)
		} else {
			b.start(o)
		}
	}
}

// burner is the state of a child process.
type burner struct {
	ownsProcess bool // so it may set the priority and the number of threads

	out     io.Writer
	threads atomic.Int64
	spin    atomic.Uint64

	mu   sync.Mutex // guards runs, all their fields, and out
	runs map[uint64]*run
}

// run is an unbroken stretch of work at one width.
type run struct {
	order
	next     uint64            // the first chunk that no thread has taken
	done     progress          // the unbroken prefix of finished chunks
	early    map[uint64]uint64 // results of finished chunks beyond done
	reported uint64
	busy     uint64 // threads that have not ended
	stopped  bool
}

func (b *burner) start(o order) {
	r := &run{order: o, next: o.From.Chunks, done: o.From, early: map[uint64]uint64{}, reported: o.From.Chunks, busy: o.Threads}
	b.mu.Lock()
	b.runs[o.Run] = r
	b.mu.Unlock()
	if o.Threads == 1 && o.Work.chunks()-o.From.Chunks <= inlineChunks {
		b.thread(r)
		return
	}
	// With a processor to spare, the next order never waits for Go to preempt a burning thread.
	if need := int(b.threads.Add(int64(o.Threads))) + 1; b.ownsProcess && need > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(2 * need)
	}
	for range o.Threads {
		go func() {
			defer b.threads.Add(-1)
			b.thread(r)
		}()
	}
}

func (b *burner) stop(id uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if r := b.runs[id]; r != nil {
		r.stopped = true
	}
}

func (b *burner) thread(r *run) {
	for chunk, ok := b.take(r); ok; chunk, ok = b.take(r) {
		result, spin := r.Work.burn(chunk, int(r.Width))
		b.spin.Store(spin)
		b.finish(r, chunk, result)
	}
}

// take hands out the next chunk. When there is none, the last thread to ask ends the run.
func (b *burner) take(r *run) (chunk uint64, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !r.stopped && r.next < r.Work.chunks() {
		r.next++
		return r.next - 1, true
	}
	r.busy--
	if r.busy == 0 {
		delete(b.runs, r.Run)
		b.send(report{Run: r.Run, Last: 1, Progress: r.done})
	}
	return 0, false
}

func (b *burner) finish(r *run, chunk, result uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r.early[chunk] = result
	for result, ok := r.early[r.done.Chunks]; ok; result, ok = r.early[r.done.Chunks] {
		delete(r.early, r.done.Chunks)
		r.done = r.done.then(result)
	}
	if grain := reportEvery * r.Threads; r.done.Chunks >= r.reported+grain && r.done.Chunks+grain/2 < r.Work.chunks() {
		r.reported = r.done.Chunks
		b.send(report{Run: r.Run, Progress: r.done})
	}
}

func (b *burner) send(r report) {
	// A write fails only when the node is gone, and then its orders end too.
	_, _ = b.out.Write(appendFrame(nil, r.words()))
}
