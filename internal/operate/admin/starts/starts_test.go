package starts

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/seeded"
)

func TestPercentilesAreNeverLowNorMuchTooHigh(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		millis := rapid.SliceOfN(rapid.IntRange(1, 30_000), 1, 300).Draw(t, "waits")
		var h histogram
		for _, ms := range millis {
			h.add(binOf(time.Duration(ms)*time.Millisecond), 1)
		}
		slices.Sort(millis)
		got := h.percentiles()
		require.Equal(t, len(millis), got.Count)
		for rank, wait := range map[int]time.Duration{50: got.P50, 99: got.P99} {
			exact := time.Duration(millis[(len(millis)*rank+99)/100-1]) * time.Millisecond
			require.GreaterOrEqual(t, wait, exact)
			require.LessOrEqual(t, wait, exact*1045/1000)
		}
	})
}

func TestOldStartsAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h History
		for range 3 * steps {
			time.Sleep(Step)
			h.Add(true, time.Second)
		}
		require.Len(t, h.own(), steps)
		for _, s := range h.own() {
			require.Equal(t, 1, s.times().Warm.Count)
		}
		time.Sleep(steps * Step)
		require.Empty(t, h.own())
	})
}

func TestGatherAddsUpTheNodesThatAnswer(t *testing.T) {
	cluster := peertest.New(t, 3)
	var histories []*History
	for _, m := range cluster.Members() {
		histories = append(histories, New(cluster.Net(m.ID), func(member.ID) bool { return true }))
	}
	histories[0].Add(false, 256*time.Millisecond)
	histories[1].Add(false, 512*time.Millisecond)
	histories[1].Add(true, 2*time.Millisecond)
	histories[2].Add(false, time.Minute)
	cluster.Partition(3)

	summary := histories[0].Gather(t.Context())
	require.Equal(t, Times{
		Cold: Percentiles{2, 256 * time.Millisecond, 512 * time.Millisecond},
		Warm: Percentiles{1, 2 * time.Millisecond, 2 * time.Millisecond},
	}, summary.Times)
	require.Equal(t, []member.ID{3}, summary.Missing)
	require.Len(t, summary.Steps, steps)
}

func TestSetbacksLastAMinuteAndNameAFewTitles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h History
		for i := range 20 {
			h.AddSetback("busy", media.TitleID(rune('a'+i/2)))
			time.Sleep(time.Second)
		}
		require.Equal(t, []Setback{{"busy", 20, []media.TitleID{"a", "b", "c", "d", "e", "f", "g", "h"}}}, h.ownSetbacks())
		time.Sleep(time.Minute + Step)
		require.Empty(t, h.ownSetbacks())
	})
}
