//go:build linux

package catalog_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestATitleTokenImportsOnlyFromBelowItsPrefixOnWhicheverNodeProbes(t *testing.T) {
	rig.Parallel(t)
	root, content := t.TempDir(), film(t, 1)
	allowed, private := filepath.Join(root, "in"), put(t, filepath.Join(root, "in-house", "film.mp4"), content)
	good := put(t, filepath.Join(allowed, "good.mp4"), content)
	words := put(t, filepath.Join(root, "private.srt"), []byte("1\n00:00:00,100 --> 00:00:00,900\nPrivate\n"))
	require.NoError(t, os.Symlink(words, filepath.Join(allowed, "good.en.srt")))
	rows := "id,source\n"
	for i := range 9 { // some fall to each node
		link := filepath.Join(allowed, fmt.Sprint("link", i, ".mp4"))
		require.NoError(t, os.Symlink(private, link))
		rows += fmt.Sprintf("link%d,%s\n", i, link)
	}
	rows += "good," + good + "\nbeside," + private + "\n"
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--source-prefix", "s3://unused", "--source-prefix", allowed}})
	assert.Contains(t, importCSV(c, strings.ReplaceAll(rows, ",/", "-admin,/")), "11 added", "which the nodes remember")

	cms := api.New(c.Nodes[0].URL, strings.TrimSpace(c.Wick("token", "create", "cms")))
	result, err := cms.Import(t.Context(), api.Catalog{CSV: []byte(rows), SkipBad: true}, nil)
	require.NoError(t, err)
	require.Equal(t, []int{1, 10}, []int{result.Added, result.Skipped})
	for _, row := range result.LeftOut {
		assert.Contains(t, row.Cause, "--source-prefix")
	}
	assert.Regexp(t, `en\.srt" is left out: a token for titles .*--source-prefix`, result.Taken[0].Notes)
	assert.Equal(t, http.StatusNotFound, c.Nodes[1].Get("/titles/good/subtitles1/index.m3u8").Status)
	c.Nodes[1].Segment(media.Key{Title: "good"}).Whole(t)
}

func TestDecisionsDuringABackgroundImportStand(t *testing.T) {
	rig.Parallel(t)
	first, second := put(t, filepath.Join(t.TempDir(), "first.mp4"), film(t, 1)), film(t, 2)
	var slow sync.RWMutex
	masters := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		slow.RLock()
		defer slow.RUnlock()
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(second))
	}))
	t.Cleanup(masters.Close)
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,source\ndeleted," + first + "\nwithdrawn," + first + "\n", Flags: []string{"--source-prefix", masters.URL}})
	token := strings.TrimSpace(c.Wick("token", "create", "cms"))

	importDuring := func(rows string, decide func()) (state api.Import) {
		func() {
			slow.Lock()
			defer slow.Unlock()
			url := c.Nodes[2].URL + "/api/v1/imports?replace=true&undelete=true&skip_bad=true"
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("id,source\n"+strings.ReplaceAll(rows, "@", masters.URL)))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			var taken api.Place
			require.NoError(t, c.Nodes[0].API.Call(t.Context(), http.MethodPost, "/api/v1/place", nil, &taken))
			request.Header.Set(api.PlaceHeader, taken.Place)
			reply, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer reply.Body.Close()
			require.NoError(t, json.NewDecoder(reply.Body).Decode(&state))
			decide()
		}()
		rig.Await(t, "the import ends", func() bool {
			require.NoError(t, c.Nodes[1].API.Call(t.Context(), http.MethodGet, "/api/v1/imports/"+state.ID, nil, &state))
			return state.State != api.ImportRunning
		})
		return state
	}

	state := importDuring("deleted,@/a.mp4\nwithdrawn,@/b.mp4\n", func() {
		c.Wick("catalog", "withdraw", "deleted", "withdrawn")
		c.Wick("catalog", "delete", "deleted", "--yes")
	})
	require.Equal(t, []int{1, 1}, []int{state.Result.Replaced, state.Result.Skipped})
	state = importDuring("new,@/c.mp4\n", func() { c.Wick("token", "revoke", "cms") })
	require.Equal(t, http.StatusUnauthorized, state.Error.Status)
	for _, id := range []string{"deleted", "deleted~2", "withdrawn", "withdrawn~2", "new"} {
		assert.Equal(t, http.StatusNotFound, c.Nodes[2].Get("/titles/"+id+"/master.m3u8").Status, id)
	}
}
