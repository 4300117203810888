package prepared_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/serve/prepared"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/copies"
)

const nodes, segments = 6, 12

// world is the rest of a cluster, in which one title has every segment of slow H.264 on nodes 1 and 2.
type world struct {
	*prepared.Ladders
	title   media.Title
	records map[media.Key]ledger.Record
	down    [nodes + 1]bool
	archive saved.ArchiveState
	rotten  map[media.Key]bool

	mu      sync.Mutex
	rebuilt []uint32
}

func newWorld() *world {
	w := &world{records: map[media.Key]ledger.Record{}, rotten: map[media.Key]bool{}}
	w.title = media.Title{ID: "film", Plan: media.StandInPlan(segments*media.SegmentLength, media.StandIn{})}
	w.title.Plan.Listed = slices.Clone(w.title.Plan.Tracks())
	w.title.Plan.Listed[0].Price = 3600 * time.Millisecond // so that eight segments are in sight
	for _, rung := range w.title.Plan.LadderIn(media.SlowH264) {
		for index := range uint32(segments) {
			w.records[w.title.Key(rung.Rendition, index)] = ledger.Record{Size: 1000, Holders: []member.ID{1, 2}}
		}
	}
	w.Ladders = prepared.New(w, w, w, func() saved.ArchiveState { return w.archive })
	return w
}

func (*world) Setting(string) ([]byte, bool) { return nil, false }
func (*world) Upgraded() bool                { return true }
func (w *world) Up(id member.ID) bool        { return !w.down[id] }

func (w *world) Saved(first media.Key, count uint32) (marks []bool, _ error) {
	records, err := w.TrackRecords(first, count)
	for _, record := range records {
		marks = append(marks, record.Size > 0)
	}
	return marks, err
}

func (w *world) TrackRecords(first media.Key, count uint32) (records []ledger.Record, _ error) {
	for i := range count {
		records = append(records, w.records[first.At(first.Index+i)])
	}
	return records, nil
}

func (w *world) Read(_ context.Context, key media.Key, _ ledger.Record, _ func()) (*buffer.Buffer, error) {
	if w.rotten[key] {
		return nil, copies.ErrUnreachable
	}
	return buffer.New(1), nil
}

func (w *world) RebuildAhead(_ context.Context, key media.Key, _ time.Duration, _ ledger.Record) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rebuilt = append(w.rebuilt, key.Index)
	return nil
}

func (w *world) key(rung int, index uint32) media.Key {
	return w.title.Key(media.Ladder[rung].In(media.SlowH264), index)
}

func TestALadderIsOfferedJustWhileEverySegmentIsInReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, random, offers := newWorld(), rand.New(rand.NewPCG(1, 2)), 0
		const steps = 2000
		for range steps {
			if random.IntN(4) > 0 { // which shows at once
				w.down[1+random.IntN(nodes)] = random.IntN(4) == 0
				w.archive = saved.ArchiveState{IsWritten: random.IntN(4) == 0, Fails: random.IntN(4) == 0}
			} else {
				record := ledger.Record{Size: 1000, Holders: []member.ID{member.ID(1 + random.IntN(2)), member.ID(3 + random.IntN(nodes-2))}}
				if random.IntN(4) == 0 {
					record.Holders, record.Facts.Archived = nil, true
				}
				w.records[w.key(random.IntN(media.Tiers), random.Uint32N(segments))] = record
				time.Sleep(time.Minute)
			}
			want := true
			for _, record := range w.records {
				isArchived := record.Facts.Archived || w.archive.IsWritten
				inBucket := isArchived && !w.archive.Fails
				hasCopy := inBucket || slices.ContainsFunc(record.Holders, w.Up)
				want = want && hasCopy
			}
			require.Equal(t, want, len(w.InReach(&w.title)) == 1)
			if want {
				offers++
			}
		}
		assert.InDelta(t, steps/2, offers, 0.4*steps, "the draws must try both")
	})
}

func TestALadderWithAHoleIsNotOffered(t *testing.T) {
	w := newWorld()
	delete(w.records, w.key(2, 7))
	assert.Empty(t, w.InReach(&w.title))
}

func TestLostSegmentsAheadOfAViewerAreMadeOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		go w.Run(t.Context())
		watch := func(index uint32) []uint32 {
			w.LookAhead(&w.title.Plan, w.key(0, index))
			time.Sleep(2 * media.SegmentLength)
			w.mu.Lock()
			defer w.mu.Unlock()
			return slices.Clone(w.rebuilt)
		}
		w.down[3], w.down[4], w.rotten[w.key(0, 6)] = true, true, true
		for _, index := range []uint32{2, 4, 9} {
			w.records[w.key(0, index)] = ledger.Record{Size: 1000, Holders: []member.ID{3, 4}}
		}
		assert.Equal(t, []uint32{2, 4}, watch(0))
		assert.Equal(t, []uint32{2, 4, 9}, watch(1))
		w.NoteLoss(w.key(0, 2))
		assert.Equal(t, []uint32{2, 4, 9, 6}, watch(2), "after one loss, the holders' word is tested")
		assert.Len(t, watch(segments-1), 4)
	})
}

func TestOnlyWhatTheArchiveLacksIsMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		w.down[1], w.down[2], w.archive.IsWritten, w.rotten[w.key(0, 5)] = true, true, true, true
		go w.Run(t.Context())
		require.Len(t, w.InReach(&w.title), 1)
		w.LookAhead(&w.title.Plan, w.key(0, 0))
		time.Sleep(2 * media.SegmentLength)
		assert.Empty(t, w.InReach(&w.title))
		w.mu.Lock()
		defer w.mu.Unlock()
		assert.Equal(t, []uint32{5}, w.rebuilt)
	})
}
