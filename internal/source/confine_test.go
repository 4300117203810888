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

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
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
	_, err = film.Sidecar(source.SidecarLocation{Name: ".de.srt"}, 100)
	assert.NoError(t, err)
	_, err = film.Sidecar(source.SidecarLocation{Name: ".en.srt"}, 100)
	assert.ErrorIs(t, err, source.ErrOutside)
	_, err = film.Sidecars()
	assert.NoError(t, err)
	require.NoError(t, os.Symlink(t.TempDir(), at("mount/Subs")))
	_, err = film.Sidecars()
	assert.ErrorIs(t, err, source.ErrOutside)
}

func TestAReadTouchesNoOtherPrefixWhoseMountMayHang(t *testing.T) {
	other, own := t.TempDir(), t.TempDir()
	film := filepath.Join(own, "film.mp4")
	require.NoError(t, os.WriteFile(film, nil, 0o600))
	file, err := source.OpenResolving(source.Prefixes{other, own}, film, func(path string) (string, error) {
		assert.NotEqual(t, other, path)
		return filepath.EvalSymlinks(path)
	})
	require.NoError(t, err)
	require.NoError(t, file.Close())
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

func TestLinkThatIsSwappedInAfterTheImportIsNotFollowed(t *testing.T) {
	inside, outside, l := newPath(t), newPath(t), newLibrary(t)
	prefix := filepath.Dir(inside.name)
	confined := source.Confine(t.Context(), &source.Prefixes{prefix})
	imported, err := examineBelow(t, inside.name, prefix)
	require.NoError(t, err)
	first, free := imported.Record(), examine(t, inside.name)

	again, err := l.Recognize(t.Context(), &first, inside.name, true)
	require.NoError(t, err)
	adopted, err := l.Recognize(confined, &free, inside.name, false)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(inside.name, time.Time{}, time.Unix(1e9, 0)))
	renewed, err := l.Reread(t.Context(), &first)
	require.NoError(t, err)
	require.NotEqual(t, first.Mark, renewed.Mark)

	require.NoError(t, os.Remove(inside.name))
	for _, link := range []string{inside.name, filepath.Join(prefix, "leak.srt"), filepath.Join(prefix, "Subs")} {
		require.NoError(t, os.Symlink(outside.name, link))
	}
	_, err = readAll(open(t, l, free))
	require.NoError(t, err, "the admin's import is not confined")
	for name, record := range map[string]media.Source{"imported": first, "repeated by the admin": again.Record, "repeated by a token": adopted.Record, "renewed": renewed} {
		_, err = readAll(open(t, l, record))
		assert.ErrorIs(t, err, source.ErrOutside, name)
		_, err = open(t, l, record).Sidecar(source.SidecarLocation{Name: "./leak.srt"}, 100)
		assert.ErrorIs(t, err, source.ErrOutside, name)
		_, err = open(t, l, record).Sidecars()
		assert.ErrorIs(t, err, source.ErrOutside, name)
		_, err = l.Reread(t.Context(), &record)
		assert.ErrorIs(t, err, source.ErrOutside, name)
	}

	moved, err := l.Recognize(t.Context(), &first, outside.name, true)
	require.NoError(t, err)
	_, err = readAll(open(t, l, moved.Record))
	require.NoError(t, err, "the admin may move it anywhere")
}

