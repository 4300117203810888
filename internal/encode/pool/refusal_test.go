package pool_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func contents(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func written(t testing.TB, name string, data []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func text(name, content string) func(*testing.T) string {
	return func(t *testing.T) string { return written(t, name, []byte(content)) }
}

// cut keeps the first hundredths of a file.
func cut(original func(*testing.T) string, percent int) func(*testing.T) string {
	return func(t *testing.T) string {
		path := original(t)
		data := contents(t, path)
		return written(t, filepath.Base(path), data[:len(data)*percent/100])
	}
}

// damaged has some bytes in its middle flipped.
func damaged(original func(*testing.T) string) func(*testing.T) string {
	return func(t *testing.T) string {
		path := original(t)
		data, random := contents(t, path), rand.New(rand.NewPCG(1, 2))
		for range 30 {
			data[len(data)/8+random.IntN(len(data)/2)] ^= 0xff
		}
		return written(t, filepath.Base(path), data)
	}
}

func TestProbeRefusesByNameAndCause(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for name, c := range map[string]struct {
		make  func(*testing.T) string
		cause string
	}{
		"a whole header and half the data": {cut(file("a.mp4", h264+aac+"-movflags faststart", small, tone), 50), "truncated"},
		"an MP4 that lacks only its tail":  {cut(file("a.mp4", h264+aac+"-movflags faststart", small, tone), 98), "truncated"},
		"an MP4 without its index":         {cut(file("a.mp4", h264+aac, small, tone), 50), "truncated"},
		"half a Matroska file":             {cut(file("a.mkv", h264+aac, small, tone), 50), "truncated"},
		"half an AVI":                      {cut(file("a.avi", "-c:v mpeg4 -c:a mp2", small, tone), 50), "truncated"},
		"music with cover art": {
			file("a.mp4", "-map 0 -map 1 -c:v png -disposition:v attached_pic"+aac, tone, "color,trim=end_frame=1"), "no video",
		},
		"a photograph":   {file("a.png", "-frames:v 1", small), "not a video file"},
		"text":           {text("a.mkv", "These are my notes.\n"), "not a video file"},
		"an empty file":  {text("a.mp4", ""), "empty"},
		"no file":        {func(t *testing.T) string { return filepath.Join(t.TempDir(), "a.mp4") }, "no such file"},
		"a folder":       {func(t *testing.T) string { return t.TempDir() }, "not a regular file"},
		"another scheme": {func(*testing.T) string { return "concat://a.mp4" }, "only http and https"},
		"a named pipe": {func(t *testing.T) string {
			path := filepath.Join(t.TempDir(), "a.mp4")
			require.NoError(t, syscall.Mkfifo(path, 0o600))
			return path
		}, "not a regular file"},
		"two recordings joined": {func(t *testing.T) string {
			data := contents(t, videotest.Make(t, "a.ts", h264, small))
			return written(t, "a.ts", append(data, data...))
		}, "clock jumps"},
		"two days": {file("a.mkv", h264+"-fps_mode passthrough", picture("320:180", "1", 3)+",setpts=N*86400"), "the limit is 24h"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			location := c.make(t)
			_, _, err := e.Probe(t.Context(), location)
			require.ErrorIs(t, err, encode.ErrSource)
			assert.ErrorContains(t, err, location+": ")
			assert.Contains(t, err.Error()[len(location):], c.cause)
			assert.NotContains(t, err.Error(), "127.0.0.1")
		})
	}
}

func TestSourceCannotNameOtherFilesOrAddresses(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	other := videotest.Make(t, "other.ts", h264, small)
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		http.ServeFile(w, r, other)
	}))
	defer server.Close()
	redirect := httptest.NewServer(http.RedirectHandler(server.URL, http.StatusFound))
	defer redirect.Close()

	const playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:5\n#EXTINF:4.5,\n%s\n#EXT-X-ENDLIST\n"
	for _, location := range []string{
		written(t, "a.m3u8", fmt.Appendf(nil, playlist, server.URL+"/other.ts")),
		written(t, "a.mp4", fmt.Appendf(nil, playlist, other)),
		written(t, "a.mp4", fmt.Appendf(nil, "ffconcat version 1.0\nfile %s\n", other)),
		redirect.URL + "/a.mp4",
	} {
		_, _, err := e.Probe(t.Context(), location)
		assert.ErrorIs(t, err, encode.ErrSource, location)
	}
	assert.Zero(t, requests.Load())
}

func TestChangedSourceIsNeverMixedIn(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	path := videotest.Ordinary(t, 3)
	plan := probe(t, e, path)
	before := segment(t, e, plan, media.Key{})
	info, err := os.Stat(path)
	require.NoError(t, err)
	original := contents(t, path)
	restore := func(data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
	}
	refused := func(kind error, cause string) {
		t.Helper()
		_, err := tryPart(e, plan, media.Key{}, 0)
		require.ErrorIs(t, err, kind)
		require.ErrorContains(t, err, cause)
	}

	edited := contents(t, path)
	edited[len(edited)/2]++
	restore(edited)
	refused(encode.ErrSource, "has changed")
	require.NoError(t, os.Remove(path))
	refused(encode.ErrSourceUnavailable, "no such file")

	restore(original)
	require.Equal(t, before, segment(t, e, plan, media.Key{}))
}

func TestSourceOverHTTP(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	// Noise makes the file span several blocks.
	path := videotest.Make(t, "a.mp4", "-c:v libx264 -preset ultrafast -g 30 -b:v 6M"+aac, picture("320:180", "30", 270)+",noise=alls=30:allf=t", audio(48_000, 9))
	var failFrom atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var first int64
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d", &first)
		if from := failFrom.Load(); from > 0 && first == from {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		http.ServeFile(w, r, path)
	}))
	defer server.Close()

	local, remote := probe(t, e, path), probe(t, e, server.URL+"/a.mp4?key=hush")
	key := media.Key{Index: 1}
	require.Equal(t, segment(t, e, local, key), segment(t, e, remote, key))

	// libav takes a failed read for the end of the file, and would hold the last picture.
	failFrom.Store(1 << 20)
	_, err := tryPart(newEncoder(t), remote, media.Key{}, 0)
	require.ErrorIs(t, err, encode.ErrSourceUnavailable)
	require.ErrorContains(t, err, "502")
	require.NotContains(t, err.Error(), "hush")
}

func TestDamagedSourceGivesTheSameBytes(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for name, options := range map[string]string{"h264.mp4": h264, "hevc.mp4": hevc, "deep-hevc.ts": hevc + "-pix_fmt yuv420p10le ", "mpeg2.mov": "-c:v mpeg2video -bf 2 -q:v 3 "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := probe(t, e, damaged(file(name, options, "testsrc2=size=640x360:rate=30:duration=4"))(t))
			first := segment(t, e, plan, media.Key{})
			for range 3 {
				require.Equal(t, media.Sum(first), media.Sum(segment(t, e, plan, media.Key{})))
			}
		})
	}
}
