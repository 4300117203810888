//go:build linux

// Package catalog_test changes the catalogues of real clusters.
package catalog_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

// film is the bytes of a real video.
func film(t *testing.T, seconds int) []byte {
	rig.Encoder(t)
	content, err := os.ReadFile(videotest.Ordinary(t, seconds))
	require.NoError(t, err)
	return content
}

func put(t *testing.T, path string, content []byte) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func importCSV(c *rig.Cluster, rows string, flags ...string) string {
	return c.Wick(append([]string{"catalog", "import", c.WriteFile("rows.csv", rows)}, flags...)...)
}

func TestOneBadFileStopsNothing(t *testing.T) {
	rig.Parallel(t)
	folder, content := filepath.Join(t.TempDir(), "videos"), film(t, 9)
	for i, name := range []string{"touched", "edited", "plain"} {
		put(t, filepath.Join(folder, name+".mp4"), videotest.Tagged(content, i))
	}
	c := rig.Up(t, rig.Options{Slots: 2, Flags: []string{"--catalog", folder}})
	restart := func() (said string) {
		c.Stop()
		c.Start()
		text, err := os.ReadFile(filepath.Join(filepath.Dir(c.Dir), "up.log"))
		require.NoError(t, err)
		return string(text)
	}
	saved := rig.Saved{{Title: "edited"}: c.Nodes[0].Segment(media.Key{Title: "edited"}).Whole(t)}

	require.NoError(t, os.Chtimes(filepath.Join(folder, "touched.mp4"), time.Time{}, time.Now().Add(-time.Hour)))
	put(t, filepath.Join(folder, "edited.mp4"), film(t, 5))
	put(t, filepath.Join(folder, "half.mp4"), content[:len(content)/2])
	put(t, filepath.Join(folder, "new.mp4"), film(t, 6))
	said := restart()
	assert.Regexp(t, `Left out: title half: .*truncated`, said)
	assert.Regexp(t, `Left out: title edited: .*--replace`, said)
	assert.Regexp(t, `1 added, .* 2 left out`, said)
	for _, id := range []media.TitleID{"touched", "new", "plain"} {
		saved[media.Key{Title: id}] = c.Nodes[1].Segment(media.Key{Title: id}).Whole(t)
	}

	require.NoError(t, os.Rename(folder, folder+" moved"))
	assert.Contains(t, restart(), "Nothing is imported")
	saved.ServedBy(c.Nodes...)

	// A title that can't be warmed can be unpinned.
	c.Wick("warm", "plain")
	assert.Regexp(t, "Warming +plain", c.Wick("status"))
	rig.Await(t, "the API lists it as broken", func() bool {
		var page api.TitlePage
		err := c.Nodes[2].API.Call(t.Context(), http.MethodGet, "/api/v1/titles?health=broken", nil, &page)
		return err == nil && slices.ContainsFunc(page.Titles, func(title api.Title) bool { return title.ID == "plain" })
	})
	c.Wick("warm", "plain", "--cancel")
	assert.NotContains(t, c.Wick("status"), "Warming")
}

func TestAnImportOfTheSameContentMovesASource(t *testing.T) {
	rig.Parallel(t)
	content := film(t, 9)
	first := put(t, filepath.Join(t.TempDir(), "film.mp4"), content)
	c := rig.Up(t, rig.Options{Slots: 2, Catalog: "id,source\nfilm," + first + "\ntwin," + put(t, first+".mp4", content) + "\n"})
	require.NoError(t, os.Remove(first))

	other := put(t, filepath.Join(t.TempDir(), "other.mp4"), film(t, 5))
	assert.Contains(t, c.Refuses("catalog", "import", c.WriteFile("other.csv", "id,source\nfilm,"+other+"\n")), "title film")
	moved := put(t, filepath.Join(t.TempDir(), "renamed.mp4"), content)
	assert.Contains(t, importCSV(c, "id,source\nfilm,"+moved+"\n"), "0 added, 1 updated")
	for i, n := range c.Nodes {
		key := media.Key{Title: "film", Index: uint32(i)}
		twin := key
		twin.Title = "twin"
		assert.Equal(t, n.Segment(twin).Whole(t), n.Segment(key).Whole(t))
	}
}

