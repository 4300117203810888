package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger/readlease"
)

func TestALoanCanCoverAllThatTheCacheRemembers(t *testing.T) {
	require.LessOrEqual(t, cacheTrustsFor, readlease.LongestLoan)
}
