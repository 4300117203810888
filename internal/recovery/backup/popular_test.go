package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// library has titles of random popularity, and gives how many records each has. Some of those are pruned.
func library(t *testing.T, random *rand.Rand) (cluster, map[media.TitleID]int) {
	c, records := empty(), map[media.TitleID]int{}
	for i := range 12 {
		title := media.Title{ID: media.TitleID(fmt.Sprint("t", i)), Popularity: float64(random.IntN(4)), Plan: media.StandInPlan(3*time.Hour, media.StandIn{})}
		cmd := ledger.Command{Titles: []media.Title{title}}
		for index := range uint32(random.IntN(batch)) {
			record := ledger.Record{Digest: media.Digest{byte(index)}, Size: 1, Holders: []member.ID{1, 2}, Facts: ledger.Facts{Pruned: i%4 == 0}}
			cmd.Adopt = append(cmd.Adopt, ledger.Adoption{Key: media.Key{Title: title.ID, Index: index}, Record: record})
		}
		c.must(t, cmd)
		records[title.ID] = len(cmd.Adopt)
	}
	return c, records
}

func (c cluster) mergeDecisions(t *testing.T, file []byte) {
	restore, err := inMemory(t, file).Into(c.target(keyOf(1)))
	require.NoError(t, err)
	c.takeIn(t, restore.Source)
}

// The restore fails at random, and is repeated. Each commit takes a second.
func TestATitleOpensOnlyWithAllItsRecordsAndNeverClosesAgain(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			lost, records := library(t, random)
			c, file := lost.recovered(t, nil), lost.backUp(t)
			c.mergeDecisions(t, file)
			require.True(t, c.ServesNothing(c.origin.History))

			isOpen, steps := map[media.TitleID]bool{}, map[int]bool{}
			check := func() {
				ranked, err := c.TitlesByPopularity(nil, 100)
				require.NoError(t, err)
				for rank, title := range ranked {
					if c.AwaitsRecords(c.origin.History, title.ID) {
						require.False(t, isOpen[title.ID], title.ID)
						continue
					}
					isOpen[title.ID] = true
					require.True(t, rank == 0 || isOpen[ranked[rank-1].ID], title.ID)
					have := 0
					require.NoError(t, c.EachHashOf(title.ID, func(media.Key, ledger.Record) bool { have++; return true }))
					require.Equal(t, records[title.ID], have, title.ID)
				}
				steps[len(isOpen)] = true
			}
			target := c.target(keyOf(1))
			target.Commit = func(cmd ledger.Command) (*ledger.Result, error) {
				defer check()
				time.Sleep(time.Second)
				if random.IntN(6) == 0 {
					return nil, errors.New("the majority is lost")
				}
				return c.commit(cmd)
			}
			for err := errors.New("not begun"); err != nil; {
				restore, intoErr := inMemory(t, file).Into(target)
				require.NoError(t, intoErr)
				err = restore.RecordsByPopularity(t.Context(), bucket{})
			}
			require.Len(t, isOpen, len(records))
			require.Greater(t, len(steps), 3)
			require.False(t, c.ServesNothing(c.origin.History))
			require.True(t, c.ServesNothing(member.NewHistory(true)), "after a further recovery")
		})
	}
}

func TestSavesAskTheArchiveUntilAnEarlyOpeningHasListedIt(t *testing.T) {
	lost := newCluster(t, time.Hour, "body")
	c, file, later := lost.recovered(t, nil), lost.backUp(t), media.Key{Title: "a", Index: 5}
	c.mergeDecisions(t, file)
	title, _, err := c.Title("a")
	require.NoError(t, err)
	archive := bucket{"s3://new/old/": {later: ledger.LabelOf(title.Plan)}}
	restore, err := inMemory(t, file).Into(c.target(keyOf(1)))
	require.NoError(t, err)

	require.NoError(t, restore.RecordsByPopularity(t.Context(), archive))
	require.True(t, c.ArchiveIsUnsearched())
	require.Len(t, c.Archives(), 1)
	found, err := restore.Evicted(t.Context(), archive)
	require.NoError(t, err)
	require.Equal(t, 1, found)
	require.False(t, c.ArchiveIsUnsearched())
}

func TestBackupsAreComparedAlikeWithoutUnpackingTheirRecords(t *testing.T) {
	c, _ := library(t, rand.New(rand.NewPCG(1, 2)))
	earlier := c.backUp(t)
	c.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "t3", Whole: true}}, Prune: []ledger.Pruning{{First: media.Key{Title: "t5"}, Count: 9}}})
	c.must(t, ledger.Command{Adopt: []ledger.Adoption{{Key: media.Key{Title: "t1", Rendition: media.R720}, Record: evicted}}})
	later := c.backUp(t)
	check := func(data []byte) (*Backup, error) {
		b, err := Check(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), filepath.Join(t.TempDir(), "scratch"))
		if err == nil {
			t.Cleanup(func() { require.NoError(t, b.Close()) })
			require.NoError(t, b.ScanHashes(nil, func(key media.Key, _ ledger.Record) bool { panic("it unpacked " + key.String()) }))
		}
		return b, err
	}
	for _, pair := range [][2][]byte{{later, earlier}, {earlier, later}} {
		want, err := inMemory(t, pair[0]).Lacks(inMemory(t, pair[1]))
		require.NoError(t, err)
		require.Equal(t, bytes.Equal(pair[0], earlier), want.Segments == 1)
		replacing, err := check(pair[0])
		require.NoError(t, err)
		replaced, err := check(pair[1])
		require.NoError(t, err)
		got, err := replacing.Lacks(replaced)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	later[len(later)/2] ^= 1
	_, err := check(later)
	require.ErrorIs(t, err, ErrNotWhole)
}