func TestFolderMayMoveBehindALinkToAnotherPrefixOrWithTheAdminsConsent(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	folder, moved := filepath.Join(first, "2024"), filepath.Join(second, "2024")
	film := filepath.Join(folder, "film.mp4")
	require.NoError(t, os.Mkdir(folder, 0o700))
	require.NoError(t, os.WriteFile(film, []byte("film"), 0o600))
	imported, err := examineBelow(t, film, first)
	require.NoError(t, err)
	record := imported.Record()
	require.NoError(t, os.Rename(folder, moved))
	require.NoError(t, os.Symlink(moved, folder))

	for name, c := range map[string]struct {
		prefixes          source.Prefixes
		replace, confined bool
		fault             error
	}{
		"another prefix":           {prefixes: source.Prefixes{first, second}, confined: true},
		"another prefix, replaced": {prefixes: source.Prefixes{first, second}, replace: true, confined: true},
		"no prefix":                {prefixes: source.Prefixes{first}, confined: true, fault: source.ErrOutside},
		"no prefix, replaced":      {prefixes: source.Prefixes{first}, replace: true},
	} {
		l := source.NewLibrary(source.Config{Prefixes: func() source.Prefixes { return c.prefixes }})
		t.Cleanup(func() { l.Close() })
		again, err := l.Recognize(t.Context(), &record, film, c.replace)
		require.NoError(t, err, name)
		assert.Equal(t, c.confined, again.Record.Within != nil, name)
		_, err = readAll(open(t, l, again.Record))
		assert.ErrorIs(t, err, c.fault, name)
	}
}

func TestTheAdminFreesATitleWhoseOwnSubtitlesMovedBehindALink(t *testing.T) {
	inside, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(inside+"/film.mp4", []byte("film"), 0o600))
	imported, err := examineBelow(t, inside+"/film.mp4", inside)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(outside+"/film.en.srt", []byte("cues"), 0o600))
	require.NoError(t, os.Symlink(outside, inside+"/Subs"))
	for sidecar, freed := range map[string]bool{"Subs/film.en.srt": true, ".gone.srt": false, "": false} {
		record := imported.Record()
		record.Recipe, err = (&recipe.Recipe{Subtitles: []recipe.Subtitles{{Sidecar: sidecar}}}).Encode()
		require.NoError(t, err)
		again, err := newLibrary(t).Recognize(t.Context(), &record, record.Location, true)
		require.NoError(t, err)
		assert.Equal(t, freed, again.Record.Within == nil, sidecar)
	}
}

func TestOnlyAWayOutOfItsPrefixesFreesATitle(t *testing.T) {
	var bytesAsked, answer atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The first read of one byte is the admin's, and the second is held to the prefixes.
		if strings.HasPrefix(r.URL.Path, "/in/") && r.Header.Get("Range") == "bytes=0-0" && bytesAsked.Add(1) == 2 && answer.Load() != 0 {
			http.Redirect(w, r, "/out/a.mp4", int(answer.Load()))
			return
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("film"))
	}))
	defer server.Close()
	imported, err := examineBelow(t, server.URL+"/in/a.mp4", server.URL+"/in")
	require.NoError(t, err)
	for status, freed := range map[int64]bool{http.StatusNotFound: false, http.StatusForbidden: false, http.StatusMovedPermanently: true} {
		bytesAsked.Store(0)
		answer.Store(status)
		again, err := newLibrary(t).Recognize(t.Context(), new(imported.Record()), server.URL+"/in/a.mp4", true)
		require.NoError(t, err)
		require.GreaterOrEqual(t, bytesAsked.Load(), int64(2))
		assert.Equal(t, freed, again.Record.Within == nil, status)
	}
}

func TestRedirectThatBeginsAfterTheImportIsNotFollowedOut(t *testing.T) {
	var redirecting, strayed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if inside := strings.HasPrefix(r.URL.Path, "/in/"); !inside {
			strayed.Store(true)
		} else if redirecting.Load() {
			http.Redirect(w, r, "/out/a.mp4", http.StatusMovedPermanently)
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("film"))
	}))
	defer server.Close()
	imported, err := examineBelow(t, server.URL+"/in/a.mp4", server.URL+"/in")
	require.NoError(t, err)
	redirecting.Store(true)
	_, err = readAll(open(t, newLibrary(t), imported.Record()))
	require.ErrorContains(t, err, "redirects elsewhere")
	require.False(t, strayed.Load())
}
