package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/known"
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
	named := func() bool {
		return slices.ContainsFunc(c.Ledger.Archives(), func(a ledger.Archive) bool { return a.Left.Objects > 0 })
	}
	require.Eventually(t, func() bool { return c.cleared() || named() }, patience, poll)
	erased := len(c.objects()) == 0
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, erased || named()) })
}
