package inventory

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// BenchmarkAMillionTitles has the first two segments of each title saved, as prewarm leaves them, and 2,000 films whole.
func BenchmarkAMillionTitles(b *testing.B) {
	const titles, whole, atOnce = 1_000_000, 2000, 2000
	l, err := ledger.Open(b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer l.Close()
	apply := func(cmd ledger.Command) {
		_, err := l.Apply(l.Applied()+1, 1, cmd.Encode())
		require.NoError(b, err)
	}
	plan := media.StandInPlan(100*time.Minute, media.StandIn{Burn: 1, BytesScale: 1})
	for first := 0; first < titles; first += atOnce {
		var added, saved ledger.Command
		for i := first; i < first+atOnce; i++ {
			added.Titles = append(added.Titles, media.Title{ID: media.TitleID(fmt.Sprintf("t%07d", i)), Plan: plan})
		}
		apply(added)
		for i, title := range added.Titles {
			segments := uint32(2)
			if i%(titles/whole) == 0 {
				segments = plan.Segments()
			}
			for _, track := range plan.Tracks() {
				for index := range segments {
					record := ledger.Record{Size: 1 << 20, Holders: []member.ID{1, 2}}
					saved.Adopt = append(saved.Adopt, ledger.Adoption{Key: title.Key(track.Rendition, index), Record: record})
				}
			}
		}
		apply(saved)
	}
	b.Logf("%d records", l.Records())
	b.Run("largest", func(b *testing.B) {
		for b.Loop() {
			largest, _, err := Largest(b.Context(), l, nil, 50, func(*media.Title) bool { return true })
			require.NoError(b, err)
			require.Len(b, largest, 50)
		}
	})
	b.Run("page", func(b *testing.B) {
		page, err := l.TitlesByPopularity(nil, atOnce)
		require.NoError(b, err)
		for b.Loop() {
			usage, err := Measure(b.Context(), l, page)
			require.NoError(b, err)
			require.InDelta(b, 1, usage[0].SavedShare, 0)
		}
	})
}
