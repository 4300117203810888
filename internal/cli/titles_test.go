package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestARepeatedDeletionOfOldRevisionsLooksAgainAndSaysWhatIsLeft(t *testing.T) {
	for want, left := range map[string]api.Deleting{
		"Access Denied":     {Revisions: 1, Archive: true, Remains: []api.Leftover{{Revisions: []string{"film~1"}, Reason: "Access Denied"}}},
		"a recovery lost":   {LostRevisionsAt: []string{"n3"}},
		"--folders-gone n3": {Lost: []api.LostFolder{{Node: "n3", Revisions: []string{"film~1"}}}},
	} {
		var repeated atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var reply any = left
			if r.Method == http.MethodPost {
				repeated.Store(true)
			} else if r.URL.Path == "/api/v1/titles/film" {
				reply = map[string]any{"id": "film", "revision": 2, "revisions": []int{2}}
			}
			_ = json.NewEncoder(w).Encode(reply)
		}))
		t.Cleanup(server.Close)
		out, err := execute("catalog", "delete", "film", "--old-revisions", "--yes", "--wait", "--server", server.URL, "--token", "any")
		require.ErrorContains(t, err, want)
		require.NotContains(t, out, "is gone")
		require.True(t, repeated.Load())
	}
}
