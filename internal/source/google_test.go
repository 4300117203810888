package source_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/source"
)

func TestAnOverwrittenMasterPlaysOnFromItsGenerationAtGoogle(t *testing.T) {
	bucket, _ := mockBucket(t)
	first := newServer(t)
	first.putTagged(content, bucket.tag)
	var overwritten atomic.Bool
	bucket.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if overwritten.Load() && r.URL.Query().Get("generation") != "1" {
			w.Header().Set("X-Goog-Generation", "2")
			return false
		}
		w.Header().Set("X-Goog-Generation", "1")
		first.ServeHTTP(w, r)
		return true
	})
	record := examine(t, mocked)
	bucket.put(edited(0))
	overwritten.Store(true)
	requireContent(t, open(t, newLibrary(t), record))
}

func TestAnOverwrittenSidecarIsFoundAmongItsGenerationsAtGoogle(t *testing.T) {
	bucket, _ := mockBucket(t)
	record := examine(t, mocked)
	bucket.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		query := r.URL.Query()
		switch {
		case query.Has("versions"):
			const version = "<Version><Key>%[1]s</Key><Generation>%[2]d</Generation></Version>"
			versions := fmt.Sprintf(version, query.Get("prefix"), 9) + fmt.Sprintf(version, query.Get("prefix"), 10)
			fmt.Fprint(w, "<ListBucketResult><Marker></Marker>"+versions+"</ListBucketResult>")
		case query.Has("prefix"):
			fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
		case strings.HasSuffix(r.URL.Path, ".srt"):
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("generation "+query.Get("generation")))
		default:
			return false
		}
		return true
	})
	s := open(t, newLibrary(t), record)
	places, err := s.OtherPlaces(source.SidecarLocation{Name: ".en.srt"})
	require.NoError(t, err)
	var texts []string
	for _, place := range places {
		text, err := s.Sidecar(place, 100)
		require.NoError(t, err)
		texts = append(texts, string(text.Data))
	}
	require.Equal(t, []string{"generation 10", "generation 9"}, texts)
}
