package bucket

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

func TestAListingOfVersionsIsRepeatedAfterASlowDown(t *testing.T) {
	var requests atomic.Int64
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("versions") && requests.Add(1) == 1 {
			http.Error(w, "<Error><Code>SlowDown</Code><Message>Slow down.</Message></Error>", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(w, "<ListVersionsResult/>")
	})
	_, err := ListVersions(t.Context(), client, "films", "p/", func() {})
	known.Bug(t, "Slow down", func(t require.TestingT) { require.NoError(t, err) })
}
