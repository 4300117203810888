package copies_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

func TestOnlyASoundCopyHasACheckedSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "b", "c")
		held, lacked := copiestest.NewSegment(0, 100), copiestest.NewSegment(1, 100)
		c.Place(held, 2, 3)
		require.NoError(t, c.Node(3).Disk.Rot(held.Body))

		for holder, want := range map[member.ID][]uint32{2: {100, 0}, 3: {0, 0}} {
			sizes, err := c.Node(1).CheckedSizes(t.Context(), holder, []disk.Copy{held.Copy, lacked.Copy})
			require.NoError(t, err)
			require.Equal(t, want, sizes, holder)
		}
	})
}
