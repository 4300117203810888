package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

func TestWithNoRoomOnlyWhatFreesSomeOrEndsAccessIsSent(t *testing.T) {
	leader, client := newStuttering(t)
	_, err := client.Commit(t.Context(), ledger.Command{Titles: sourcedTitles(3, 10)})
	require.NoError(t, err)
	full := client.Within(func() (uint64, member.ID) { return 0, 2 })

	restored := &merge.State{Titles: []merge.Title{{ID: "old", Revisions: []merge.Revision{{}}}}}
	for name, cmd := range map[string]ledger.Command{
		"an import":          {Titles: sourcedTitles(4, 10)[3:]},
		"a name":             {Edits: []ledger.Edit{{ID: "t0", Name: new("new")}}},
		"a batch of edits":   {Edits: []ledger.Edit{{ID: "t0", Withdrawn: new(false)}, {ID: "t1", Withdrawn: new(false)}}},
		"a backup's titles":  {Merge: &merge.State{}, Then: []ledger.Command{{Merge: restored}}},
		"a backup's records": {Adopt: []ledger.Adoption{{Key: media.Key{Title: "t0"}}}},
	} {
		before := leader.ledger.Applied()
		result, err := full.Commit(t.Context(), cmd)
		require.NoError(t, err, name)
		require.Contains(t, result.Refused, "n2 can spare 0.0 MiB", name)
		require.Equal(t, before, leader.ledger.Applied(), name)
	}

	for name, cmd := range map[string]ledger.Command{
		"withdrawals":        {Edits: []ledger.Edit{{ID: "t0", Withdrawn: new(true)}, {ID: "t1", Withdrawn: new(true)}}},
		"an end date":        {Edits: []ledger.Edit{{ID: "t0", Until: new(media.Date(1))}}},
		"a deletion":         {Delete: []ledger.Deletion{{ID: "t2", Whole: true}}},
		"a revocation":       {Settings: []ledger.Setting{{Name: ledger.TokenPrefix + "old"}}},
		"a disk's takedowns": {Merge: &merge.State{Titles: []merge.Title{restored.Titles[0].Restrictions()}}},
	} {
		result, err := full.Commit(t.Context(), cmd)
		require.NoError(t, err, name)
		require.Empty(t, result.Refused, name)
	}
}

func TestAnUrgentChangeIsSentWithNoRoom(t *testing.T) {
	_, client := newStuttering(t)
	full := client.Within(func() (uint64, member.ID) { return 0, 2 })
	result, err := full.Commit(Urgent(t.Context()), ledger.Command{Titles: sourcedTitles(1, 10)})
	require.NoError(t, err)
	require.Equal(t, 1, result.Added)
}

func TestALargeChangeIsDroppedIfItsRoomGoesMeanwhile(t *testing.T) {
	leader, client := newStuttering(t)
	result, err := client.Within(func() (uint64, member.ID) {
		if len(leader.ledger.StagedChanges()) > 0 {
			return 0, 2
		}
		return 1 << 30, 2
	}).Commit(t.Context(), ledger.Command{Titles: sourcedTitles(30, 100<<10)})
	require.NoError(t, err)
	require.Contains(t, result.Refused, "too full")
	require.Zero(t, leader.ledger.TitleCount())
	require.Empty(t, leader.ledger.StagedChanges())
}
