package pool_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// trickle gives the bytes from a place on one at a time, for as long as it is told to. So its store is never silent.
type trickle struct {
	*strings.Reader
	from    int64
	isSlow  *atomic.Bool
	reached func()
}

func (t trickle) Read(p []byte) (int, error) {
	if t.isSlow.Load() && t.Size()-int64(t.Len()) >= t.from {
		t.reached()
		time.Sleep(20 * time.Millisecond)
		p = p[:1]
	}
	return t.Reader.Read(p)
}

type flushing struct{ http.ResponseWriter }

func (f flushing) Write(p []byte) (int, error) {
	defer f.ResponseWriter.(http.Flusher).Flush()
	return f.ResponseWriter.Write(p)
}

func TestALargeSubtitleFileOnASlowStoreDelaysNoOther(t *testing.T) {
	t.Parallel()
	const size = 1 << 19
	text := subRip + strings.Repeat("\n", size)
	film := beside(t, map[string]string{".en.srt": text})
	var isSlow atomic.Bool
	reached := make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, ".srt") {
			http.ServeFile(w, r, film)
			return
		}
		file := trickle{strings.NewReader(text), size * 3 / 4, &isSlow, reach} // past what tells a large file from a small one
		http.ServeContent(flushing{w}, r, "a.srt", time.Unix(1e9, 0), file)
	}))
	t.Cleanup(server.Close)
	e, key := newEncoder(t), media.Key{Rendition: media.Subtitles.Track(0)}
	quick := probe(t, e, film)
	slow := &movedTo(quick, server.URL+"/a.mp4").Plan

	isSlow.Store(true)
	defer isSlow.Store(false)
	task, done := videotest.Prepare(e, slow, key, 0)
	task.SetPace(videotest.Wide)
	select {
	case <-reached:
	case r := <-done:
		require.Fail(t, "it did not read the whole file", r.Err)
	}
	segment(t, e, quick, key)
	require.Empty(t, done, "the slow file still trickles")
	isSlow.Store(false)
	require.NoError(t, (<-done).Err)
}
