package source

import (
	"context"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/wick-cluster/wick/internal/contain"
)

// block is one block of a file as its store gave it. Nobody has checked yet that it is the title's.
type block struct {
	done chan struct{} // closed once the rest is set
	piece
	sum func() uint64
	err error
}

type blockKey struct {
	file   uint64 // known.serial
	number int64
	from   origin
}

// origin is who is asked for a block.
type origin uint8

const (
	fromStore origin = iota
	fromOwner
)

// cache keeps the blocks that were last used, and lets all who want a block wait for one read.
type cache struct {
	capacity int

	mu      sync.Mutex
	kept    *simplelru.LRU[blockKey, *block]
	reading map[blockKey]*block
}

func newCache(blocks int) *cache {
	kept, _ := simplelru.NewLRU[blockKey, *block](blocks, nil) // only a size below 1 fails
	return &cache{capacity: blocks, kept: kept, reading: map[blockKey]*block{}}
}

// start gives a block, which read is begun for if need be.
func (c *cache) start(key blockKey, read func() (piece, error)) *block {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b, ok := c.kept.Get(key); ok {
		return b
	}
	if b, ok := c.reading[key]; ok {
		return b
	}
	b := &block{done: make(chan struct{})}
	b.sum = sync.OnceValue(func() uint64 { return xxhash.Sum64(b.data) })
	c.reading[key] = b
	go func() {
		defer close(b.done)
		b.piece, b.err = contain.Get(read)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.reading, key)
		if b.err == nil {
			c.kept.Add(key, b)
		}
	}()
	return b
}

func (b *block) await(ctx context.Context) error {
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
