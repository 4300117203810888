package admin

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func (f *follower) rawJSON(t *testing.T, path string) string {
	var raw json.RawMessage
	require.NoError(t, f.client.Call(t.Context(), http.MethodGet, path, nil, &raw))
	return string(raw)
}

func TestStatusNeedsNoMajority(t *testing.T) {
	f := newFollower(t)
	f.change(func() { f.cutOff = true })
	require.JSONEq(t, `{"node":"n2","coordinator":"n1","epoch":7,"nodes_up":2,"nodes":3,"leases":5,"under_replicated":4, "workers": 0}`,
		f.rawJSON(t, "/api/v1/status"))
	cluster, err := f.client.Cluster(t.Context())
	require.NoError(t, err)
	require.Len(t, cluster.Nodes, 3)
	require.Equal(t, errCutOff.Error(), cluster.Partial)
}

func TestUnsavedIsNeverSaidFromAStaleLedger(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\n")
	require.JSONEq(t, `{"saved":false}`, f.rawJSON(t, "/api/v1/segments/a/720p/1"))

	f.saveElsewhere(t, media.Key{Title: "a", Rendition: media.R720, Index: 1}, "bytes")
	f.change(func() { f.cutOff = true })
	_, err := f.client.Segment(t.Context(), "a", "720p", 1)
	requireRefusal(t, err, http.StatusServiceUnavailable, "can't confirm")
	_, err = f.client.Segment(t.Context(), "unknown", "720p", 1)
	requireRefusal(t, err, http.StatusServiceUnavailable, "can't confirm")

	f.change(func() { f.cutOff = false })
	saved := `{"saved":true,"sha256":"` + media.Sum([]byte("bytes")).String() + `","size":5,"epoch":1,"holders":["n1","n3"]}`
	require.JSONEq(t, saved, f.rawJSON(t, "/api/v1/segments/a/720p/1"))
	title, err := f.client.Title(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"360p": "000", "480p": "000", "720p": "010", "1080p": "000"}, title.Saved)

	f.change(func() { f.cutOff = true })
	require.JSONEq(t, saved, f.rawJSON(t, "/api/v1/segments/a/720p/1"))
}

func TestUnknownSegmentsAre404(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\n")
	for _, path := range []string{"b/720p/0", "a/4k/0", "a/720p/3", "a/720p/-1", "a/720p/4294967296"} {
		err := f.client.Call(t.Context(), http.MethodGet, "/api/v1/segments/"+path, nil, nil)
		requireRefusal(t, err, http.StatusNotFound, "")
	}
}

func TestTitlesArePagedByPopularity(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration,popularity\na,10,1\nb,10,3\nc,10,2\nd,10,2\n")
	var ids []string
	for after, more := "", true; more; more = after != "" {
		page, err := f.client.Titles(t.Context(), after, 2)
		require.NoError(t, err)
		require.Len(t, page.Titles, 2)
		ids, after = append(ids, page.Titles[0].ID, page.Titles[1].ID), page.Next
	}
	require.Equal(t, []string{"b", "c", "d", "a"}, ids)
	_, err := f.client.Titles(t.Context(), "", 0)
	requireRefusal(t, err, http.StatusBadRequest, "limit")
}

func TestWarmPinsAllTitlesOrNone(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, "id,duration\na,10\nb,10\n")
	requireRefusal(t, f.client.Warm(t.Context(), []string{"a", "typo"}), http.StatusNotFound, `"typo"`)
	require.Empty(t, f.leader.Settings(ledger.WarmPrefix))
	require.NoError(t, f.client.Warm(t.Context(), []string{"b", "a"}))
	pins := f.leader.Settings(ledger.WarmPrefix)
	require.Len(t, pins, 2)
	require.Greater(t, pins[0].Value, pins[1].Value, "a was named after b")
}

func TestEveryPathTakesTheToken(t *testing.T) {
	f := newFollower(t)
	for _, token := range []string{"", "wrong", clusterfile.DerivedToken(f.file.Secret, "guess")} {
		for _, path := range []string{"/api/v1/status", "/api/debug/pprof/heap", "/api/nothing"} {
			err := api.New(f.url, token).Call(t.Context(), http.MethodGet, path, nil, nil)
			requireRefusal(t, err, http.StatusUnauthorized, "token")
		}
	}
	require.NoError(t, f.client.Call(t.Context(), http.MethodGet, "/api/debug/pprof/heap", nil, nil))
}

func TestRotationKeepsTheOldTokenForItsGraceOnly(t *testing.T) {
	f := newFollower(t)
	rotate := func(client *api.Client, grace float64) *api.Client {
		var next api.Token
		require.NoError(t, client.Call(t.Context(), http.MethodPost, "/api/v1/token/rotate", api.RotateRequest{Grace: &grace}, &next))
		derived, err := f.file.CurrentToken(t.Context(), f.url)
		require.NoError(t, err)
		require.Equal(t, next.Token, derived)
		return api.New(f.url, next.Token)
	}
	works := func(client *api.Client) bool {
		_, err := client.Status(t.Context())
		return err == nil
	}
	second := rotate(f.client, 3600)
	require.True(t, works(f.client))
	require.True(t, works(second))
	third := rotate(second, 0)
	require.False(t, works(f.client))
	require.False(t, works(second))
	require.True(t, works(third))
}

func TestALaggingNodeNeitherRefusesANewTokenNorActsOnARevokedOne(t *testing.T) {
	f := newFollower(t)
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{adminTokens{Hash: hashOf("next")}.setting()}})
	require.NoError(t, err)
	fresh := api.New(f.url, "next")

	f.change(func() { f.cutOff = true })
	_, err = fresh.Status(t.Context())
	requireRefusal(t, err, http.StatusServiceUnavailable, "can't confirm")
	requireRefusal(t, f.client.PausePrewarm(t.Context(), true), http.StatusServiceUnavailable, "can't confirm")

	f.change(func() { f.cutOff = false })
	requireRefusal(t, f.client.Backup(t.Context(), nil), http.StatusUnauthorized, "token")
	require.NoError(t, fresh.PausePrewarm(t.Context(), true))
}
