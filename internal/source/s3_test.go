package source_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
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
		text, err := s.Sidecar(source.SidecarLocation{Name: ".en.srt"}, 100)
		require.NoError(t, err)
		require.Equal(t, "text", string(text.Data))

		server.Put("films/Été 100% #1?.mp4", edited(unsampled))
		_, err = readAll(open(t, newLibrary(t), record))
		requireChanged(t, err)
	})
	t.Run("a library moves to a bucket", func(t *testing.T) {
		record := examine(t, newPath(t).name)
		moved := recognize(t, newLibrary(t), record, server.Put("moved.mp4", content), false)
		requireContent(t, open(t, newLibrary(t), moved))
	})
	t.Run("a title stays with its version", func(t *testing.T) {
		require.NoError(t, server.Client.EnableVersioning(t.Context(), buckettest.Bucket))
		location := server.Put("versioned.mp4", content)
		record, later := examine(t, location), unread(t, location)
		require.NotEmpty(t, record.Version)
		server.Put("versioned.mp4", edited(0))
		requireContent(t, open(t, newLibrary(t), record))
		require.Equal(t, record, reread(t, later, source.Digested))
		_, err := newLibrary(t).Recognize(t.Context(), &record, location, false)
		requireChanged(t, err)

		expire := minio.RemoveObjectOptions{VersionID: record.Version}
		require.NoError(t, server.Client.RemoveObject(t.Context(), buckettest.Bucket, "versioned.mp4", expire))
		_, err = readAll(open(t, newLibrary(t), record))
		requireChanged(t, err)
		server.Put("versioned.mp4", content)
		requireContent(t, open(t, newLibrary(t), record))

		record.Version = "" // as an earlier release left it
		require.Equal(t, examine(t, location).Version, recognize(t, newLibrary(t), record, location, false).Version)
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

// mockBucket leads the library to a server that has the content under every key, and checks no signature.
// The keys are in a file.
func mockBucket(t *testing.T) (_ *server, keysFile string) {
	server, keysFile := newServer(t), filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(keysFile, []byte(keys), 0o600))
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": strings.TrimSuffix(server.url, "/film.mp4"), "AWS_REGION": "us-east-1", "AWS_PROFILE": "",
		"AWS_ACCESS_KEY_ID": "", "AWS_ACCESS_KEY": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_SECRET_KEY": "",
		"AWS_SHARED_CREDENTIALS_FILE": keysFile, "AWS_CONFIG_FILE": keysFile + ".none",
	} {
		t.Setenv(name, value)
	}
	return server, keysFile
}

const keys, mocked = "[default]\naws_access_key_id=a\naws_secret_access_key=b\n", "s3://masters/film.mp4"

func refuse(status int, code, message string) interceptor {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		if code == "PermanentRedirect" {
			w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		}
		w.WriteHeader(status)
		fmt.Fprintf(w, `<?xml version="1.0" encoding="UTF-8"?><Error><Code>%s</Code><Message>%s</Message></Error>`, code, message)
		return true
	}
}

func TestKeysThatAreBeingReplacedAreWaitedFor(t *testing.T) {
	server, keysFile := mockBucket(t)
	record, used := examine(t, mocked), newLibrary(t)
	_, err := open(t, used, record).ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)

	for _, l := range []*source.Library{used, newLibrary(t)} {
		require.NoError(t, os.WriteFile(keysFile, nil, 0o600))
		_, err = readAll(open(t, l, record))
		require.ErrorIs(t, err, encode.ErrSourceUnavailable)
		require.ErrorContains(t, err, "no keys")
		time.AfterFunc(100*time.Millisecond, func() { _ = os.WriteFile(keysFile, []byte(keys), 0o600) }) // the read tells
		requireContent(t, open(t, l, record))
	}

	var requests atomic.Int64
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		return requests.Add(1) == 1 && refuse(400, "ExpiredToken", "The provided token has expired.")(w, r)
	})
	requireContent(t, open(t, newLibrary(t), record))
}

func TestVersionIsNotAskedForWhileTheKeyHasIt(t *testing.T) {
	server, _ := mockBucket(t)
	var asked atomic.Int64
	denyVersions := func(current string) {
		server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("X-Amz-Version-Id", current)
			return r.URL.Query().Has("versionId") && asked.Add(1) > 0 && refuse(403, "AccessDenied", "")(w, r)
		})
	}
	denyVersions("first")
	record := examine(t, mocked)
	require.Equal(t, "first", record.Version)
	requireContent(t, open(t, newLibrary(t), record))
	require.Zero(t, asked.Load())

	denyVersions("second")
	server.put(content)
	requireContent(t, open(t, newLibrary(t), record))
	require.Positive(t, asked.Load())
}

