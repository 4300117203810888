package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

func TestAListedObjectIsPassedOverOnlyOnTheStoresWord(t *testing.T) {
	// list meets a store that lists one object, and then gives 404 for it.
	list := func(refusal string) error {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("list-type") {
				name := objectOf("old/", disk.Copy{Key: media.Key{Title: "a"}})
				fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s</Key><Size>1</Size></Contents></ListBucketResult>", name)
				return
			}
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, refusal)
		}))
		defer server.Close()
		a := &Archive{client: func() (*minio.Client, error) {
			return minio.New(server.Listener.Addr().String(), &minio.Options{Region: "here"})
		}}
		return a.List(t.Context(), ledger.Archive{Folder: "s3://films/old/"}, func(media.Key) bool { return true }, func(ledger.Object) bool {
			t.Error("an object that nobody could read was visited")
			return true
		})
	}
	require.NoError(t, list("<Error><Code>NoSuchKey</Code></Error>"))
	require.Error(t, list("404 page not found"), "a gateway has lost its route")
}
