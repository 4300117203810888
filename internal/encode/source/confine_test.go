package source_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/source"
)

func TestAPrefixAllowsOnlyWhatIsNamedBelowIt(t *testing.T) {
	prefixes := source.Prefixes{"/mnt/films", "https://masters.example/in/", "http://all.example", "s3://masters/in"}
	require.NoError(t, prefixes.Check())
	for _, location := range []string{
		"/mnt/films/a.mp4", "/mnt//films/./b/..c.mp4", "s3://masters/in/100% a.mp4", "s3://masters/in/", "http://all.example/a.mp4",
		"https://me:secret@MASTERS.example/in/a%20b.mp4?up=../..",
	} {
		assert.NoError(t, prefixes.Allow(location), location)
		assert.ErrorIs(t, source.Prefixes{}.Allow(location), source.ErrOutside, location)
	}
	for _, location := range []string{
		"/mnt/films-old/a.mp4", "/mnt/films.mp4", "/mnt/films/../a.mp4", "mnt/films/a.mp4", "file:///mnt/films/a.mp4",
		"s3://masters/in", "s3://masters/inner/a.mp4", "s3://masters/in/../a.mp4", "s3://masters2/in/a.mp4", "s3://masters//in/a.mp4",
		"http://masters.example/in/a.mp4", "https://masters.example:8443/in/a.mp4", "https://masters.example/inner.mp4",
		"http://all.example@other.example/a.mp4", "http://all.example.other.example/a.mp4", "http://other.example#@all.example/",
		"https://masters.example?/in/a.mp4", "https://masters.example/in/../a.mp4", "https://masters.example/in/%2e%2E/a.mp4",
		"https://masters.example/in/..%2fa.mp4", "https://masters.example/in/%252e%252e/a.mp4", `https://masters.example/in/..\a.mp4`,
		"https://masters.example/in/..;/a.mp4",
	} {
		assert.ErrorIs(t, prefixes.Allow(location), source.ErrOutside, location)
	}
	for _, prefix := range []string{"", "films", "/mnt/../films", "https://", "s3://", "ftp://a.example", "https://me:secret@a.example", "https://a.example/?b"} {
		err := source.Prefixes{prefix}.Check()
		if assert.Error(t, err, prefix) {
			assert.NotContains(t, err.Error(), "secret")
		}
	}
}

func examineBelow(t *testing.T, location string, prefixes ...string) (*source.Source, error) {
	library := source.NewLibrary(source.Config{})
	t.Cleanup(func() { library.Close() })
	return library.Examine(source.Confine(t.Context(), new(source.Prefixes(prefixes))), location)
}

func TestLinksAreFollowedOnlyBelowAPrefix(t *testing.T) {
	root := t.TempDir()
	at := func(name string) string { return filepath.Join(root, name) }
	for _, name := range []string{"in/film.mp4", "in/film.de.srt", "also/film.mp4", "out/film.mp4", "out/film.srt"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(at(name)), 0o700))
		require.NoError(t, os.WriteFile(at(name), []byte(name), 0o600))
	}
	for link, target := range map[string]string{
		"mount": "in", "in/near.mp4": "film.mp4", "in/absolute.mp4": at("also/film.mp4"), "in/film.en.srt": "../out/film.srt",
		"in/up.mp4": "../out/film.mp4", "in/folder": at("out"), "in/dangling.mp4": at("out/none.mp4"),
	} {
		require.NoError(t, os.Symlink(target, at(link)))
	}
	examine := func(name string) (*source.Source, error) {
		return examineBelow(t, at("mount/"+name), at("mount"), at("also"))
	}
	for _, name := range []string{"near.mp4", "absolute.mp4"} {
		_, err := examine(name)
		assert.NoError(t, err, name)
	}
	for _, name := range []string{"up.mp4", "folder/film.mp4", "dangling.mp4", "folder/none.mp4", "folder/no/film.mp4"} {
		_, err := examine(name)
		assert.ErrorIs(t, err, source.ErrOutside, name)
	}
	_, err := examine("none.mp4")
	assert.ErrorContains(t, err, "no such file")

	film, err := examine("film.mp4")
	require.NoError(t, err)
	_, err = film.Sidecar(source.Place{Name: ".de.srt"}, 100)
	assert.NoError(t, err)
	_, err = film.Sidecar(source.Place{Name: ".en.srt"}, 100)
	assert.ErrorIs(t, err, source.ErrOutside)
	_, err = film.Sidecars()
	assert.NoError(t, err)
	require.NoError(t, os.Symlink(t.TempDir(), at("mount/Subs")))
	_, err = film.Sidecars()
	assert.ErrorIs(t, err, source.ErrOutside)
}

func TestRedirectsAreFollowedOnlyBelowAPrefix(t *testing.T) {
	var strayed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := r.URL.Query().Get("to"); to != "" {
			http.Redirect(w, r, to, http.StatusFound)
			return
		}
		strayed.CompareAndSwap(false, !strings.HasPrefix(r.URL.Path, "/in/"))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("film"))
	}))
	defer server.Close()
	_, err := examineBelow(t, server.URL+"/in/a.mp4?to=/in/b.mp4", server.URL+"/in")
	require.NoError(t, err)
	_, err = examineBelow(t, server.URL+"/in/a.mp4?to=/out/b.mp4", server.URL+"/in")
	require.ErrorContains(t, err, "redirects elsewhere")
	require.False(t, strayed.Load())
}
