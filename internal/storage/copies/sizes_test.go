package copies_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/storage/copies/copiestest"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

func TestAHolderOfAnOlderReleaseIsAskedOnlyForSizes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := copiestest.InMemory(t, "a", "b", "c")
		held, lacked := copiestest.NewSegment(0, 100), copiestest.NewSegment(1, 100)
		both := []disk.Copy{held.Copy, lacked.Copy}
		c.Place(held, 2, 3)
		require.NoError(t, c.Node(3).Disk.Rot(held.Body))
		peer.HandleCall(c.Peers.Restart(2), "/copies/v1/sizes", func(_ context.Context, _ member.ID, names []string) (sizes []uint32, _ error) {
			for _, name := range names {
				sizes = append(sizes, map[string]uint32{held.String(): 100}[name])
			}
			return sizes, nil
		})

		for holder, want := range map[member.ID][]uint32{2: {100, 0}, 3: {0, 0}} {
			sizes, err := c.Node(1).CheckedSizes(t.Context(), holder, both)
			require.NoError(t, err)
			require.Equal(t, want, sizes, holder)
		}
	})
}
