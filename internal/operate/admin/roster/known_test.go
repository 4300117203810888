package roster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
)

func TestAForcedRemovalAfterAPlainOneRotatesTheKeys(t *testing.T) {
	r, l := newRoster(t, func() {})
	require.NoError(t, r.Remove(t.Context(), 4, false))
	require.Equal(t, []member.ID{4}, Revoked(l.ledger))
	require.NoError(t, r.Remove(t.Context(), 4, true))
	known.Bug(t, "Should NOT be empty", func(t require.TestingT) { require.NotEmpty(t, l.ledger.Settings(ledger.SigningPrefix)) })
}