func TestSkipBadTakesTheRestAndSaysWhatItTook(t *testing.T) {
	rig.Parallel(t)
	folder, content := t.TempDir(), film(t, 5)
	put(t, filepath.Join(folder, "good.mp4"), content)
	put(t, filepath.Join(folder, "half.mp4"), content[:len(content)/2])
	c := rig.Up(t, rig.Options{Slots: 2})
	assert.Contains(t, c.Refuses("catalog", "import", folder), "title half")
	assert.Equal(t, http.StatusNotFound, c.Nodes[0].Get("/titles/good/master.m3u8").Status)

	put(t, filepath.Join(folder, "good.de.srt"), []byte("1\n00:00:01,000 --> 00:00:02,000\nHallo\n"))
	said, err := c.Try("catalog", "import", folder, "--skip-bad")
	require.NoError(t, err, said)
	assert.Regexp(t, `good: took video, audio1 \(.*\), subtitles1 \(de\)`, said)
	assert.Regexp(t, "Left out: title half: .*\n1 added, 0 updated, 0 unchanged, 1 left out", said)
	c.Nodes[0].Segment(media.Key{Title: "good"}).Whole(t)
}

func TestNoMistakeInACataloguePublishesTheTestPicture(t *testing.T) {
	rig.Parallel(t)
	clip := put(t, filepath.Join(t.TempDir(), "=1+1.mp4"), film(t, 5))
	c := rig.Up(t, rig.Options{Slots: 2})
	for rows, cause := range map[string]string{
		"id,duration,url\nfilm,5," + clip + "\n":             `name it "source"`,
		"id,duration,source\nclip,5," + clip + "\nfilm,5,\n": `title film: its "source" is empty`,
	} {
		_, err := c.Nodes[0].API.Import(t.Context(), api.Catalog{CSV: []byte(rows)}, nil)
		assert.ErrorContains(t, err, cause)
		assert.Equal(t, http.StatusNotFound, c.Nodes[1].Get("/titles/film/master.m3u8").Status)
	}

	listing, _ := rig.Run(t, c.Nodes[0].Argv[0], "catalog", "scan", filepath.Dir(clip))
	assert.Contains(t, listing, "\n1-1,'=1+1,")
	importCSV(c, listing)
	title, err := c.Nodes[0].API.Title(t.Context(), "1-1")
	require.NoError(t, err)
	assert.Equal(t, "=1+1", title.Name)
}

func TestACatalogueOfCommasTakesLittleMemory(t *testing.T) {
	rig.Parallel(t)
	const size = 31 << 20
	c := rig.Up(t, rig.Options{})
	audience := c.Watch("--mix", "1,0,0,0")
	n, row := c.Nodes[0], strings.Repeat(",", 1<<17)+"\n"
	for _, text := range []string{strings.Repeat(",", size), "id,duration\n" + strings.Repeat(",", size), "id,duration\n" + strings.Repeat(row, size/len(row))} {
		_, err := n.API.Import(t.Context(), api.Catalog{CSV: []byte(text)}, nil)
		assert.True(t, api.HasStatus(err, http.StatusBadRequest), "%.200v", err)
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.ProcessID()))
	require.NoError(t, err)
	peak, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	t.Logf("the node's memory peaked at %d MiB", peak>>10)
	assert.Less(t, peak<<10, 16*size)
	audience.Judge()
}

func TestAnImportGoesOnAfterANodeDies(t *testing.T) {
	rig.Parallel(t)
	content := film(t, 1)
	var onRead atomic.Pointer[func()]
	masters := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "7.mp4") {
			(*onRead.Load())()
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(masters.Close)
	c := rig.Up(t, rig.Options{Nodes: 5, Slots: 2})
	load := func(through *rig.Node, prefix string, dies *rig.Node) (api.ImportResult, error) {
		onRead.Store(new(sync.OnceFunc(func() {
			if dies != nil {
				dies.Kill()
			}
		})))
		rows := "id,source\n"
		for i := range 12 {
			rows += fmt.Sprintf("%s%d,%s/%[1]s%[2]d.mp4\n", prefix, i, masters.URL)
		}
		patient := *through.API
		patient.Patience = rig.Patience
		return patient.Import(t.Context(), api.Catalog{CSV: []byte(rows)}, nil)
	}
	result, err := load(c.Nodes[0], "a", c.Nodes[4])
	require.NoError(t, err, "a node that only probes costs time")
	require.Equal(t, 12, result.Added)

	_, err = load(c.Nodes[0], "b", c.Nodes[0])
	require.Error(t, err)
	result, err = load(c.Nodes[1], "b", nil)
	require.NoError(t, err)
	require.Equal(t, 12, result.Added, "none had gone in, and the repeat takes all")
}
