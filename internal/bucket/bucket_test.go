package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// clientOf is told that its buckets are in eu-west-1.
func clientOf(t testing.TB, store http.HandlerFunc) *minio.Client {
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	options := minio.Options{Creds: credentials.NewStaticV4("id", "secret", ""), MaxRetries: 1}
	client, err := inRegion(strings.TrimPrefix(server.URL, "http://"), options, "eu-west-1")
	require.NoError(t, err)
	return client
}

func TestABucketIsFoundInItsRegionAfterAFailure(t *testing.T) {
	const hangUp = 0
	for _, failure := range []int{http.StatusServiceUnavailable, http.StatusInternalServerError, http.StatusTooManyRequests, http.StatusNotFound, hangUp} {
		var failing atomic.Bool
		client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case failing.Load() && failure == hangUp:
				panic(http.ErrAbortHandler)
			case failing.Load():
				w.WriteHeader(failure)
			case !strings.Contains(r.Header.Get("Authorization"), "/us-east-2/"):
				w.Header().Set("X-Amz-Bucket-Region", "us-east-2")
				w.WriteHeader(http.StatusMovedPermanently)
			default:
				w.WriteHeader(http.StatusNoContent)
			}
		})
		failing.Store(true)
		require.Error(t, client.RemoveObject(t.Context(), "films", "a", minio.RemoveObjectOptions{}), failure)
		failing.Store(false)
		require.NoError(t, client.RemoveObject(t.Context(), "films", "a", minio.RemoveObjectOptions{}), failure)
	}
}

// listingFrom lists the versions of a store that answers with these pages, by the markers that ask for them.
func listingFrom(t testing.TB, pages map[string]string) ([]Version, error) {
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		q := r.URL.Query()
		fmt.Fprint(w, pages[strings.Trim(fmt.Sprintf("%s,%s,%s,%s", q.Get("key-marker"), q.Get("version-id-marker"), q.Get("marker"), q.Get("generation-marker")), ",")])
	})
	return ListVersions(t.Context(), client, "films", "p/", func() {})
}

func TestVersionsAreListedToTheEndInEitherDialect(t *testing.T) {
	amazon, err := listingFrom(t, map[string]string{
		"": `<ListVersionsResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Tenant/><IsTruncated>true</IsTruncated>
			<NextKeyMarker>p/a</NextKeyMarker><NextVersionIdMarker>2</NextVersionIdMarker>
			<DeleteMarker><Key>p/a</Key><VersionId>2</VersionId></DeleteMarker></ListVersionsResult>`,
		"p/a,2": `<ListVersionsResult><Version><Key>p/a</Key><VersionId>null</VersionId></Version></ListVersionsResult>`,
	})
	require.NoError(t, err)
	require.Equal(t, []Version{{Key: "p/a", ID: "2", IsMarker: true}, {Key: "p/a", ID: "null"}}, amazon)

	google, err := listingFrom(t, map[string]string{
		"": `<ListBucketResult><Marker/><IsTruncated>true</IsTruncated><NextMarker>p/a</NextMarker><NextGenerationMarker>1</NextGenerationMarker>
			<Version><Key>p/a</Key><Generation>1</Generation></Version></ListBucketResult>`,
		"p/a,1": `<ListBucketResult><Version><Key>p/a</Key><Generation>2</Generation></Version></ListBucketResult>`,
	})
	require.NoError(t, err)
	require.Equal(t, []Version{{Key: "p/a", Generation: "1"}, {Key: "p/a", Generation: "2"}}, google)
}

func TestAnAnswerThatIsNoWholeListingDoesNotPassForAnEmptyOne(t *testing.T) {
	const goesOnAtA = `<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>a</NextKeyMarker></ListVersionsResult>`
	for _, first := range []string{
		"", "<html>Sign in</html>", "<Error><Code>InternalError</Code></Error>", "<ListVersionsResult><Version>",
		"<ListVersionsResult><IsTruncated>true</IsTruncated></ListVersionsResult>", goesOnAtA,
	} {
		_, err := listingFrom(t, map[string]string{"": first, "a": goesOnAtA})
		require.Error(t, err, first)
	}
}
