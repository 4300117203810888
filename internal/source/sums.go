package source

import (
	"context"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/contain"
)

// A digest has one hash for each extent, since it must fit in the ledger. To hold a single block to it takes the
// hashes of all the extent's blocks: its sums. Whoever has read an extent keeps them on its disk, and gives them
// to the others. They are believed only if they add up to the digest, and any that are lost can be read again.

const (
	askSumsPath  = "/v1/source/sums"
	keepSumsPath = "/v1/source/sums/keep"

	// spareCopies is how many other nodes are given the sums of a file that has been read through.
	spareCopies = 2
	// shortExtent is the most blocks that are quickly read for their sums.
	shortExtent = 8
)

// run is the sums of some blocks in a row, or a request for them.
type run struct {
	File  uint64   `cbor:"1,keyasint"` // a hash of its digest
	First int64    `cbor:"2,keyasint"`
	Count int64    `cbor:"3,keyasint,omitempty"`
	Sums  []uint64 `cbor:"4,keyasint,omitempty"`
}

func (d digest) name() uint64 { return xxhash.Sum64(d.encode()) }

// runOf asks for an extent's sums.
func (k *knownSource) runOf(extent int64) run {
	length := extentOf(k.size)
	return run{File: k.digest.name(), First: extent * length, Count: min(length, blocksIn(k.size)-extent*length)}
}

func (l *Library) serveSums(net *peer.Network) {
	peer.HandleCall(net, searchPath, l.searchForWorker)
	net.OpenToWorkers("POST " + searchPath)
	peer.HandleCall(net, askSumsPath, func(_ context.Context, _ member.ID, r run) ([]uint64, error) { return l.shelf.get(r), nil })
	peer.HandleCall(net, keepSumsPath, func(_ context.Context, _ member.ID, r run) (bool, error) {
		l.shelf.put(r)
		return true, nil
	})
}

// shelve keeps the sums of a file that was read through. It passes on those that would take long to read again.
func (l *Library) shelve(f *foundFile) {
	if f.digest == nil {
		return
	}
	all := run{File: f.digest.name(), Sums: f.sums}
	l.shelf.put(all)
	if others := l.others(); extentOf(f.size) > shortExtent {
		for i := range min(spareCopies, len(others)) {
			go func() {
				ctx, cancel := context.WithTimeout(l.ctx, patience)
				defer cancel()
				_ = l.config.Nodes.Net.Call(ctx, others[(int(all.File>>33)+i)%len(others)], keepSumsPath, all, nil) // it can ask
			}()
		}
	}
}

// sumOf gives a block's hash. If no node has its extent's sums, that takes a reading of the extent, which goes
// on for the next caller if this one gives up.
func (l *Library) sumOf(ctx context.Context, k *knownSource, number int64) (uint64, error) {
	length := extentOf(k.size)
	extent := number / length
	if k.sumsOf(extent) == nil {
		found := k.finding.DoChan(strconv.FormatInt(extent, 10), func() (any, error) {
			return nil, contain.Run(func() error { return l.findSums(k, extent) })
		})
		select {
		case result := <-found:
			if result.Err != nil {
				return 0, result.Err
			}
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return k.sumsOf(extent)[number%length], nil
}

// findSums has k adopt an extent's sums: this node's, another's, or else those of a new reading.
func (l *Library) findSums(k *knownSource, extent int64) error {
	wanted := k.runOf(extent)
	if k.adopt(extent, l.shelf.get(wanted)) {
		return nil
	}
	var sums []uint64
	if l.config.Members != nil {
		sums = l.askMemberForSums(sumsSearch{wanted, k.digest[extent]})
	} else {
		sums = l.askOthersForSums(sumsSearch{wanted, k.digest[extent]})
	}
	// A short extent of a URL first goes through the shared cache, since a viewer wants it next. That may hold
	// blocks from before the file was put right, so only the store has the last word.
	caches := []*cache{newCache(1)}
	if IsURL(k.record.Location) && wanted.Count <= shortExtent {
		caches = []*cache{l.cache, caches[0]}
	}
	for _, c := range caches {
		if k.adopt(extent, sums) {
			break
		}
		var err error
		sums, err = l.readSums(c, k, wanted)
		if err != nil {
			return err
		}
	}
	if !k.adopt(extent, sums) {
		return k.differsIn(extent)
	}
	l.shelf.put(run{File: wanted.File, First: wanted.First, Sums: sums})
	return nil
}

// A sumsSearch is for the sums of one extent.
type sumsSearch struct {
	Run  run    `cbor:"1,keyasint"`
	Hash uint64 `cbor:"2,keyasint"` // of the extent, from the digest
}

func (s sumsSearch) endsAt(sums []uint64) bool {
	return int64(len(sums)) == s.Run.Count && hashExtent(sums) == s.Hash
}

func (l *Library) askOthersForSums(s sumsSearch) []uint64 {
	sums, _ := rendezvous.AskAround(l.ctx, l.others(), func(ctx context.Context, node member.ID) (sums []uint64, ok bool) {
		ctx, cancel := context.WithTimeout(ctx, l.peerPatience())
		defer cancel()
		err := l.config.Nodes.Net.Call(ctx, node, askSumsPath, s.Run, &sums)
		return sums, err == nil && s.endsAt(sums)
	})
	return sums
}

// readSums hashes a run's blocks.
func (l *Library) readSums(blocks *cache, k *knownSource, r run) ([]uint64, error) {
	sums := make([]uint64, r.Count)
	err := inParallel(l.ctx, r.First, r.First+r.Count, func(ctx context.Context, number int64) error {
		b := l.readBlock(ctx, blocks, k, number)
		if err := b.await(ctx); err != nil {
			return err
		}
		sums[number-r.First] = b.sum()
		return nil
	})
	return sums, err
}

// readBlock gives a block through the node's shared cache, or through a private one, whose reads end with ctx.
func (l *Library) readBlock(ctx context.Context, c *cache, k *knownSource, number int64) *block {
	if c == l.cache {
		return l.shared(k, number)
	}
	key := blockKey{file: k.serial.Load(), number: number}
	return c.start(key, func() (piece, error) { return l.fetchBlock(ctx, k, number) })
}

func (k *knownSource) sumsOf(extent int64) []uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.sums[extent]
}

// adopt remembers an extent's sums, if they add up to the digest.
func (k *knownSource) adopt(extent int64, sums []uint64) bool {
	wanted := sumsSearch{k.runOf(extent), k.digest[extent]}
	if !wanted.endsAt(sums) {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sums[extent] = sums
	return true
}
