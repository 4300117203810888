package admin

import (
	"encoding/hex"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

func TestListedSecretSignsAsTheClusterDoes(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\n")
	_, err := f.client.Sign(t.Context(), api.SignRequest{ID: "a"}) // which draws the first key
	require.NoError(t, err)
	rotated, err := f.client.RotateKeys(t.Context(), time.Hour)
	require.NoError(t, err)
	require.Len(t, rotated.Keys, 2)
	require.Empty(t, rotated.Keys[0].Secret)

	signed, err := f.client.Sign(t.Context(), api.SignRequest{ID: "a"})
	require.NoError(t, err)
	require.WithinRange(t, signed.Expires, time.Now().Add(6*time.Hour-time.Minute), time.Now().Add(7*time.Hour))
	require.Zero(t, signed.Expires.Unix()%3600)

	keys, err := f.client.Keys(t.Context(), true)
	require.NoError(t, err)
	secret, err := hex.DecodeString(keys.Keys[0].Secret)
	require.NoError(t, err)
	require.Equal(t, signed.Path, signing.Keyring{{ID: signing.KeyID(keys.Keys[0].ID), Secret: secret}}.Sign("a", signed.Expires))
}

func TestSignRefusals(t *testing.T) {
	f := newFollower(t)
	_, err := f.client.Sign(t.Context(), api.SignRequest{ID: "none"})
	requireRefusal(t, err, http.StatusNotFound, "no title")
	_, err = f.client.Sign(t.Context(), api.SignRequest{ID: "none", TTL: 1e18})
	requireRefusal(t, err, http.StatusBadRequest, "ttl")
	_, err = f.client.RotateKeys(t.Context(), -time.Second)
	requireRefusal(t, err, http.StatusBadRequest, "grace")
}
