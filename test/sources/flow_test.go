//go:build linux

package sources_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// trickle answers a request for a whole range one byte at a time, so that the reading neither ends nor fails.
func trickle(w http.ResponseWriter, r *http.Request, size int) {
	w.Header().Set("Content-Range", fmt.Sprintf("bytes 0-%d/%d", size-1, size))
	w.WriteHeader(http.StatusPartialContent)
	for sleep.For(r.Context(), 200*time.Millisecond) {
		_, _ = w.Write([]byte{0})
		_ = http.NewResponseController(w).Flush()
	}
}

func TestATitleThatAViewerWantsPlaysWhileItsImportIsHeldUp(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	content, err := os.ReadFile(videotest.Ordinary(t, 2))
	require.NoError(t, err)
	folder := t.TempDir()
	store := serve(t, folder)
	store.Suffer(func(w http.ResponseWriter, r *http.Request) bool {
		held := strings.HasPrefix(r.URL.Path, "/slow") && r.Header.Get("Range") == "bytes=0-4194303"
		if held {
			trickle(w, r, len(content))
		}
		return held
	})
	// There are enough slow ones to keep every node busy.
	rows := "id,source,popularity\n"
	add := func(id string, popularity int) {
		put(t, filepath.Join(folder, id+".mp4"), content)
		rows += fmt.Sprintf("%s,%s/%s.mp4,%d\n", id, store.URL, id, popularity)
	}
	add("wanted", 1)
	add("unwanted", 1)
	for i := range 60 {
		add(fmt.Sprint("slow", i), 2)
	}
	add("popular", 3)
	c := rig.Up(t, rig.Options{Slots: 2})
	ended := make(chan error, 1)
	go func() {
		_, err := c.Nodes[0].API.Import(t.Context(), api.Catalog{CSV: []byte(rows)}, nil)
		ended <- err
	}()

	rig.Await(t, "the most popular title goes in", func() bool {
		_, err := c.Nodes[2].API.Title(t.Context(), "popular")
		return err == nil
	})
	rig.Await(t, "a viewer's title plays", func() bool { return c.Nodes[1].Get("/titles/wanted/master.m3u8").Status == http.StatusOK })
	play(t, c.Nodes[1], segment("wanted", 0)).Whole(t)

	id, _, _ := strings.Cut(c.Wick("catalog", "imports"), " ")
	page, err := c.Nodes[2].API.ImportTitles(t.Context(), id, 61, 10)
	require.NoError(t, err)
	size := int64(len(content))
	assert.Equal(t, []api.ImportTitle{
		{ID: "wanted", State: api.TitleImported, BytesRead: size, Size: size}, {ID: "unwanted", State: api.TitleWaiting},
	}, page.Titles)
	_, err = c.Nodes[1].API.CancelImport(t.Context(), id)
	require.NoError(t, err)
	require.ErrorContains(t, <-ended, "cancelled\n2 of its titles had gone in by then, and they stay: popular, wanted")
	assert.Equal(t, "No import is running.\n", c.Wick("catalog", "imports"))
}
