package copies

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// distant is an archive that takes as many milliseconds as a segment has bytes.
type distant struct{ noArchive }

func (distant) Get(_ context.Context, _ disk.Copy, size uint32, _ func()) ([]byte, error) {
	time.Sleep(time.Duration(size) * time.Millisecond)
	return make([]byte, size), nil
}

func TestOneSlowReadOfTheArchiveCallsForOneEncode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{
			cfg: Config{Self: 1, Archive: distant{}, Up: func(member.ID) bool { return false }},
			ctx: t.Context(), cache: newCache(1), traffic: transfer.NewTraffic(), gets: transfer.NewHedger(transfer.ReadPatience),
			metrics: newMetrics(prometheus.NewRegistry(), nil, nil),
		}
		var encoded []uint32
		for i, took := range []uint32{130, 300, 130, 130, 130} {
			record := ledger.Record{Size: took, Facts: ledger.Facts{Archived: true}}
			_, err := s.Read(t.Context(), media.Key{Index: uint32(i)}, record, func() { encoded = append(encoded, took) })
			require.NoError(t, err)
		}
		require.Equal(t, []uint32{300}, encoded)
	})
}

// silent is an archive that never answers, and is not known to fail.
type silent struct{ noArchive }

func (silent) State() (bool, string) { return true, "" }

func (silent) Get(ctx context.Context, _ disk.Copy, _ uint32, _ func()) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// The segment may not even have reached the archive. An encode must still fit in the second of a warm start.
func TestASilentArchiveHoldsNoEncodeBackForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{
			cfg: Config{Self: 1, Archive: silent{}, Up: func(member.ID) bool { return false }},
			ctx: t.Context(), cache: newCache(1), traffic: transfer.NewTraffic(), gets: transfer.NewHedger(transfer.ReadPatience),
			metrics: newMetrics(prometheus.NewRegistry(), nil, nil),
		}
		for i := range uint32(100) { // more than the budget of hedges
			ctx, encode := context.WithCancel(t.Context())
			began := time.Now()
			_, err := s.Read(ctx, media.Key{Index: i}, ledger.Record{Size: 1}, encode)
			require.ErrorIs(t, err, context.Canceled)
			require.LessOrEqual(t, time.Since(began), archivePatience)
		}
	})
}
