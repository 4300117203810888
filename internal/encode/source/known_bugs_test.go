package source_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/known"
)

func TestAShortNoticeInPlainTextBreaksNoTitle(t *testing.T) {
	t.Parallel()
	server := newServer(t)
	record := examine(t, server.url)
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		http.ServeContent(w, r, "notice.txt", time.Time{}, strings.NewReader("Back soon"))
		return true
	})
	_, err := readAll(open(t, newLibrary(t), record))
	require.Error(t, err)
	known.Bug(t, "and has 9", func(t require.TestingT) { require.NotErrorIs(t, err, encode.ErrSource) })
}

func TestAShareThatDropsOffAUsedMountPointBreaksNoTitle(t *testing.T) {
	t.Parallel()
	p := newPath(t)
	record, mountPoint := examine(t, p.name), filepath.Dir(p.name)
	require.NoError(t, os.Rename(mountPoint, filepath.Join(t.TempDir(), "share")))
	require.NoError(t, os.MkdirAll(filepath.Join(mountPoint, "from before the mount"), 0o700))
	_, err := readAll(open(t, newLibrary(t), record))
	require.Error(t, err)
	known.Bug(t, "no such file", func(t require.TestingT) { require.NotErrorIs(t, err, encode.ErrSource) })
}

func TestAnOverwrittenMasterPlaysOnFromItsGenerationAtGoogle(t *testing.T) {
	bucket, _ := mockBucket(t)
	first := newServer(t)
	first.putTagged(content, bucket.tag)
	var overwritten atomic.Bool
	bucket.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if overwritten.Load() && r.URL.Query().Get("generation") != "1" {
			w.Header().Set("X-Goog-Generation", "2")
			return false
		}
		w.Header().Set("X-Goog-Generation", "1")
		first.ServeHTTP(w, r)
		return true
	})
	record := examine(t, mocked)
	bucket.put(edited(0))
	overwritten.Store(true)
	_, err := readAll(open(t, newLibrary(t), record))
	known.Bug(t, "has changed since it was imported", func(t require.TestingT) { require.NoError(t, err) })
}
