package source

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
)

// A digest has one hash for each stretch, since it must fit in the ledger. To hold a single block to it takes the
// hashes of all the stretch's blocks: its sums. Whoever has read a stretch keeps them on its disk, and gives them
// to the others. They are believed only if they add up to the digest, and any that are lost can be read again.

const (
	askSumsPath  = "/v1/source/sums"
	keepSumsPath = "/v1/source/sums/keep"

	// spareCopies is how many other nodes are given the sums of a file that has been read through.
	spareCopies = 2
	// askAgain is how long a node does without sums that no other had.
	askAgain = 10 * time.Second
	// shortStretch is the most blocks that are quickly read for their sums.
	shortStretch = 8
)

// run is the sums of some blocks in a row, or a request for them.
type run struct {
	File  uint64   `cbor:"1,keyasint"` // a hash of its digest
	First int64    `cbor:"2,keyasint"`
	Count int64    `cbor:"3,keyasint,omitempty"`
	Sums  []uint64 `cbor:"4,keyasint,omitempty"`
}

func (d digest) name() uint64 { return xxhash.Sum64(d.encode()) }

// runOf asks for a stretch's sums.
func (k *known) runOf(stretch int64) run {
	length := stretchOf(k.size)
	return run{File: k.digest.name(), First: stretch * length, Count: min(length, blocksIn(k.size)-stretch*length)}
}

// shelf is a folder with a file of sums for each digest. With no name, it keeps nothing.
type shelf string

func (s shelf) open(r run, flags int) (*os.File, error) {
	if s == "" || r.First < 0 || r.First > blocksIn(maxSize) || r.Count < 0 || r.Count > stretchOf(maxSize) {
		return nil, errors.New("no such sums are kept")
	}
	if flags&os.O_CREATE != 0 {
		_ = os.MkdirAll(string(s), 0o700) // the opening tells
	}
	return os.OpenFile(filepath.Join(string(s), fmt.Sprintf("%016x", r.File)), flags, 0o600)
}

func (s shelf) get(r run) (sums []uint64) {
	file, err := s.open(r, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, 8*r.Count)
	n, _ := file.ReadAt(data, 8*r.First) // too few won't add up
	for sum := range slices.Chunk(data[:n-n%8], 8) {
		sums = append(sums, binary.BigEndian.Uint64(sum))
	}
	return sums
}

func (s shelf) put(r run) {
	if file, err := s.open(r, os.O_WRONLY|os.O_CREATE); err == nil {
		defer file.Close()
		_, _ = file.WriteAt(appendSums(nil, r.Sums...), 8*r.First) // a full disk costs only a reading
	}
}

func (l *Library) serveSums(net *peer.Network) {
	peer.HandleCall(net, askSumsPath, func(_ context.Context, _ member.ID, r run) ([]uint64, error) { return l.shelf.get(r), nil })
	peer.HandleCall(net, keepSumsPath, func(_ context.Context, _ member.ID, r run) (bool, error) {
		l.shelf.put(r)
		return true, nil
	})
}

// shelve keeps the sums of a file that was read through. It passes on those that would take long to read again.
func (l *Library) shelve(f *found) {
	if f.digest == nil {
		return
	}
	all := run{File: f.digest.name(), Sums: f.sums}
	l.shelf.put(all)
	if others := l.others(); stretchOf(f.size) > shortStretch {
		for i := range min(spareCopies, len(others)) {
			go func() {
				ctx, cancel := context.WithTimeout(l.ctx, patience)
				defer cancel()
				_ = l.config.Nodes.Net.Call(ctx, others[(int(all.File>>33)+i)%len(others)], keepSumsPath, all, nil) // it can ask
			}()
		}
	}
}

// sumsOf gives a stretch's sums, or nil if they would have to be read.
func (l *Library) sumsOf(ctx context.Context, k *known, stretch int64) []uint64 {
	k.mu.Lock()
	sums, missed := k.sums[stretch], k.missed[stretch]
	k.mu.Unlock()
	if sums != nil || time.Since(missed) < askAgain {
		return sums
	}
	r := k.runOf(stretch)
	if sums = l.shelf.get(r); k.adopt(stretch, sums) {
		return sums
	}
	r.Sums, _ = askAround(ctx, l.others(), func(ctx context.Context, node member.ID) (sums []uint64, ok bool) {
		ctx, cancel := context.WithTimeout(ctx, l.peerPatience())
		defer cancel()
		err := l.config.Nodes.Net.Call(ctx, node, askSumsPath, k.runOf(stretch), &sums)
		return sums, err == nil && k.adopt(stretch, sums)
	})
	if r.Sums != nil {
		l.shelf.put(r)
	} else if ctx.Err() == nil {
		k.mu.Lock()
		k.missed[stretch] = time.Now()
		k.mu.Unlock()
	}
	return r.Sums
}

// lacksSums reports whether some long stretch has sums on no node.
func (l *Library) lacksSums(ctx context.Context, k *known) bool {
	for stretch := range k.digest {
		if stretchOf(k.size) > shortStretch && l.sumsOf(ctx, k, int64(stretch)) == nil {
			return true
		}
	}
	return false
}

// adopt remembers a stretch's sums, if they add up to the digest.
func (k *known) adopt(stretch int64, sums []uint64) bool {
	if hashStretch(sums) != k.digest[stretch] || int64(len(sums)) != k.runOf(stretch).Count {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sums[stretch] = sums
	return true
}

// adoptAll takes the sums of a reading of the whole file.
func (k *known) adoptAll(sums []uint64) {
	for stretch, part := range slices.Collect(slices.Chunk(sums, int(stretchOf(k.size)))) {
		k.adopt(int64(stretch), part)
	}
}
