package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/recovery/decisions/decisionstest"
)

func TestALargeFileIsNeverReadOrWrittenWhole(t *testing.T) {
	const titles = 5 * frameTitles
	store := new(decisionstest.Store)
	require.NoError(t, Open(store, 1).Update(dated(t, titles)))
	state, _ := contents(t, store, 1)
	require.Len(t, state.Titles, titles)
	require.False(t, Empty(store))
	require.Less(t, store.Largest, store.Written/4)
}
