package room

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

const mib = 1 << 20

// ledgers gives each node a disk of 100 GiB, on which so many MiB are free.
func ledgers(free ...uint64) (nodes []Node) {
	for i, size := range free {
		nodes = append(nodes, Node{ID: member.ID(i + 1), Disk: Disk{Ledger: Space{Volume: uint64(i + 1), Free: size * mib, Total: 100 * gib}}})
	}
	return nodes
}

func TestLedgersMayGrowAsFarAsAMajorityHasRoom(t *testing.T) {
	require.Equal(t, Growth{64 * mib, 3}, AssessGrowth(ledgers(0, 1000, 128), 3), "half of the reserve stays")
	require.Equal(t, Growth{0, 1}, AssessGrowth(ledgers(0, 1000, 128), 5), "a bare majority needs every node")

	shared := ledgers(128, 128, 128, 128)
	for i := range shared {
		shared[i].Ledger.Volume = 1
	}
	require.EqualValues(t, 16*mib, AssessGrowth(shared, 4).Bytes)

	require.EqualValues(t, mib/2, shared[0].Ledger.growth(64), "copies leave some room for changes, however many nodes share a disk")

	upgrading := append(ledgers(0), Node{ID: 2}, Node{ID: 3})
	require.Zero(t, AssessGrowth(upgrading, 3), "a node that does not say restricts nothing")
}
