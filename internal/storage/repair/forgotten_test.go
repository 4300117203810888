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

func TestDeletingOldRevisionsErasesOneThatOnlyTheArchiveKnows(t *testing.T) {
	t.Parallel()
	c := newArchived(t, buckettest.Start(t))
	first := c.segments[0].Key.Title
	_, folder, err := bucket.Parse(c.Node(1).Archive.Folder())
	require.NoError(t, err)
	c.bucket.Put(folder+string(first)+"~abcdefghijklmnop/0", []byte("of a master that the ledger has lost"))

	plan := media.StandInPlan(time.Minute, media.StandIn{Burn: 1, BytesScale: 1})
	require.Empty(t, c.Apply(ledger.Command{Titles: []media.Title{{ID: first.At(2), Plan: plan}}}).Refused)
	require.Empty(t, c.Apply(ledger.Command{Delete: []ledger.Deletion{{ID: first}, {ID: first, Lost: true}}}).Refused)
	require.Positive(t, c.Ledger.Deletions())
	require.Eventually(t, c.cleared, patience, poll)
	require.Empty(t, c.objects())
}
