package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestARemovedMachineKnowsNoContentKeyThatIsStillUsed(t *testing.T) {
	f := newFollower(t)
	f.handler.Roster = removesAnybody{}
	f.mustImport(t, twoTitles)
	require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, firstKey))
	before := f.mustTitle(t, "a").Keys
	require.NoError(t, f.client.RemoveNode(t.Context(), "n3", true))
	after := f.mustTitle(t, "a").Keys
	known.Limit(t, "Should not be", func(t require.TestingT) { require.NotEqual(t, before, after) })
}
