package source_test

import (
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/known"
)

func TestAShareThatDropsOffAMountPointThatWasJustUsedBreaksNoTitle(t *testing.T) {
	t.Parallel()
	p := newPath(t)
	mountPoint := t.TempDir()
	require.NoError(t, os.Chtimes(p.name, time.Time{}, time.Now().Add(time.Minute)))
	record := examine(t, p.name)
	require.NoError(t, os.Chtimes(mountPoint, time.Time{}, time.Now().Add(time.Hour)))
	dropShare(t, p.name, mountPoint)
	_, err := readAll(open(t, newLibrary(t), record))
	require.Error(t, err)
	known.Bug(t, "bad source", func(t require.TestingT) { require.NotErrorIs(t, err, encode.ErrSource) })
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
