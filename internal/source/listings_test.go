package source_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/source"
)

// pagedBucket answers listings of some keys, 1,000 at a time, and counts those that go past a first page.
type pagedBucket struct {
	mu         sync.Mutex
	keys       []string
	laterPages int
}

func (b *pagedBucket) list(w http.ResponseWriter, r *http.Request) bool {
	query := r.URL.Query()
	if !query.Has("list-type") {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	prefix, after := query.Get("prefix"), query.Get("continuation-token")
	var names []string
	for _, key := range b.keys {
		if rest, isBelow := strings.CutPrefix(key, prefix); isBelow {
			if name := prefix + strings.SplitAfter(rest, "/")[0]; name > after {
				names = append(names, name)
			}
		}
	}
	if after != "" {
		b.laterPages++
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	fmt.Fprint(w, "<ListBucketResult>")
	if len(names) > 1000 {
		names = names[:1000]
		fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", names[999])
	}
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", name)
		} else {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
		}
	}
	fmt.Fprint(w, "</ListBucketResult>")
	return true
}

func TestALargeFolderOfABucketGivesTheCompanionsThatADiskWould(t *testing.T) {
	files := []string{
		"film.en.srt", "fILM.es.srt", "fr/film.srt", "Ger Subs/film.srt", "SuBs/Polish/film.srt", "Rus Sound/film.wav", "Audio/ja/film.wav", "ger/film.srt",
	}
	for n := range 1100 {
		files = append(files, fmt.Sprintf("Lecture %d.mp4", n), fmt.Sprintf("SuBs/Lecture %d.en.srt", n))
	}
	server, _ := mockBucket(t)
	library, bucket := newLibrary(t), &pagedBucket{keys: append(files, "film.mp4")}
	server.intercept(bucket.list)
	companions := func(began time.Time) (_ source.Companions, laterPages int) {
		s, err := library.Examine(source.ImportBegan(t.Context(), began), mocked)
		require.NoError(t, err)
		defer s.Close()
		found, err := s.Companions()
		require.NoError(t, err)
		bucket.mu.Lock()
		defer bucket.mu.Unlock()
		return found, bucket.laterPages
	}
	began := time.Now()
	found, pages := companions(began)
	require.Len(t, found.Subtitles.Own, 5)
	require.Equal(t, companionsOf(t, "film.mp4", slices.Clone(files)...), found)

	_, again := companions(began)
	require.Equal(t, pages, again, "an import lists a large folder once")

	bucket.mu.Lock()
	bucket.keys = append(bucket.keys, "it/film.srt")
	bucket.mu.Unlock()
	found, _ = companions(time.Now())
	require.Len(t, found.Subtitles.Own, 6, "the next import sees what was delivered before it")
}
