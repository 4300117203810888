package sharing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func fill(t testing.TB, l *ledger.Ledger, titles int) []media.Title {
	catalogue := make([]media.Title, titles)
	for i := range catalogue {
		catalogue[i] = media.Title{ID: media.TitleID(fmt.Sprint("t", i)), Popularity: 1 / float64(i+1), Plan: media.StandInPlan(media.SegmentLength, media.StandIn{})}
	}
	for _, c := range []ledger.Command{{}, {Titles: catalogue}} {
		_, err := l.Apply(l.Applied()+1, 1, c.Encode())
		require.NoError(t, err)
	}
	return catalogue
}

func TestThePlannersOfAllSharesWarmEveryTitleAndWriteEverySettingOnce(t *testing.T) {
	const shares = 3
	l := ledger.OpenMemory()
	catalogue := fill(t, l, 2000)
	var table share.Table
	for slice := range table.Titles {
		table.Titles[slice] = share.Number(slice % shares)
	}

	warmer, writer := map[media.TitleID]share.Number{}, map[string]share.Number{}
	for n := range share.Number(shares) {
		now, titles := time.Unix(1000, 0), sharing.TitlesOf(&table, n)
		planner := prewarm.New(now, titles.Within(l))
		for _, title := range catalogue {
			planner.Arrived(now, title.ID, media.Tiers)
		}
		for range 20 {
			now = now.Add(time.Second)
			keys, err := planner.Next(now, 500)
			require.NoError(t, err)
			for _, key := range keys {
				require.Equal(t, n, table.OfTitle(key.Title))
				warmer[key.Title] = n
			}
			for _, s := range titles.Kept(planner.Keep(now)) {
				first, written := writer[s.Name]
				require.True(t, !written || first == n, s.Name)
				writer[s.Name] = n
			}
		}
	}
	require.Len(t, warmer, len(catalogue))
	require.Greater(t, len(writer), share.TitleSlices)
}

// BenchmarkADeputyListsItsTitles walks a twentieth of 20,000 titles, as each new deputy does.
func BenchmarkADeputyListsItsTitles(b *testing.B) {
	l, err := ledger.Open(b.TempDir(), nil)
	require.NoError(b, err)
	defer l.Close()
	fill(b, l, 20_000)
	var table share.Table
	for slice := range table.Titles {
		table.Titles[slice] = share.Number(slice % 20)
	}
	own := sharing.TitlesOf(&table, 0).Within(l)
	for b.Loop() {
		var follower ledger.Follower
		for news := (ledger.News{}); !news.WalkEnded; {
			news, err = follower.Next(own, 512)
			require.NoError(b, err)
		}
	}
}
