package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// Evictions wait for a distant bucket more than for the disk, so many run at once.
	evictions     = 64
	evictionBytes = 32 << 20

	// A bucket answers a few requests far later than the rest, and the next batch can't wait for those while a disk
	// fills. So once only 1 transfer in stragglerShare is left, the batch waits for twice as long as its slowest has
	// taken, and for at least leastStraggling.
	stragglerShare  = 4
	leastStraggling = 500 * time.Millisecond
)

// crowding says by how much fewer transfers must run at once than a fast link to the bucket allows. On a slow
// one, many would all time out together. They widen again for as long as they end early.
type crowding struct {
	mu    sync.Mutex
	fewer float64 // than evictions
}

func (c *crowding) read() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return evictions / (evictions - c.fewer)
}

func (c *crowding) learn(slow bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slow {
		c.fewer += (evictions - 1 - c.fewer) / 2
	} else {
		c.fewer = max(0, c.fewer-1)
	}
}

// A transfer does work that waits for the bucket. It gives the function that takes its result into the batch.
type transfer func(disk.Copy) (finish func())

// manyAtOnce begins a transfer for each of this node's copies, until starting ends. It finishes them on the caller's
// goroutine, but for the stragglers, whose results are dropped.
func (s *Service) manyAtOnce(starting context.Context, names []disk.Copy, do transfer) (stragglers []disk.Copy) {
	return s.transfers.run(starting, names, s.sizeHere, do)
}

// transferPool runs a node's batches of transfers.
type transferPool struct {
	crowding crowding
	running  sync.WaitGroup // stragglers too
}

type endedTransfer struct {
	index  int // in the batch
	took   time.Duration
	finish func()
}

func (p *transferPool) run(starting context.Context, names []disk.Copy, sizeOf func(disk.Copy) uint32, do transfer) (stragglers []disk.Copy) {
	ends, allBegun := make(chan endedTransfer, len(names)), make(chan int, 1)
	p.running.Go(func() { allBegun <- p.begin(starting, names, sizeOf, do, ends) })

	ended, begun := map[int]bool{}, -1
	var slowest time.Duration
	for left := 1; left > 0; {
		var straggling <-chan time.Time
		if begun >= 0 && left*stragglerShare <= begun {
			straggling = time.After(max(leastStraggling, 2*slowest))
		}
		select {
		case begun = <-allBegun:
		case e := <-ends:
			ended[e.index], slowest = true, max(slowest, e.took)
			e.finish()
		case <-straggling:
			for i, c := range names[:begun] {
				if !ended[i] {
					stragglers = append(stragglers, c)
				}
			}
			return stragglers
		}
		if begun >= 0 {
			left = begun - len(ended)
		}
	}
	return nil
}

func (p *transferPool) begin(starting context.Context, names []disk.Copy, sizeOf func(disk.Copy) uint32, do transfer, ends chan<- endedTransfer) (begun int) {
	memory := semaphore.NewWeighted(evictionBytes)
	for i, c := range names {
		size := int(sizeOf(c))
		weight := min(int64(float64(max(size, evictionBytes/evictions))*p.crowding.read()), evictionBytes)
		if memory.Acquire(starting, weight) != nil {
			return i
		}
		p.running.Go(func() {
			defer memory.Release(weight)
			began := time.Now()
			finish := do(c)
			p.crowding.learn(time.Since(began) > archive.Timeout(size)/3)
			ends <- endedTransfer{i, time.Since(began), finish}
		})
	}
	return len(names)
}
