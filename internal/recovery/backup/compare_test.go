package backup

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestWhatABackupLacksOfATitleThatStaysDeletedIsNamedApart(t *testing.T) {
	lost := empty().must(t, replaceWith(first))
	back := lost.rolledBack(t, lost.snapshot(t))
	newer := lost.must(t, replaceWith(second)).current(t, "a")
	for _, track := range newer.Plan.Tracks() {
		key := media.Key{Title: newer.NameOf(&track), Rendition: track.Rendition}
		record := ledger.Record{Digest: media.Sum([]byte("body")), Size: 4, Epoch: 1, Holders: []member.ID{1, 2}}
		lost.must(t, ledger.Command{Adopt: []ledger.Adoption{{Key: key, Record: record}}})
	}
	file := lost.backUp(t)
	lacks := func() Lack {
		lack, err := read(t, back.backUp(t)).Lacks(read(t, file))
		require.NoError(t, err)
		return lack
	}
	require.Positive(t, lacks().Segments)

	back.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	assert.Empty(t, back.merge(t, file, keyOf(1)).Restricted, "the backup did not delete it")
	assert.Equal(t, Lack{OfDeleted: "a"}, lacks())

	back.must(t, replaceWith(third))
	assert.Positive(t, lacks().Segments, "a restore would now bring them")
}

func TestABackupLacksNothingOfATitleThatWasDeletedAfterIt(t *testing.T) {
	c := empty().must(t, replaceWith(first)).must(t, replaceWith(second))
	earlier := c.backUp(t)
	c.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}})
	lack, err := read(t, c.backUp(t)).Lacks(read(t, earlier))
	require.NoError(t, err)
	assert.Zero(t, lack)
}
