package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
)

func TestAnImportTakesNoIDThatOnlyANodeWhichIsNotBackHasServed(t *testing.T) {
	c := newCluster(t, "a", "b")
	id := c.segments[0].Key.Title
	require.True(t, c.Node(1).Provenance.Noted(id))
	c.Ledger = ledger.OpenMemory() // as before the import
	standing, err := c.Ledger.Standing(id)
	require.NoError(t, err)
	other := standing.IDFor(new(media.StandInPlan(copiestest.Length/2, media.StandIn{Burn: 1, BytesScale: 1})))
	known.Bug(t, func(t require.TestingT) { require.NotEqual(t, id, other) })
}
