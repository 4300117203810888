package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

func TestAnObjectIsLostOnlyIfEveryFolderSaysSo(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, code := http.StatusNotFound, minio.NoSuchKey
		if strings.HasPrefix(r.URL.Path, "/films/denied/") {
			status, code = http.StatusForbidden, minio.AccessDenied
		}
		if strings.HasPrefix(r.URL.Path, "/removed/") {
			code = minio.NoSuchBucket
		}
		if strings.HasPrefix(r.URL.Path, "/unrouted/") {
			http.NotFound(w, r)
			return
		}
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}))
	defer server.Close()
	a := &Archive{client: func() (*minio.Client, error) {
		return minio.New(server.Listener.Addr().String(), &minio.Options{Region: "here"})
	}}
	read := func(folders ...string) error {
		_, err := a.getFrom(t.Context(), folders, disk.Copy{Key: media.Key{Title: "a"}}, 1, nil)
		require.Error(t, err)
		return err
	}
	const empty, denied = "s3://films/empty/", "s3://films/denied/"
	require.ErrorIs(t, read(empty, empty), disk.ErrMissing)
	require.Empty(t, a.Unread())
	require.ErrorIs(t, read(empty, "s3://removed/old/"), disk.ErrMissing)
	require.NotErrorIs(t, read("s3://removed/old/"), disk.ErrMissing)
	require.NotErrorIs(t, read("s3://unrouted/old/"), disk.ErrMissing, "only a gateway said so")
	require.NotErrorIs(t, read(denied, empty), disk.ErrMissing)
	require.NotErrorIs(t, read(empty, denied), disk.ErrMissing)
}
