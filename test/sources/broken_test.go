//go:build linux

package sources_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
	"github.com/wick-cluster/wick/test/sources"
)

// The cases share a bucket, which is slow to start.
func TestTroubleWithABucket(t *testing.T) {
	rig.Parallel(t)
	content := film(t)
	server, store := newBucket(t, 4, content)
	t.Run("faults of the keys give no viewer an error", func(t *testing.T) { keysFail(t, store) })
	store.Suffer(nil)
	t.Run("an overwritten key is broken until it is mended", func(t *testing.T) { keyIsOverwritten(t, server, store, content) })
}

func keyIsOverwritten(t *testing.T, server *buckettest.Server, store *sources.Store, content []byte) {
	c := rig.Up(t, rig.Options{Slots: 4, Env: through(store)})
	c.Wick("catalog", "import", prefix)
	n, other := c.Nodes[0], corrected(content, late)
	want := play(t, n, segment("film0", late)).Whole(t)
	overwritten := []string{"film1", "film2", "film3"}
	for i, id := range overwritten {
		server.Put("films/"+id+".mp4", videotest.Tagged(other, i+1))
	}
	for _, id := range overwritten {
		assert.Equal(t, http.StatusInternalServerError, play(t, n, segment(id, late)).Status)
		rig.Await(t, "status names "+id, func() bool { return says(c, "Title "+id+" is broken.*has changed since it was imported") })
	}

	c.Note("all that the coordinator knew is lost, and other segments are made")
	c.Stop()
	c.Start()
	n = c.Nodes[0]
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(200 * time.Millisecond) {
		for _, id := range overwritten {
			require.Equal(t, api.Broken, health(t, n, id), id)
		}
	}
	assert.True(t, says(c, "Title film1 is broken"))

	c.Note("one is put back, one replaced and one deleted, and no viewer asks")
	server.Put("films/film1.mp4", videotest.Tagged(content, 1))
	c.Wick("catalog", "import", catalogue(c, map[string]string{"film2": prefix + "/film2.mp4"}), "--replace")
	c.Wick("catalog", "delete", "film3", "--yes")
	awaitHealth(t, n, "film1", api.Healthy)
	rig.Await(t, "status is clear", func() bool { return says(c, "Nothing needs attention") })
	assert.Equal(t, want, play(t, n, segment("film1", late)).Whole(t))

	c.Note("the bucket keeps versions from now on")
	require.NoError(t, server.Client.EnableVersioning(t.Context(), buckettest.Bucket))
	kept := catalogue(c, map[string]string{"kept": server.Put("kept.mp4", content)})
	c.Wick("catalog", "import", kept)
	server.Put("kept.mp4", other)
	assert.Contains(t, c.Refuses("catalog", "import", kept), "the content of its source")
	assert.Contains(t, c.Wick("catalog", "import", kept, "--replace"), "1 replaced")
	assert.Equal(t, want, play(t, n, segment("kept", late)).Whole(t))
	assert.Equal(t, play(t, n, segment("film2~2", late)).Whole(t), play(t, n, segment("kept~2", late)).Whole(t))
	requireNoBlame(t, c)
}

