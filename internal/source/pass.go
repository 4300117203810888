package source

// A pass reads a whole file once, in large ranges of which several are under way at a time, and hashes each
// block. An import's demuxer reads through it, so the scan and the digest share one download.
//
// The invariant is that every reader of a pass gets the bytes that the digest will describe. A range's first
// reading fixes its hashes, and a later one, once the range has left memory, must match them.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	rangeBlocks = 4
	// rangesAhead is how many ranges of a URL are read at once. A file is read by one call fewer than
	// callsAFile, which leaves one for viewers.
	rangesAhead = 12
)

type pass struct {
	library *Library
	ctx     context.Context
	file    *foundFile
	cache   *cache // of ranges
	hashed  atomic.Int64
	mixed   atomic.Bool // a server has given several versions, as mirrors do

	mu   sync.Mutex
	sums map[int64][]uint64 // by range
	runs map[int64]int64    // see runUpTo
}

// newPass begins a pass, which counts in Progress until ctx ends.
func (l *Library) newPass(ctx context.Context, f *foundFile) *pass {
	p := &pass{library: l, ctx: ctx, file: f, cache: newRangeCache(f), sums: map[int64][]uint64{}, runs: map[int64]int64{}}
	p.mixed.Store(!f.steady)
	l.passes.Store(p, nil)
	context.AfterFunc(ctx, func() { l.passes.Delete(p) })
	return p
}

// newRangeCache holds about 100 MiB of a URL. The kernel caches a path, so that needs only a third.
func newRangeCache(f *foundFile) *cache {
	if IsURL(f.location) {
		return newCache(2 * rangesAhead)
	}
	return newCache(2 * callsAFile)
}

// Progress says how much of a file has been read for its digest.
type Progress struct {
	Read int64 `cbor:"1,keyasint"`
	Size int64 `cbor:"2,keyasint"`
}

// Progress lists the files that this node is reading whole, by location.
func (l *Library) Progress() map[string]Progress {
	all := map[string]Progress{}
	for key := range l.passes.Range {
		p := key.(*pass)
		all[p.file.location] = Progress{Read: p.hashed.Load(), Size: p.file.size}
	}
	return all
}

func (p *pass) ranges() int64 { return (blocksIn(p.file.size) + rangeBlocks - 1) / rangeBlocks }

// width is how many ranges may be read at once. While a store is slow to answer this node's viewers, it is one.
func (p *pass) width() int64 {
	switch {
	case p.library.strained():
		return 1
	case IsURL(p.file.location):
		return rangesAhead
	}
	return callsAFile - 1
}

// block gives a block to a reader, and reads further ahead the longer that goes straight on.
func (p *pass) block(number int64) ([]byte, error) {
	index := number / rangeBlocks
	wanted := p.start(index)
	run := p.runUpTo(index)
	for next := index + 1; next < min(index+min(run, p.width()), p.ranges()); next++ {
		p.start(next)
	}
	if err := wanted.await(p.ctx); err != nil {
		return nil, err
	}
	rest := wanted.data[number%rangeBlocks*blockSize:]
	return rest[:min(blockSize, len(rest))], nil
}

// runUpTo counts the ranges that were just read in a row, up to this one. Only a run's last two are remembered, so
// that a later visit to the middle of the file reads little ahead.
func (p *pass) runUpTo(index int64) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.runs[index] == 0 {
		p.runs[index] = p.runs[index-1] + 1
		delete(p.runs, index-2)
	}
	return p.runs[index]
}

func (p *pass) start(index int64) *block {
	return p.cache.start(blockKey{number: index}, func() (piece, error) { return p.read(index) })
}

// read fetches a range, and fixes its hashes or holds it to them.
func (p *pass) read(index int64) (piece, error) {
	got, err := fetch(p.ctx, p.file.store, index*rangeBlocks*blockSize, rangeBlocks*blockSize)
	if err != nil {
		return piece{}, err
	}
	if !p.file.version.covers(got.version) {
		if got.size != p.file.size || !IsURL(p.file.location) {
			return piece{}, errUnsteady
		}
		p.mixed.Store(true)
	}
	sums := hashBlocks(got.data)
	p.mu.Lock()
	defer p.mu.Unlock()
	first, readBefore := p.sums[index]
	if !readBefore {
		p.sums[index] = sums
		p.hashed.Add(int64(len(got.data)))
	} else if !slices.Equal(first, sums) {
		return piece{}, errUnsteady
	}
	return got, nil
}

func hashBlocks(data []byte) (sums []uint64) {
	for block := range slices.Chunk(data, blockSize) {
		sums = append(sums, xxhash.Sum64(block))
	}
	return sums
}

func (p *pass) sumsOf(index int64) []uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sums[index]
}

// finish reads the ranges that nobody has asked for, and gives the file its digest. If a digest is wanted, it
// stops at the first extent that differs.
func (p *pass) finish(wanted digest) error {
	var made digest
	var all []uint64
	length := int(extentOf(p.file.size))
	err := p.sweep(func(index int64) bool { return p.sumsOf(index) == nil }, func(index int64) error {
		all = append(all, p.sumsOf(index)...)
		last := index == p.ranges()-1
		for rest := all[len(made)*length:]; len(rest) > 0; rest = rest[min(length, len(rest)):] {
			if len(rest) < length && !last {
				break
			}
			sum := hashExtent(rest[:min(length, len(rest))])
			if wanted != nil && wanted[len(made)] != sum {
				return p.file.differsIn(int64(len(made)))
			}
			made = append(made, sum)
		}
		return nil
	})
	if err == nil && wanted == nil && p.mixed.Load() {
		err = p.confirm()
	}
	if err != nil {
		return err
	}
	p.file.digest, p.file.sums, p.file.steady = made, all, !p.mixed.Load()
	return nil
}

// confirm reads a file again whose version differed from range to range. Only that tells mirrors of one file
// from a file that was replaced half way.
func (p *pass) confirm() error {
	p.cache = newRangeCache(p.file)
	if err := p.sweep(func(int64) bool { return true }, func(int64) error { return nil }); err != nil {
		return err
	}
	again, _, _, err := takeFingerprint(p.ctx, p.file.store, p.file.size)
	if err == nil && p.file.sameSamples(again) != nil {
		return errUnsteady
	}
	return err
}

// sweep goes through the ranges in order. It reads those that are needed, several at once, and calls done for all.
func (p *pass) sweep(needed func(index int64) bool, done func(index int64) error) error {
	begun := map[int64]*block{}
	var next int64
	for index := range p.ranges() {
		for ; next < min(index+p.width(), p.ranges()); next++ {
			if needed(next) {
				begun[next] = p.start(next)
			}
		}
		if b := begun[index]; b != nil {
			if err := b.await(p.ctx); err != nil {
				return err
			}
			delete(begun, index)
		}
		if err := done(index); err != nil {
			return err
		}
	}
	return p.ctx.Err()
}
