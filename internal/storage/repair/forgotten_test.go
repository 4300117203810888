package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestDeletingOldRevisionsErasesOrNamesOneThatOnlyTheArchiveKnows(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	first := c.segments[0].Key.Title
	_, folder, err := bucket.Parse(c.Node(1).Archive.Folder())
	require.NoError(t, err)
	c.bucket.Put(folder+string(first)+"~abcdefghijklmnop/0", []byte("of a master that the ledger has lost"))

	plan := media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})
	require.Empty(t, c.Apply(ledger.Command{Titles: []media.Title{{ID: first.At(2), Plan: plan}}}).Refused)
	require.Empty(t, c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: first}}}).Refused)
	require.Positive(t, c.Ledger.Deletions())
	require.Eventually(t, c.cleared, patience, poll)
	places := func(id media.TitleID) []string {
		found, err := c.services[2].FindLost(t.Context(), id)
		require.NoError(t, err)
		return found
	}
	require.Equal(t, []string{c.Node(1).Archive.Folder()}, places(first))
	require.Empty(t, places("another"))
}

func TestTheNodesThatHoldALostRevisionAreNamed(t *testing.T) {
	c := afterLoss(t, "a", "b", "c")
	c.startAll()
	require.Eventually(t, func() bool { return len(c.Ledger.Settings(ledger.SurvivorsPrefix)) == 3 }, patience, poll)
	for id, want := range map[media.TitleID][]string{c.segments[0].Key.Title: {"n1", "n2", "n3"}, "another": nil} {
		places, err := c.services[2].FindLost(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, want, places)
	}
}
