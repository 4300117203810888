package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestATokenFromAfterARecoveryOutlastsARotationThatItGaveUp(t *testing.T) {
	lost := newFollower(t)
	lost.decides(t)
	next := lost.recoversAt(t, lost.leader.Applied())
	_, err := lost.client.RotateToken(t.Context(), 0)
	require.NoError(t, err)
	next.tokens(t, http.MethodPost, "cms")
	require.True(t, next.hasToken("cms"))
	next.returnsWith(t, lost.takeNote(t))
	known.Bug(t, "Should be true", func(t require.TestingT) { require.True(t, next.hasToken("cms")) })
}
