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

func TestAShareThatDropsOffAUsedMountPointBreaksNoTitle(t *testing.T) {
	t.Parallel()
	used := func(t *testing.T) string {
		folder := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(folder, "from before the mount"), 0o700))
		return folder
	}
	t.Run("it was made after the film", func(t *testing.T) {
		p := newPath(t)
		record := examine(t, p.name)
		dropShare(t, p.name, used(t))
		_, err := readAll(open(t, newLibrary(t), record))
		requireMayPass(t, err)
	})
	t.Run("it last changed before the film", func(t *testing.T) {
		mountPoint := used(t)
		require.NoError(t, os.Chtimes(mountPoint, time.Time{}, time.Now().Add(-time.Second)))
		p := newPath(t)
		require.NoError(t, os.Chtimes(p.name, time.Time{}, time.Now()))
		record := examine(t, p.name)
		dropShare(t, p.name, mountPoint)
		_, err := readAll(open(t, newLibrary(t), record))
		requireMayPass(t, err)
	})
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
