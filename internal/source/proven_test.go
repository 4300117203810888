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
	"github.com/wick-cluster/wick/internal/source"
)

func TestAShortNoticeInPlainTextBreaksNoTitle(t *testing.T) {
	t.Parallel()
	server := newServer(t)
	record := examine(t, server.url)
	var requests atomic.Int64
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if requests.Add(1) > 8 {
			return false
		}
		http.ServeContent(w, r, "notice.txt", time.Time{}, strings.NewReader("Back soon"))
		return true
	})
	requireContent(t, open(t, newLibrary(t), record))
}

// dropShare puts another folder in the place of a file's.
func dropShare(t *testing.T, file, mountPoint string) {
	require.NoError(t, os.Rename(filepath.Dir(file), filepath.Join(t.TempDir(), "share")))
	require.NoError(t, os.Rename(mountPoint, filepath.Dir(file)))
}

func requireMayPass(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, encode.ErrSourceUnavailable)
	require.NotErrorIs(t, err, encode.ErrSource)
}

func TestAShareThatDropsBreaksNoTitleWhateverItsMountPointLooksLike(t *testing.T) {
	t.Parallel()
	times := []time.Duration{-time.Hour, 0, time.Minute, time.Hour}
	for _, written := range times {
		for _, changed := range times {
			p, mountPoint := newPath(t), t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "from before the mount"), 0o700))
			require.NoError(t, os.Chtimes(p.name, time.Time{}, time.Now().Add(written)))
			record := examine(t, p.name)
			require.NoError(t, os.Chtimes(mountPoint, time.Time{}, time.Now().Add(changed)))
			dropShare(t, p.name, mountPoint)
			_, err := readAll(open(t, newLibrary(t), record))
			requireMayPass(t, err)
		}
	}
}

func TestSubtitlesAreGoneOnlyIfTheirMasterIsThere(t *testing.T) {
	t.Parallel()
	p := newPath(t)
	s := open(t, newLibrary(t), examine(t, p.name))
	for _, name := range []string{"film.en.srt", "Subs/English.srt"} {
		_, err := s.Sidecar(source.SidecarLocation{Name: name}, 1)
		require.True(t, source.Gone(err), err)
	}

	dropShare(t, p.name, t.TempDir())
	_, err := s.Sidecar(source.SidecarLocation{Name: "film.en.srt"}, 1)
	requireMayPass(t, err)
	require.NoError(t, os.Remove(filepath.Dir(p.name)))
	_, err = s.Companions()
	requireMayPass(t, err)
}

func TestOnlyABucketsOwnWordProvesThatAnObjectIsGone(t *testing.T) {
	bucket, _ := mockBucket(t)
	record := examine(t, mocked)
	read := func(status int, code string) error {
		bucket.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			return r.Header.Get("Range") != "" && refuse(status, code, "its words")(w, r)
		})
		_, err := readAll(open(t, newLibrary(t), record))
		return err
	}
	requireMayPass(t, read(http.StatusNotFound, ""))
	requireMayPass(t, read(http.StatusForbidden, "InvalidObjectState"))
	requireMayPass(t, read(http.StatusConflict, "SomethingNew"))
	require.ErrorIs(t, read(http.StatusNotFound, "NoSuchKey"), encode.ErrSource)
}

func TestANoticeInPlaceOfASmallFileBreaksNoTitle(t *testing.T) {
	t.Parallel()
	server := newServer(t)
	server.put([]byte("1\n00:00:01,000 --> 00:00:03,000\nHello\n"))
	record := examine(t, server.url)
	server.put([]byte("Back soon"))
	_, err := readAll(open(t, newLibrary(t), record))
	requireMayPass(t, err)
	_, err = newLibrary(t).Version(t.Context(), &record)
	requireMayPass(t, err)

	server.put([]byte("1\n00:00:01,000 --> 00:00:03,000\nGoodbye\n"))
	_, err = readAll(open(t, newLibrary(t), record))
	requireChanged(t, err)
}

func TestANoticeWithATimestampBreaksNoTitle(t *testing.T) {
	t.Parallel()
	server := newServer(t)
	server.put([]byte("[Events]\nDialogue: 0,0:00:01.00,0:00:03.00,Default,,0,0,0,,Hello\n"))
	record := examine(t, server.url)
	server.put([]byte(`{"timestamp":"2027-01-09T16:13:54.123Z","message":"Down until 17:00:00.000"}`))
	_, err := readAll(open(t, newLibrary(t), record))
	requireMayPass(t, err)

	server.put([]byte("[Events]\nDialogue: 0,0:00:01.00,0:00:03.00,Default,,0,0,0,,Goodbye\n"))
	_, err = readAll(open(t, newLibrary(t), record))
	requireChanged(t, err)
}