func TestBucketsReasonIsGiven(t *testing.T) {
	server, _ := mockBucket(t)
	record := examine(t, mocked)
	for _, c := range []struct {
		status      int
		code, shown string
		kind        error
	}{
		{403, "InvalidObjectState", "403 Forbidden: InvalidObjectState: its words", encode.ErrSourceUnavailable},
		{403, "AccessDenied", "AccessDenied", encode.ErrSourceUnavailable},
		{301, "PermanentRedirect", "PermanentRedirect: its words (the bucket is in eu-west-1)", encode.ErrSourceUnavailable},
		{400, "ExpiredToken", "keys for S3 fail: the server answered 400 Bad Request: ExpiredToken", encode.ErrSourceUnavailable},
		{403, "InvalidAccessKeyId", "InvalidAccessKeyId", encode.ErrSourceUnavailable},
	} {
		server.intercept(refuse(c.status, c.code, "its words"))
		_, err := readAll(open(t, newLibrary(t), record))
		require.ErrorContains(t, err, c.shown)
		require.ErrorIs(t, err, c.kind)
		require.NotEqual(t, errors.Is(err, encode.ErrSource), errors.Is(err, encode.ErrSourceUnavailable))
	}
}

func TestWrongClockPasses(t *testing.T) {
	server, _ := mockBucket(t)
	record := examine(t, mocked)
	for _, said := range []string{"Request is not yet valid", "Request has expired"} {
		server.intercept(refuse(403, "AccessDenied", said))
		_, err := readAll(open(t, newLibrary(t), record))
		require.ErrorIs(t, err, encode.ErrSourceUnavailable)
		require.ErrorContains(t, err, "clock")
	}
}

func TestBucketInAnotherRegionIsRead(t *testing.T) {
	server, _ := mockBucket(t)
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		signed := r.URL.Query().Get("X-Amz-Credential") + r.Header.Get("Authorization")
		return !strings.Contains(signed, "/eu-west-1/") && refuse(301, "PermanentRedirect", "")(w, r)
	})
	requireContent(t, open(t, newLibrary(t), examine(t, mocked)))
}

func TestVersioningThatBeganAfterTheImportKeepsTheTitle(t *testing.T) {
	bucket, _ := mockBucket(t)
	first := newServer(t)
	first.putTagged(content, bucket.tag)
	records := []media.Source{examine(t, mocked), unread(t, mocked)}
	bucket.put(edited(0)[:mib])
	for _, deleted := range []bool{false, true} {
		bucket.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Query().Get("versionId") == "null" {
				first.ServeHTTP(w, r)
				return true
			}
			w.Header().Set("X-Amz-Version-Id", "second")
			return deleted && r.Method == http.MethodGet && refuse(404, "NoSuchKey", "")(w, r) // the bucket itself is still there
		})
		requireContent(t, open(t, newLibrary(t), records[0]))
		requireContent(t, open(t, newLibrary(t), reread(t, records[1], source.Digested)))
	}
	first.put(content)
	_, err := newLibrary(t).Reread(t.Context(), &records[1])
	require.ErrorIs(t, err, encode.ErrSource, "it is not the imported one")
}

// SeaweedFS calls the version from before versioning the latest too.
func TestASidecarsEarlierVersionMayBeListedAsTheLatest(t *testing.T) {
	server, _ := mockBucket(t)
	s := open(t, newLibrary(t), examine(t, mocked))
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		const version = "<Version><Key>Subs/film.srt</Key><VersionId>%s</VersionId><IsLatest>true</IsLatest></Version>"
		fmt.Fprintf(w, "<ListVersionsResult>"+version+version+"</ListVersionsResult>", "new", "null")
		return r.URL.Query().Has("versions")
	})
	places, err := s.OtherPlaces(source.SidecarLocation{Name: "Subs/film.srt"})
	require.NoError(t, err)
	require.Contains(t, places, source.SidecarLocation{Name: "Subs/film.srt", Version: "null"})
}

func TestASidecarThatBeginsWithACommentIsNoWebPage(t *testing.T) {
	server, _ := mockBucket(t)
	s := open(t, newLibrary(t), examine(t, mocked))
	const ttml = "<!-- Copyright --><tt></tt>"
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(ttml))
		return true
	})
	text, err := s.Sidecar(source.SidecarLocation{Name: ".en.ttml"}, 100)
	require.NoError(t, err)
	require.Equal(t, ttml, string(text.Data))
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
	text, err := s.Sidecar(source.SidecarLocation{Name: ".srt"}, 100)
	require.NoError(t, err)
	require.Equal(t, "film.srt", string(text.Data))
	_, err = s.Sidecar(source.SidecarLocation{Name: ".fr.srt"}, 100)
	require.ErrorIs(t, err, encode.ErrSource)
}
