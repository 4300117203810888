package source

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/media"
)

// maxSeen is how many titles' blocks a node notes.
const maxSeen = 4096

// Blocks has the hashes of some of a file's blocks, by their number. One that was seen to differ has zero.
type Blocks map[int64]uint64

// seen has every block that this process has given out of each source that has no digest. A file that has
// those blocks too would have given the same parts. A title is noted from its first read, or never.
type seen struct {
	mu     sync.Mutex
	titles map[media.TitleID]Blocks
	full   bool
}

func (s *seen) add(title media.TitleID, number int64, sum uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.titles[title] == nil {
		if s.full = s.full || len(s.titles) == maxSeen; s.full {
			return
		}
		s.titles[title] = Blocks{}
	}
	if was, ok := s.titles[title][number]; ok && was != sum {
		sum = 0
	}
	s.titles[title][number] = sum
}

// Seen gives all blocks that this process has used of a title while that had no digest, or nil if it can't say.
func (l *Library) Seen(title media.TitleID) Blocks {
	l.seen.mu.Lock()
	defer l.seen.mu.Unlock()
	return maps.Clone(l.seen.titles[title])
}

// Has reports whether a record's version of its file has these blocks. It adds those that it reads to read,
// and reads none that is there.
func (l *Library) Has(ctx context.Context, record *media.Source, wanted, read Blocks) (bool, error) {
	k, err := l.recall(record)
	if err != nil {
		return false, err
	}
	s := l.newSource(ctx, k, newCache(privateBlocks))
	defer s.Close()
	numbers := slices.DeleteFunc(slices.Sorted(maps.Keys(wanted)), func(n int64) bool { return read[n] != 0 })
	sums := make([]uint64, len(numbers))
	err = inParallel(ctx, 0, int64(len(numbers)), func(_ context.Context, i int64) error {
		data, err := s.block(numbers[i])
		sums[i] = xxhash.Sum64(data)
		return err
	})
	if err != nil {
		return false, err
	}
	for i, n := range numbers {
		read[n] = sums[i]
	}
	for n, sum := range wanted {
		if read[n] != sum {
			return false, nil
		}
	}
	return len(wanted) > 0, nil
}
