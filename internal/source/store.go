package source

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// blockSize is the unit of reads, of the cache and of digests, whose format it is part of.
	blockSize = 1 << 20

	// maxSize is more than a day of any master. No store's word can make a node keep more than a
	// few mebibytes of hashes.
	maxSize = 16 << 40

	// patience is how long a read goes on starting new tries.
	patience     = 10 * time.Second
	keysPatience = time.Second
	// firstSilence is how long a first try waits for a sign of life. It doubles with each that waited in vain.
	firstSilence = 2 * time.Second
	firstPause   = 20 * time.Millisecond
	longestPause = 250 * time.Millisecond
)

func blocksIn(size int64) int64 { return (size + blockSize - 1) / blockSize }

// store is where one file lies. It holds nothing open between reads.
type store interface {
	// read makes one try at count bytes, and gives fewer only at the end of the file. It gives up
	// when nothing has come for the length of silence.
	read(ctx context.Context, offset, count int64, silence time.Duration) (piece, error)
}

// piece is some of a file's bytes, and the version of the file that they came from.
type piece struct {
	data []byte
	version
	page bool // it looks like a web page, which a film can't be
}

// fetch reads from a store, and waits out brief faults.
func fetch(ctx context.Context, from store, offset, count int64) (piece, error) {
	began, silence := time.Now(), firstSilence
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		tried := time.Now()
		p, err := contain.Get(func() (piece, error) { return from.read(ctx, offset, count, silence) })
		bytesRead.Add(uint64(len(p.data)))
		if ctx.Err() != nil {
			return piece{}, ctx.Err()
		}
		if err == nil && p.size > maxSize {
			return piece{}, lasting("it is larger than %d TiB", maxSize>>40)
		}
		if time.Since(began) >= patienceWith(err) {
			return p, err
		}
		if time.Since(tried) >= silence {
			silence *= 2
		}
		if !sleep.For(ctx, pause/2+rand.N(pause/2)) {
			return piece{}, ctx.Err()
		}
	}
}
