package recipe_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

func FuzzIndex(f *testing.F) {
	f.Add([]byte{0, 0, 200, 3, 1, 0, 90, 255})
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x80"))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.LessOrEqual(t, len(recipe.Index(data).Keyframes()), len(data)/2)

		// The same bytes, as the steps from each keyframe to the next.
		all := []recipe.Keyframe{{At: -time.Second}}
		given := map[recipe.Keyframe]bool{}
		for next := all[0]; len(data) >= 2; data = data[2:] {
			next.At += time.Duration(data[0]) * 40 * time.Millisecond
			next.Position += int64(data[1]) << 20
			all, given[next] = append(all, next), true
		}
		kept := recipe.NewIndex(all).Keyframes()
		require.LessOrEqual(t, len(kept), recipe.MaxKeyframes)
		require.Equal(t, all[0], kept[0])
		for i, k := range kept[1:] {
			require.True(t, given[k])
			require.Greater(t, k.At, kept[i].At)
			require.Greater(t, k.Position, kept[i].Position)
		}
	})
}
