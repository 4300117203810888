package stills

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wick-cluster/wick/internal/media"

	"github.com/wick-cluster/wick/internal/contain"
)

// cacheBytes holds the thumbnails of about ten films.
const cacheBytes = 64 << 20

// cache keeps the stills that were asked for last, and makes the others a few at a time.
//
// A viewer who scrubs asks for many, and gives up on most. So a still that has not been begun is dropped
// when its last request ends. One that has is finished, since to stop it would cost its encoder process.
type cache struct {
	turns *turns

	mu       sync.Mutex
	kept     *simplelru.LRU[string, []byte]
	freeRoom int
	jobs     map[string]*job
}

// job is one still on its way, for all who ask for it.
type job struct {
	waiters int
	begun   bool
	cancel  context.CancelFunc
	done    chan struct{}
	bytes   []byte
	err     error
}

func newCache(atOnce, room int) *cache {
	kept, _ := simplelru.NewLRU[string, []byte](math.MaxInt, nil) // fails only for a size below 1
	return &cache{turns: newTurns(int64(atOnce)), kept: kept, freeRoom: room, jobs: map[string]*job{}}
}

// task makes a still. It calls stepAside if its source is silent.
type task func(ctx context.Context, stepAside func()) ([]byte, error)

func (c *cache) get(ctx context.Context, title media.TitleID, name string, work task) ([]byte, error) {
	c.mu.Lock()
	bytes, known := c.kept.Get(name)
	if known {
		c.mu.Unlock()
		return bytes, nil
	}
	j := c.jobs[name]
	if j == nil {
		wanted, cancel := context.WithCancel(context.Background())
		j = &job{cancel: cancel, done: make(chan struct{})}
		c.jobs[name] = j
		go c.turns.take(wanted, title, func(stepAside func()) { c.run(wanted, name, j, work, stepAside) })
	}
	j.waiters++
	c.mu.Unlock()

	select {
	case <-j.done:
		return j.bytes, j.err
	case <-ctx.Done():
		c.leave(name, j)
		return nil, ctx.Err()
	}
}

func (c *cache) leave(name string, j *job) {
	c.mu.Lock()
	defer c.mu.Unlock()
	j.waiters--
	if j.waiters == 0 && !j.begun {
		j.cancel()
		delete(c.jobs, name)
	}
}

func (c *cache) run(wanted context.Context, name string, j *job, work task, stepAside func()) {
	defer j.cancel()
	c.mu.Lock()
	j.begun = wanted.Err() == nil
	c.mu.Unlock()
	if !j.begun {
		return
	}
	j.bytes, j.err = contain.Get(func() ([]byte, error) { return work(wanted, stepAside) })

	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.jobs, name)
	close(j.done)
	if j.err != nil {
		return
	}
	c.kept.Add(name, j.bytes)
	c.freeRoom -= len(j.bytes)
	for c.freeRoom < 0 {
		_, oldest, _ := c.kept.RemoveOldest()
		c.freeRoom += len(oldest)
	}
}
