package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// A node serves only once its disk is merged, so nothing that the last release can have put there may wait for the upgrade.
func TestADisksDecisionsAreMergedInMidUpgrade(t *testing.T) {
	lost := empty()
	lost.version = member.Previous
	lost.must(t, replaceWith(first)).must(t, add(sourced("b", "/b.mp4")))
	next := lost.recovered(t, lost.snapshot(t))
	moved := *lost.current(t, "b").Plan.Source
	moved.Location = "/new/b.mp4"
	for i, change := range []ledger.Command{
		stage(second, first), promote(second.ID), withdraw("a", true), withdraw("b", true),
		{Relocate: []ledger.Relocation{{ID: "b", To: moved}}, Edits: []ledger.Edit{{ID: "b", Until: new(media.Date(7))}}},
		{Delete: []ledger.Deletion{{ID: "b", Whole: true}}},
	} {
		plan, err := Compare(next.Ledger, lost.must(t, change).note(t))
		require.NoError(t, err)
		require.True(t, plan.ChangesTitles(), i)
		var cmd ledger.Command
		plan.Stage(&cmd, nil)
		require.Equal(t, member.Previous, next.Version())
		_, err = next.Encode(cmd)
		require.NoError(t, err, i)
	}
}
