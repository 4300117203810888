package ledger

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestASegmentLeavesForTheArchiveAndReturns(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		c := claim(film(0), "body", 1, 2)
		f.claim(c, claim(film(1), "stays", 1, 2))
		good := Eviction{Key: c.Key, Digest: c.Digest, From: []member.ID{2, 1}}
		otherBytes, otherHolders, unsaved := good, good, good
		otherBytes.Digest[0]++
		otherHolders.From = []member.ID{1, 3}
		unsaved.Key.Index = 5

		command := Command{Evict: []Eviction{otherBytes, otherHolders, unsaved, good, good}}
		assert.Equal(t, []Verdict{Conflict, Moved, Unknown, Accepted, Moved}, f.run(command).Evicted)
		assert.True(t, f.record(c.Key).Evicted())
		assert.Equal(t, []uint64{2, 1, 2, 1}, []uint64{f.Records(), f.Evicted(), f.Copies(), f.Held(1)})
		assert.Equal(t, []Verdict{Conflict}, f.claim(claim(c.Key, "other", 1, 2)))

		back := func(to ...member.ID) Move { return Move{Key: c.Key, Digest: c.Digest, Add: receipts(to...)} }
		assert.Equal(t, []Verdict{BadCopies, Accepted}, f.run(Command{Moves: []Move{back(3), back(3, 4)}}).Moves)
		assert.Equal(t, Record{Digest: c.Digest, Size: 4, Epoch: term, Holders: []member.ID{3, 4}, Facts: Facts{Archived: true}}, f.record(c.Key))
		assert.Zero(t, f.Evicted())
	})
}

func TestOnlyAnArchivedRecordIsAdoptedWithoutHolders(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		bare := Record{Digest: media.Sum([]byte("old")), Size: 3}
		archived := bare
		archived.Facts.Archived = true
		result := f.run(Command{Adopt: []Adoption{{Key: film(0), Record: bare}, {Key: film(0), Record: archived}}})
		assert.Equal(t, []Verdict{BadCopies, Accepted}, result.Adopted)
		assert.True(t, f.record(film(0)).Evicted())
	})
}
