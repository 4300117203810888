package source_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

const mib = 1 << 20

// content has three extents. Nothing may change it.
var content = noise(9*mib + 12345)

// unsampled is in the first extent, and in none of a fingerprint's samples.
const unsampled = 2*mib + 77

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func edited(at int) []byte {
	data := bytes.Clone(content)
	data[at]++
	return data
}

func newLibrary(t testing.TB) *source.Library { return libraryWith(t, source.Config{}) }

func libraryWith(t testing.TB, config source.Config) *source.Library {
	l := source.NewLibrary(config)
	t.Cleanup(func() { l.Close() })
	return l
}

func examine(t testing.TB, location string) media.Source {
	s, err := newLibrary(t).Examine(t.Context(), location)
	require.NoError(t, err)
	defer s.Close()
	return s.Record()
}

// open opens a source as a title of one segment.
func open(t testing.TB, l *source.Library, record media.Source) *source.Source {
	s, err := l.Open(t.Context(), "film", &media.Plan{Frames: 1, SegmentFrames: 1, Source: &record})
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func readAll(s *source.Source) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(s, 0, s.Size()))
}

func requireContent(t testing.TB, s *source.Source) {
	t.Helper()
	data, err := readAll(s)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, data), "other bytes were read")
}

// place is somewhere that a source can lie.
type place interface {
	location() string
	// put replaces the file, which so gets a new time or ETag.
	put(data []byte)
}

var places = map[string]func(testing.TB) place{
	"path": func(t testing.TB) place { return newPath(t) },
	"URL":  func(t testing.TB) place { return newServer(t) },
}

func eachPlace(t *testing.T, test func(t *testing.T, newPlace func(testing.TB) place)) {
	t.Parallel()
	for name, newPlace := range places {
		t.Run(name, func(t *testing.T) { test(t, newPlace) })
	}
}

var puts atomic.Int64

type path struct {
	t    testing.TB
	name string
}

func newPath(t testing.TB) path {
	p := path{t, filepath.Join(t.TempDir(), "film.mp4")}
	p.put(content)
	return p
}

func (p path) location() string { return p.name }

func (p path) put(data []byte) {
	require.NoError(p.t, os.WriteFile(p.name, data, 0o600))
	require.NoError(p.t, os.Chtimes(p.name, time.Time{}, time.Unix(puts.Add(1), 0)))
}

// patch writes over the file, and keeps its time.
func (p path) patch(data []byte) {
	info, err := os.Stat(p.name)
	require.NoError(p.t, err)
	p.put(data)
	require.NoError(p.t, os.Chtimes(p.name, time.Time{}, info.ModTime()))
}

// server serves one file, and counts the bytes that it is asked for.
type server struct {
	url  string
	sent atomic.Int64

	mu     sync.Mutex
	data   []byte
	tag    string
	before func(http.ResponseWriter, *http.Request) (answered bool)
}

func newServer(t testing.TB) *server {
	s := &server{}
	s.put(content)
	listener := httptest.NewServer(s)
	t.Cleanup(func() {
		listener.CloseClientConnections()
		listener.Close()
	})
	s.url = listener.URL + "/film.mp4"
	return s
}

func (s *server) location() string { return s.url }

func (s *server) put(data []byte) {
	s.putTagged(data, strconv.Quote(strconv.FormatInt(puts.Add(1), 10)))
}

func (s *server) putTagged(data []byte, tag string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.data, s.tag = data, tag
}

func (s *server) intercept(before func(http.ResponseWriter, *http.Request) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.before = before
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	data, tag, before := s.data, s.tag, s.before
	s.mu.Unlock()
	if before != nil && before(w, r) {
		return
	}
	if tag != "" {
		w.Header().Set("ETag", tag)
	}
	w.Header().Set("Content-Type", "video/mp4")
	http.ServeContent(counting{w, &s.sent}, r, "", time.Time{}, bytes.NewReader(data))
}

type counting struct {
	http.ResponseWriter
	total *atomic.Int64
}

func (c counting) Write(p []byte) (int, error) {
	c.total.Add(int64(len(p)))
	return c.ResponseWriter.Write(p)
}
