package source

import "sync"

const (
	// readsAtOnce is how many requests one reader has open at most, besides those that it waits for.
	readsAtOnce = 32
	// Reading ahead begins with firstAhead blocks after a seek, and grows by as many with each block
	// that is used, up to a segment's worth or maxAhead.
	firstAhead = 8
	maxAhead   = 48
	// pathAhead is how many blocks of a path are read ahead. Its reader has room for only a few.
	pathAhead = callsAFile - 1
)

// queue is the blocks that a reader will want soon.
type queue struct {
	mu      sync.Mutex
	used    map[int64]int64 // for each block that was read, how many in a row led up to it
	told    map[int64]bool  // for each block that was ever queued, whether by Prefetch
	waiting []int64
	readers int
	toldEnd int64 // for a path, the block after the last range of Prefetch
}

// Prefetch says that a range will be read, so that all of it is fetched at once. It does not wait.
func (s *Source) Prefetch(offset, count int64) {
	s = s.copyAt(s.Copies()[0])
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	if s.ahead == 0 {
		s.queue.toldEnd = blocksIn(min(offset+count, s.Size()))
		return
	}
	first := max(0, offset) / blockSize
	// More than this would push its own start out of the cache.
	s.enqueue(first, min(blocksIn(offset+count), first+int64(s.cache.capacity/2)), true)
}

// readAhead guesses what will be read after a block.
func (s *Source) readAhead(k *knownSource, number int64) {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[number] > 0 {
		return
	}
	if q.used == nil {
		q.used = map[int64]int64{}
	}
	q.used[number] = q.used[number-1] + 1
	switch {
	case s.ahead == 0:
		readsEveryBlock := q.used[number] > 1
		for n := number + 1; readsEveryBlock && n < min(q.toldEnd, number+1+pathAhead); n++ {
			s.start(k, n)
		}
	case q.told[number]:
	case number == 0:
		// Opening a file reads its head, and often its tail. A seek may come next, and a server that
		// never answers should not be sent many requests.
		s.enqueue(blocksIn(s.Size())-1, blocksIn(s.Size()), false)
	default:
		s.enqueue(number+1, number+1+min(s.ahead, firstAhead*q.used[number]), false)
	}
}

func (s *Source) enqueue(first, end int64, told bool) {
	q := &s.queue
	if q.told == nil {
		q.told = map[int64]bool{}
	}
	for n := first; n < min(end, blocksIn(s.Size())); n++ {
		was, queued := q.told[n]
		q.told[n] = was || told
		if queued {
			continue
		}
		q.waiting = append(q.waiting, n)
		if q.readers < readsAtOnce {
			q.readers++
			go s.drain()
		}
	}
}

func (s *Source) drain() {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 && s.ctx.Err() == nil {
		number := q.waiting[0]
		q.waiting = q.waiting[1:]
		q.mu.Unlock()
		k, err := s.digested()
		if err == nil {
			err = s.start(k, number).await(s.ctx)
		}
		q.mu.Lock()
		if err != nil {
			q.waiting = nil // whoever needs these meets the fault for themselves
		}
	}
	q.readers--
}
