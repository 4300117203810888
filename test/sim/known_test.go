package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

// A change of the scheduler may move these faults to other seeds. Search with -seeds before taking them for fixed.
func TestRareFaultsLeaveNoStartLateOrMisinformed(t *testing.T) {
	for _, seed := range []uint64{7479, 4062} {
		_, err := Run(seed, nil)
		known.Bug(t, func(t require.TestingT) { require.NoError(t, err) })
	}
}
