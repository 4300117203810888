package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

func TestATitleThatVersion8UndeletedHasItsOwnNameInBackups(t *testing.T) {
	lost := empty()
	lost.version = member.Version8
	lost.must(t, replaceWith(first)).must(t, edit(ledger.Edit{ID: "a", Name: new("Old Film"), Popularity: new(900.0)}))
	old := lost.backUp(t)
	disk := lost.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}).note(t)

	next := lost.recovered(t, nil)
	next.with(t, disk)
	next.merge(t, old, keyOf(1))
	next = next.must(t, replaceWith(second)).upgraded(t)
	require.Empty(t, next.current(t, "a").Name)

	fresh, again := next.backUp(t), next.recovered(t, nil)
	for _, c := range []cluster{next, again} {
		for _, backup := range [][]byte{fresh, old} {
			c.merge(t, backup, keyOf(1))
			require.Empty(t, c.current(t, "a").Name)
			require.Zero(t, c.current(t, "a").Popularity)
		}
	}
}
