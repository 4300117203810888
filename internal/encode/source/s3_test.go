package source_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/source"
)

func TestBucket(t *testing.T) {
	server := buckettest.Start(t)
	server.Setenv()
	film := server.Put("films/Été 100% #1?.mp4", content)
	subtitles := server.Put("films/Été 100% #1?.en.srt", []byte("text"))
	nested := server.Put("films/series/a.mkv", nil)
	server.Put("films-old/b.mkv", []byte("b"))

	t.Run("a prefix lists like a folder", func(t *testing.T) {
		for _, prefix := range []string{"s3://masters/films", "s3://masters/films/"} {
			listed, err := newLibrary(t).List(t.Context(), prefix)
			require.NoError(t, err)
			require.Equal(t, []string{nested, subtitles, film}, listed)
		}
	})
	t.Run("an object reads like a file", func(t *testing.T) {
		record := examine(t, film)
		require.Equal(t, film, record.Location)
		require.Equal(t, film, source.Redact(film))
		s := open(t, newLibrary(t), record)
		requireContent(t, s)
		sidecars, err := s.Sidecars()
		require.NoError(t, err)
		require.Equal(t, []recipe.Sidecar{{Name: ".en.srt", Remark: ".en"}}, sidecars)
		text, err := s.Sidecar(".en.srt", 100)
		require.NoError(t, err)
		require.Equal(t, "text", string(text.Data))

		server.Put("films/Été 100% #1?.mp4", edited(unsampled))
		_, err = readAll(open(t, newLibrary(t), record))
		requireChanged(t, err)
	})
	t.Run("a library moves to a bucket", func(t *testing.T) {
		record := examine(t, newPath(t).name)
		moved, err := newLibrary(t).Recognize(t.Context(), &record, server.Put("moved.mp4", content))
		require.NoError(t, err)
		requireContent(t, open(t, newLibrary(t), moved))
	})
	t.Run("refusals give their cause", func(t *testing.T) {
		for location, cause := range map[string]string{
			nested: "empty", "s3://masters/none.mp4": "404", "s3://elsewhere/a.mp4": "404",
			"s3://masters": "a prefix", "s3://key:hush@masters/a.mp4": "s3://BUCKET/KEY",
		} {
			_, err := newLibrary(t).Examine(t.Context(), location)
			require.ErrorIs(t, err, encode.ErrSource, location)
			require.ErrorContains(t, err, cause)
			require.NotContains(t, source.Redact(location)+err.Error(), "hush")
		}
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		_, err := newLibrary(t).Examine(t.Context(), film)
		require.ErrorContains(t, err, "403")
		_, err = newLibrary(t).List(t.Context(), "s3://masters")
		require.ErrorContains(t, err, "403")

		for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY"} {
			t.Setenv(name, "")
		}
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
		_, err = newLibrary(t).Examine(t.Context(), film)
		require.ErrorContains(t, err, "no keys")
	})
}

func TestSidecarsOfAPath(t *testing.T) {
	p := newPath(t)
	for _, name := range []string{"film.srt", "film.de.forced.ASS", "film2.srt", "other.srt"} {
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(p.name), name), []byte(name), 0o600))
	}
	s := open(t, newLibrary(t), examine(t, p.name))
	sidecars, err := s.Sidecars()
	require.NoError(t, err)
	require.Equal(t, []recipe.Sidecar{{Name: ".de.forced.ASS", Remark: ".de.forced"}, {Name: ".srt"}}, sidecars)
	text, err := s.Sidecar(".srt", 100)
	require.NoError(t, err)
	require.Equal(t, "film.srt", string(text.Data))
	_, err = s.Sidecar(".fr.srt", 100)
	require.ErrorIs(t, err, encode.ErrSource)
}
