//go:build linux

package sources_test

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/rig"
	"github.com/wick-cluster/wick/test/sources"
)

const prefix = "s3://" + buckettest.Bucket + "/films"

// newBucket starts a bucket with so many tagged copies of a film, and a store in front of it.
func newBucket(t testing.TB, films int, content []byte) (*buckettest.Server, *sources.Store) {
	server := buckettest.Start(t)
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range films {
		puts.Go(func() (err error) {
			for range 50 { // it turns writes away while it adds volumes
				key, content := fmt.Sprintf("films/film%d.mp4", i), videotest.Tagged(content, i)
				_, err = server.Client.PutObject(t.Context(), buckettest.Bucket, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
				if err == nil {
					break
				}
				time.Sleep(200 * time.Millisecond)
			}
			return err
		})
	}
	require.NoError(t, puts.Wait())
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 1024}
	store := sources.NewStore(proxy)
	t.Cleanup(store.Close)
	return server, store
}

// through is the environment that leads nodes to a bucket through its store.
func through(store *sources.Store) []string { return (&buckettest.Server{URL: store.URL}).Env() }

func TestPrefixImportsLikeAFolder(t *testing.T) {
	rig.Parallel(t)
	const films = 12
	content := film(t)
	server, store := newBucket(t, films, content)
	server.Put("films/series/Été #1.mp4", content)
	server.Put("films/series/Été #1.fr.srt", []byte("1\n00:00:01,000 --> 00:00:02,000\nDéjà\n"))
	server.Put("films/notes.txt", []byte("no video"))
	server.Put("films/live/index.m3u8", []byte("#EXTM3U\n#EXT-X-TARGETDURATION:6\n0.ts\n1.ts\n"))
	server.Put("films/live/0.ts", []byte("a segment"))
	server.Put("films/live/empty.m3u8", nil)
	server.Put("films-old/other.mp4", content)
	c := rig.Up(t, rig.Options{Slots: 4, Env: through(store)})

	c.Note("the store refuses one film, and the import is repeated")
	var wholeReadings atomic.Int64
	var forbidden atomic.Bool
	store.Suffer(sources.Refuse(http.StatusForbidden, func(r *http.Request) bool {
		if r.Header.Get("Range") == "bytes=0-4194303" {
			wholeReadings.Add(1)
		}
		return forbidden.Load() && strings.HasSuffix(r.URL.Path, "/film3.mp4")
	}))
	forbidden.Store(true)
	assert.Regexp(t, "film3.*403", c.Refuses("catalog", "import", prefix))
	assert.Zero(t, wholeReadings.Load(), "the refusal came before any reading")
	forbidden.Store(false)
	assert.Contains(t, c.Wick("catalog", "import", prefix, "--dry-run"), fmt.Sprint(films+1, " added"))
	assert.Contains(t, c.Wick("catalog", "import", prefix), fmt.Sprint(films+1, " added"))
	assert.EqualValues(t, films+1, wholeReadings.Load(), "each film was read once")

	c.Note("a film plays as its file does")
	c.Wick("catalog", "import", catalogue(c, map[string]string{"file": put(t, t.TempDir()+"/film.mp4", content)}))
	for i, n := range c.Nodes {
		assert.Equal(t, play(t, n, segment("file", late)).Whole(t), play(t, n, segment(fmt.Sprint("film", i), late)).Whole(t))
	}
	assert.Contains(t, string(c.Nodes[0].Get("/titles/series-ete-1/subtitles1/0.vtt").Body), "Déjà")

	c.Note("its subtitles are corrected")
	server.Put("films/series/Été #1.fr.srt", []byte("1\n00:00:01,000 --> 00:00:02,000\nEncore\n"))
	assert.Contains(t, c.Wick("catalog", "import", prefix, "--replace"), "1 replaced")
	assert.Contains(t, string(c.Nodes[0].Get("/titles/series-ete-1~2/subtitles1/0.vtt").Body), "Encore")

	backup := t.TempDir() + "/ledger.backup"
	c.Wick("ledger", "backup", backup)
	stored, err := os.ReadFile(backup)
	require.NoError(t, err)
	for _, n := range c.Nodes {
		for _, path := range n.Files("raft") {
			log, _ := os.ReadFile(path) // it may have just gone
			stored = append(stored, log...)
		}
		stored = append(stored, n.Log()...)
	}
	assert.True(t, bytes.Contains(stored, []byte(prefix)), "the search would find text")
	assert.False(t, bytes.Contains(stored, []byte(buckettest.SecretKey)) || bytes.Contains(stored, []byte(buckettest.AccessKey)), "a key is stored")
}

var (
	benchTitles = flag.Int("titles", 1000, "how many BenchmarkImport imports")
	benchSource = flag.String("source", "", "the `path` of their film; the default is 1 s at 160x90")
	benchDelay  = flag.Duration("latency", 30*time.Millisecond, "of each of the bucket's answers")
	benchNodes  = flag.Int("nodes", 4, "nodes, of 8 slots")
)

// BenchmarkImport imports a prefix. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	content, err := os.ReadFile(rig.Clip(b, "160x90", 1))
	require.NoError(b, err)
	_, store := newBucket(b, *benchTitles, content)
	size, delay := int64(len(content)), sources.Delay(*benchDelay)
	store.Suffer(delay)
	if *benchSource != "" { // no disk has room for the copies, so the bucket only lists them
		info, err := os.Stat(*benchSource)
		require.NoError(b, err)
		size = info.Size()
		store.Suffer(func(w http.ResponseWriter, r *http.Request) bool {
			if delay(w, r) || !strings.HasSuffix(r.URL.Path, ".mp4") {
				return false
			}
			http.ServeFile(w, r, *benchSource)
			return true
		})
	}
	c := rig.Up(b, rig.Options{Nodes: *benchNodes, Slots: 8, Env: through(store)})
	library := prefix
	if *benchSource != "" { // a listing would give all those one title
		rows := "id,source\n"
		for i := range *benchTitles {
			rows += fmt.Sprintf("film%d,%s/film%[1]d.mp4\n", i, prefix)
		}
		library = c.WriteFile("titles.csv", rows)
	}
	for b.Loop() {
		said, err := c.Try("catalog", "import", library) // which has no time limit
		require.NoError(b, err, "%s", said[max(0, len(said)-2000):])
		require.True(b, strings.Contains(said, fmt.Sprint(*benchTitles, " added")))
	}
	titles := float64(*benchTitles)
	b.ReportMetric(titles/b.Elapsed().Seconds(), "titles/s")
	b.ReportMetric(float64(store.Requests.Load())/titles, "requests/title")
	b.ReportMetric(float64(store.Sent.Load())/titles/float64(size), "read/size")
}

func TestImportOutlivesANode(t *testing.T) {
	rig.Parallel(t)
	const films = 24
	_, store := newBucket(t, films, film(t))
	c := rig.Up(t, rig.Options{Slots: 4, Env: through(store)})
	halfway := make(chan struct{})
	reach := sync.OnceFunc(func() { close(halfway) })
	store.Suffer(func(http.ResponseWriter, *http.Request) bool {
		if store.Requests.Load() > 5*films {
			reach()
		}
		return false
	})
	var killing sync.WaitGroup
	defer killing.Wait()
	defer reach()
	killing.Go(func() {
		<-halfway
		assert.NoError(t, harness.Kill(c.Nodes[2].Node))
	})
	assert.Contains(t, c.Wick("catalog", "import", prefix), fmt.Sprint(films, " added"))
	assert.False(t, c.Nodes[2].Running())
}
