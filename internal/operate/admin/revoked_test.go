package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARemovedMachineKnowsNoContentKeyThatIsStillUsed(t *testing.T) {
	f := newFollower(t)
	f.handler.Roster = removesAnybody{}
	f.mustImport(t, twoTitles)
	require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, firstKey))
	before := f.mustTitle(t, "a").Keys
	require.NoError(t, f.client.RemoveNode(t.Context(), "n3", true))
	after := f.mustTitle(t, "a").Keys
	known.Bug(t, "Should not be", func(t require.TestingT) { require.NotEqual(t, before, after) })
}

func TestAURLEndsWithTheTokenThatSignedIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, twoTitles)
	signed, err := f.withToken(t, "shop", api.RoleSign).Sign(t.Context(), api.SignRequest{ID: "a"})
	require.NoError(t, err)
	require.NoError(t, f.client.RevokeToken(t.Context(), "shop"))
	ring, err := f.handler.signer.keyring()
	require.NoError(t, err)
	_, _, err = ring.Check(signed.Path, time.Now())
	known.Bug(t, "An error is expected", func(t require.TestingT) { require.Error(t, err) })
}
