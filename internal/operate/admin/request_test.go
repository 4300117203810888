package admin

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestNoPartOfARequestIsPassedOver(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,name,duration\nfilm,Film,5\n")
	for _, c := range []struct{ route, body, cause string }{
		{"POST /tokens/shop", `{"role": "sign"}`, "unknown field"},
		{"DELETE /titles/film", `{"dry_run": true}`, "unknown field"},
		{"PATCH /titles/film", `{"name": "Other"} {"withdrawn": true}`, "something follows"},
		{"PATCH /titles/film", "{\"name\": \"caf\xe9\"}", "UTF-8"},
		{"PATCH /titles/film", `name=Other`, "JSON object"},
		{"PATCH /titles/film", `{"loudness": "5"}`, `\"loudness\" can't be a JSON string`},
		{"PATCH /titles/film", `{"name": "Other", "stage": true}`, "need a"},
	} {
		reply := f.serve(t.Context(), c.route, strings.NewReader(c.body))
		require.Equal(t, http.StatusBadRequest, reply.Code, c)
		require.Contains(t, reply.Body.String(), c.cause)
	}
	reply := f.serve(t.Context(), "PATCH /titles/film", strings.NewReader("\ufeff{\"popularity\": 7}\r\n"))
	require.Regexp(t, `"name":"Film".*"popularity":7`, reply.Body.String())
}

func TestAMistypedPathIsNotBlamedOnTheToken(t *testing.T) {
	f := newFollower(t)
	token, err := f.client.CreateToken(t.Context(), "cms", api.RoleTitles)
	require.NoError(t, err)
	cms := api.New(f.url, token)
	requireRefusal(t, cms.Call(t.Context(), http.MethodGet, "/api/v1/title/film", nil, nil), http.StatusNotFound, "the API has no GET")
	requireRefusal(t, cms.Call(t.Context(), http.MethodGet, "/api/v1/titles/film/tracks", nil, nil), http.StatusMethodNotAllowed, "takes POST")
	requireRefusal(t, api.New(f.url, token+"x").Call(t.Context(), http.MethodGet, "/api/v1/title/film", nil, nil), http.StatusUnauthorized, "revoked")
}