func keysFail(t *testing.T, store *sources.Store) {
	const keys = "[default]\naws_access_key_id=" + buckettest.AccessKey + "\naws_secret_access_key=" + buckettest.SecretKey + "\n"
	keysFile := put(t, t.TempDir()+"/credentials", []byte(keys))
	c := rig.Up(t, rig.Options{Slots: 4, Env: append(through(store), "AWS_SHARED_CREDENTIALS_FILE="+keysFile, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")})
	c.Wick("catalog", "import", prefix)
	want := play(t, c.Nodes[0], segment("film0", late)).Whole(t)
	c.AwaitIdleEncoders()

	put(t, keysFile, nil)
	reply := c.Nodes[0].Begin(rig.Path(segment("film1", late)))
	time.Sleep(300 * time.Millisecond)
	put(t, keysFile, []byte(keys))
	assert.Equal(t, want, (<-reply).Whole(t))

	var expired atomic.Int64
	store.Suffer(func(w http.ResponseWriter, _ *http.Request) bool {
		if expired.Add(-1) < 0 {
			return false
		}
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(w, "<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>")
		return true
	})
	expired.Store(1)
	assert.Equal(t, want, c.Nodes[1].Segment(segment("film2", late)).Whole(t))
	require.Less(t, expired.Load(), int64(0), "the fault was met")

	c.Note("the token stays expired")
	expired.Store(1 << 40)
	assert.Equal(t, http.StatusServiceUnavailable, c.Nodes[2].Segment(segment("film3", late)).Status)
	rig.Await(t, "status gives the reason", func() bool { return says(c, "ExpiredToken") })
	expired.Store(0)
	assert.Equal(t, want, play(t, c.Nodes[2], segment("film3", late)).Whole(t))
	requireNoBlame(t, c)
}

func TestFileThatOneNodeCanReadBlamesTheOthers(t *testing.T) {
	rig.Parallel(t)
	content, c := film(t), rig.Up(t, rig.Options{Slots: 4})
	reader := c.Nodes[0]
	c.Unbundle(func() {
		for _, n := range c.Nodes {
			folder := t.TempDir()
			n.Argv = append([]string{"env", "-C", folder}, n.Argv...)
			if n == reader {
				put(t, folder+"/film.mp4", content)
			}
		}
	})
	const own = "/proc/self/cwd/film.mp4"
	c.Wick("catalog", "import", catalogue(c, map[string]string{"private": own, "crowded": own, "shared": put(t, t.TempDir()+"/film.mp4", content)}))
	const segments = 8
	for index := range uint32(segments) {
		want := play(t, reader, segment("shared", index)).Whole(t)
		assert.Equal(t, want, play(t, c.Nodes[index%3], segment("private", index)).Whole(t))
	}

	c.Note("more viewers start at once than the reader has slots")
	var viewers sync.WaitGroup
	for index := range uint32(segments) {
		viewers.Go(func() { c.Nodes[index%3].Segment(segment("crowded", index)) })
	}
	viewers.Wait()
	for index := range uint32(segments) {
		assert.Equal(t, play(t, reader, segment("shared", index)).Whole(t), play(t, c.Nodes[index%3], segment("crowded", index)).Whole(t))
	}
	poster := reader.Get("/titles/private/poster.jpg")
	require.Equal(t, http.StatusOK, poster.Status)
	for _, n := range c.Nodes[1:] {
		assert.Equal(t, poster.Body, n.Get("/titles/private/poster.jpg").Body)
		rig.Await(t, "status names "+n.ID, func() bool {
			return says(c, n.ID+".*: it fails at sources that n1 can use, such as that of (private|crowded).*no such file")
		})
	}
	c.Wick("warm", "private", "--wait")
	assert.False(t, says(c, "is broken"))
	for _, n := range c.Nodes {
		assert.Empty(t, reader.Sees(n).Fault, n.ID)
	}
	requireNoBlame(t, c)
}

func TestDamagedHEVCIsMadeAgain(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	content, err := os.ReadFile(videotest.Make(t, "film.mp4", "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=50:wpp=0",
		"testsrc2=size=426x240:rate=25:duration=24"))
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		content[len(content)/16+random.IntN(len(content)*7/8)] ^= 0xff
	}
	c, saved := rig.Up(t, rig.Options{Slots: 4}), rig.Saved{}
	c.Wick("catalog", "import", catalogue(c, map[string]string{"film": put(t, t.TempDir()+"/film.mp4", content)}))
	for index := range uint32(6) {
		saved[segment("film", index)] = play(t, c.Nodes[0], segment("film", index)).Whole(t)
	}
	c.Stop()
	for _, n := range c.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "segments")))
	}
	c.Start()
	c.AwaitIdleEncoders()
	saved.ServedBy(c.Nodes...)
	for _, n := range c.Nodes {
		assert.NotContains(t, n.Log(), "a re-encode gave")
	}
	requireNoBlame(t, c)
}

func TestImportNamesAGapInALargeFile(t *testing.T) {
	rig.Parallel(t)
	rig.Encoder(t)
	// The sound has noise from 18.5 s to 19.5 s.
	path := videotest.Make(t, "film.mp4", `-c:v libx264 -preset ultrafast -g 5 -ac 2 -c:a mp2 -movflags faststart -bsf:a noise=amount=between(n\,771\,812)`,
		videotest.Video("96:54", "5", 310), videotest.Audio(48_000, 62))
	require.NoError(t, os.Truncate(path, 1<<30))
	c := rig.Up(t, rig.Options{Slots: 4})
	said, err := c.Try("catalog", "import", catalogue(c, map[string]string{"film": path}))
	require.NoError(t, err, said)
	require.Regexp(t, `gaps of silence.*at 18\.[45]`, said)
	title, err := c.Nodes[0].API.Title(t.Context(), "film")
	require.NoError(t, err)
	assert.True(t, title.SourceDigested)
}
