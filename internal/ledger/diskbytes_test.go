package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestDiskBytesCountsEachCopyOnce(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		random, want := rand.New(rand.NewPCG(1, 2)), map[media.TitleID]int64{}
		var c Command
		for i := range 5 * revisionsPerRange {
			id := media.TitleID(fmt.Sprint("t", i)) // many are prefixes of others
			c.Titles = append(c.Titles, title(id, time.Minute, 1))
			for index := range random.Uint32N(4) {
				r := Record{Size: 1 + random.Uint32N(1<<24), Holders: []member.ID{1, 200, 3}[:2+random.IntN(2)], Facts: Facts{Checksum: media.Checksum(index)}}
				if index == 2 {
					r.Holders, r.Facts.Pruned = nil, true
				}
				c.Adopt = append(c.Adopt, Adoption{Key: media.Key{Title: id, Index: index}, Record: r})
				want[id] += int64(r.Size) * int64(len(r.Holders))
			}
		}
		f.run(c)
		f.run(Command{Delete: []Deletion{{ID: c.Adopt[0].Key.Title, Whole: true}}})
		delete(want, c.Adopt[0].Key.Title)
		got, err := f.DiskBytes(t.Context(), must(f.RecordRanges()))
		require.NoError(t, err)
		require.Equal(t, want, got)
	})
}

var wholeFilms = flag.Int("ledger.films", 5000, "the whole films of BenchmarkDiskBytes, each of 6,000 records")

// BenchmarkDiskBytes has a million titles with their openings saved, some of them whole.
func BenchmarkDiskBytes(b *testing.B) {
	const titles = 1_000_000
	f, records := onDisk(b, vfs.Default, b.TempDir()), 0
	require.NoError(b, f.db.replace(func(put func(key, value []byte) error) (err error) {
		var key, value []byte
		for i := 0; i < titles && err == nil; i++ {
			segments := uint32(2)
			if i%(titles / *wholeFilms) == 0 {
				segments = 1500
			}
			for rung := range media.Rendition(media.Tiers) {
				name := media.TitleID(fmt.Sprintf("%s~%016d", numbered(i), rung))
				for index := uint32(0); index < segments && err == nil; index++ {
					key = appendRecordKey(key[:0], media.Key{Title: name, Rendition: rung, Index: index})
					value = appendRecord(value[:0], Record{Digest: media.Sum(key), Size: 1 << 20, Holders: []member.ID{1, 2}, Facts: Facts{Checksum: media.ChecksumOf(key)}})
					err, records = put(key, value), records+1
				}
			}
		}
		for i := 0; i < titles && err == nil; i++ {
			err = put(idKey(spaceTitle, numbered(i)), nil)
		}
		return err
	}))
	for b.Loop() {
		totals, err := f.DiskBytes(b.Context(), must(f.RecordRanges()))
		require.NoError(b, err)
		require.Len(b, totals, titles)
	}
	b.ReportMetric(float64(records)*float64(b.N)/b.Elapsed().Seconds()/1e6, "Mrecords/s")
}
