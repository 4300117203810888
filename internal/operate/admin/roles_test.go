package admin

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func (f *follower) withToken(t *testing.T, name string, role api.Role) *api.Client {
	token, err := f.client.CreateToken(t.Context(), name, role)
	require.NoError(t, err)
	return api.New(f.url, token)
}

func TestATokenForSigningOnlySigns(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\n")
	shop := f.withToken(t, "shop", api.RoleSign)
	_, err := shop.Sign(t.Context(), api.SignRequest{ID: "a"})
	require.NoError(t, err)
	_, err = shop.Sign(t.Context(), api.SignRequest{ID: "a", Preview: true})
	requireRefusal(t, err, http.StatusForbidden, "preview")
	_, err = shop.Keys(t.Context(), true)
	requireRefusal(t, err, http.StatusForbidden, "only signs")
	requireRefusal(t, shop.Withdraw(t.Context(), []string{"a"}), http.StatusForbidden, "only signs")

	require.NoError(t, f.client.RevokeToken(t.Context(), "shop"))
	_, err = shop.Sign(t.Context(), api.SignRequest{ID: "a"})
	requireRefusal(t, err, http.StatusUnauthorized, "wrong")
}

func TestAWorkersTokenNamesTheAuthorityAndItsGrantEndsWithIt(t *testing.T) {
	f := newFollower(t)
	worker := f.withToken(t, "friday.evening", api.RoleWorker)
	_, err := worker.Status(t.Context())
	requireRefusal(t, err, http.StatusForbidden, "wick work")
	authority, err := api.WorkerTokenAuthority(worker.Token())
	require.NoError(t, err)
	require.Equal(t, f.peers.Net(1).Authority(), authority)

	_, ok := WorkerGrant(f.leader, f.withToken(t, "cms", api.RoleTitles).Token())
	require.False(t, ok)
	grant, ok := WorkerGrant(f.leader, worker.Token())
	require.True(t, ok)
	require.True(t, GrantHolds(f.leader, grant))

	require.NoError(t, f.client.RevokeToken(t.Context(), "friday.evening"))
	require.False(t, GrantHolds(f.leader, grant))
	f.withToken(t, "friday.evening", api.RoleWorker)
	require.False(t, GrantHolds(f.leader, grant))
}

func TestRolesShareNoName(t *testing.T) {
	f := newFollower(t)
	f.withToken(t, "shop", api.RoleSign)
	f.withToken(t, "cms", api.RoleTitles)
	_, err := f.client.CreateToken(t.Context(), "shop", api.RoleTitles)
	requireRefusal(t, err, http.StatusConflict, "already")
	_, err = f.client.CreateToken(t.Context(), "root", "admin")
	requireRefusal(t, err, http.StatusBadRequest, "role must be titles or")
	listed, err := f.client.NamedTokens(t.Context())
	require.NoError(t, err)
	require.Equal(t, api.NamedTokens{Names: []string{"cms", "shop"}, Roles: map[string]api.Role{"cms": api.RoleTitles, "shop": api.RoleSign}}, listed)
}

func TestTheLogSaysWhichTokenDecidedWhat(t *testing.T) {
	f := newFollower(t)
	var log bytes.Buffer
	f.handler.Log = slog.New(slog.NewJSONHandler(&log, nil))
	f.mustImport(t, "id,duration\na,10\nb,10\n")
	cms := f.withToken(t, "cms", api.RoleTitles)
	require.NoError(t, cms.Withdraw(t.Context(), []string{"b"}))
	require.Error(t, cms.RevokeToken(t.Context(), "cms"))

	var decisions []string
	for text := range bytes.Lines(log.Bytes()) {
		var line struct {
			Msg, Token, Request string
			Titles, Settings    []string
		}
		require.NoError(t, json.Unmarshal(text, &line))
		if line.Msg == decisionMessage {
			decisions = append(decisions, fmt.Sprintf("%s: %s %s", line.Token, line.Request, append(line.Titles, line.Settings...)))
		}
	}
	require.Equal(t, []string{
		"admin token: POST /api/v1/catalog [a b]",
		"admin token: POST /api/v1/tokens/cms [token/titles/cms]",
		"cms: POST /api/v1/catalog/withdraw [b]",
	}, decisions)
	require.NotContains(t, log.String(), cms.Token())
}
