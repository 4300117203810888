package source_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

type interceptor = func(http.ResponseWriter, *http.Request) bool

func answer(status int) interceptor {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(status)
		return true
	}
}

func silence(_ http.ResponseWriter, r *http.Request) bool {
	<-r.Context().Done()
	return true
}

func redirect(w http.ResponseWriter, r *http.Request) bool {
	http.Redirect(w, r, "https://"+r.Host, http.StatusTemporaryRedirect) // another origin, which is not followed
	return true
}

// maintenance sends readers to a page of the server's own.
func maintenance(w http.ResponseWriter, r *http.Request) bool {
	if r.URL.Path == "/soon.html" {
		http.ServeContent(w, r, "soon.html", time.Time{}, strings.NewReader("\uFEFF"+soon))
	} else {
		http.Redirect(w, r, "/soon.html", http.StatusFound)
	}
	return true
}

const soon = "<p>Back soon</p>"

func pageInPlace(w http.ResponseWriter, _ *http.Request) bool {
	_, _ = w.Write([]byte(soon))
	return true
}

func ignoreRange(_ http.ResponseWriter, r *http.Request) bool {
	r.Header.Del("Range")
	return false
}

func breakOff(w http.ResponseWriter, r *http.Request) bool {
	var first, last int
	_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, min(last, len(content)-1), len(content)))
	w.WriteHeader(http.StatusPartialContent)
	_, _ = w.Write(content[first : first+100])
	w.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

func TestBriefFaultsAreWaitedOut(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]interceptor{
		"503": answer(503), "429": answer(429), "500": answer(500), "silence": silence, "a broken reply": breakOff,
		"a temporary redirect": redirect, "the whole file": ignoreRange,
	} {
		for when, faulty := range map[string]func(int64, time.Duration) bool{
			"for 2 s":      func(_ int64, since time.Duration) bool { return since < 1900*time.Millisecond },
			"now and then": func(request int64, _ time.Duration) bool { return request%5 == 0 },
		} {
			t.Run(name+" "+when, func(t *testing.T) {
				t.Parallel()
				server := newServer(t)
				record := examine(t, server.url)
				var requests atomic.Int64
				began := time.Now()
				server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					return faulty(requests.Add(1), time.Since(began)) && fault(w, r)
				})
				requireContent(t, open(t, newLibrary(t), record))
				assert.Less(t, requests.Load(), int64(60), "tries are spaced out")
			})
		}
	}
}

func TestAPageOfMaintenanceIsNoChangeOfTheFile(t *testing.T) {
	t.Parallel()
	for _, fault := range []interceptor{maintenance, pageInPlace} {
		for _, offset := range []int64{0, int64(len(content) - 1)} {
			server := newServer(t)
			record := examine(t, server.url)
			var requests atomic.Int64
			server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
				faulty := r.URL.Path == "/soon.html" || requests.Add(1) <= 3
				return faulty && fault(w, r)
			})
			got := make([]byte, 1)
			_, err := open(t, newLibrary(t), record).ReadAt(got, offset)
			require.NoError(t, err)
			assert.Equal(t, content[offset], got[0])
		}
	}
}

func TestFaultsAreToldApart(t *testing.T) {
	t.Parallel()
	for cause, c := range map[string]struct {
		fault interceptor
		kind  error
	}{
		"403":             {answer(403), encode.ErrSourceUnavailable},
		"404":             {answer(404), encode.ErrSource},
		"503":             {answer(503), encode.ErrSourceUnavailable},
		"does not answer": {silence, encode.ErrSourceUnavailable},
		"does not serve byte ranges": {func(w http.ResponseWriter, _ *http.Request) bool {
			_, _ = w.Write(content)
			return true
		}, encode.ErrSourceUnavailable},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			server := newServer(t)
			record := examine(t, server.url+"?key=hush")
			server.intercept(c.fault)
			_, err := readAll(open(t, newLibrary(t), record))
			require.ErrorIs(t, err, c.kind)
			require.ErrorContains(t, err, cause)
			require.NotContains(t, err.Error(), "hush")
		})
	}
}

func TestWholeFileIsTakenForARangeThatCoversIt(t *testing.T) {
	small := content[:50_000]
	for _, statesLength := range []bool{true, false} {
		server := newServer(t)
		server.put(small)
		server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			var first, last int
			_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
			if first > 0 || last < len(small)-1 {
				return false
			}
			w.Header().Set("ETag", server.tag)
			if statesLength {
				w.Header().Set("Content-Length", fmt.Sprint(len(small)))
			}
			_, _ = w.Write(small)
			return true
		})
		data, err := readAll(open(t, newLibrary(t), examine(t, server.url)))
		require.NoError(t, err)
		require.Equal(t, small, data)
	}
}

func TestShortReplyIsReadOn(t *testing.T) {
	server := newServer(t)
	whole := examine(t, server.url)
	server.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		var first, last int
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+400_000)))
		return false
	})
	require.Equal(t, whole, examine(t, server.url))
	requireContent(t, open(t, newLibrary(t), whole))
}

// claim answers any range of a file of zeros that it says has some size.
func claim(size int64) interceptor {
	zeros := make([]byte, 4*mib)
	return func(w http.ResponseWriter, r *http.Request) bool {
		var first, last int64
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, size))
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write(zeros[:last-first+1])
		return true
	}
}

func TestStatedSizeSetsNoAllocation(t *testing.T) {
	server := newServer(t)
	for cause, fault := range map[string]interceptor{
		"larger than 16 TiB": claim(math.MaxInt64),
		"larger than 16":     claim(16<<40 + 1),
		"empty": func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Content-Range", "bytes */-5000000000")
			return answer(http.StatusRequestedRangeNotSatisfiable)(w, r)
		},
		"does not serve byte ranges": func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("Content-Length", fmt.Sprint(int64(1<<50)))
			return answer(http.StatusOK)(w, r)
		},
	} {
		server.intercept(fault)
		_, err := newLibrary(t).Examine(t.Context(), server.url)
		require.ErrorIs(t, err, encode.ErrSource)
		require.ErrorContains(t, err, cause)
	}

	// The largest file that is allowed is read for a while.
	ctx, stop := context.WithCancel(t.Context())
	var requests atomic.Int64
	largest := claim(16 << 40)
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if requests.Add(1) == 10 {
			stop()
		}
		return largest(w, r)
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := newLibrary(t).Examine(ctx, server.url)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64*mib))
}

func TestMissingFileAndMissingFolder(t *testing.T) {
	p, l := newPath(t), newLibrary(t)
	record := examine(t, p.name)
	requireContent(t, open(t, l, record))
	folder := filepath.Dir(p.name)
	for _, change := range []func() error{
		func() error { return os.Remove(p.name) },
		func() error { return os.Remove(folder) },
		func() error { return os.Mkdir(folder, 0o700) },
	} {
		require.NoError(t, change())
		_, err := readAll(open(t, l, record))
		require.ErrorIs(t, err, encode.ErrSourceUnavailable)
		require.NotErrorIs(t, err, encode.ErrSource)
		_, err = l.Examine(t.Context(), p.name)
		require.ErrorIs(t, err, encode.ErrSource, "an import knows of no file that may come back")
	}
}

// abandon begins so many reads of each source, sees them wait, and closes them.
func abandon(t *testing.T, l *source.Library, each int, records ...media.Source) {
	var reads sync.WaitGroup
	var sources []*source.Source
	for _, record := range records {
		for range each {
			s := open(t, l, record)
			require.False(t, s.Waiting())
			sources = append(sources, s)
			reads.Go(func() {
				_, err := readAll(s)
				assert.ErrorIs(t, err, context.Canceled)
			})
		}
	}
	for _, s := range sources {
		require.Eventually(t, s.Waiting, 5*time.Second, time.Millisecond)
	}
	for _, s := range sources {
		s.Close()
	}
	reads.Wait()
}

func TestSilentServerIsAskedOnceForAll(t *testing.T) {
	server := newServer(t)
	record := examine(t, server.url)
	var open atomic.Int64
	server.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		assert.LessOrEqual(t, open.Add(1), int64(4))
		defer open.Add(-1)
		return silence(w, r)
	})
	abandon(t, newLibrary(t), 50, record)
}

func TestHungMountHoldsFewThreads(t *testing.T) {
	healthy := newPath(t)
	record := examine(t, healthy.name)
	var stuck atomic.Int64
	thaw := make(chan struct{})
	l := libraryWith(t, source.Config{OpenFile: func(path string) (source.File, error) {
		if path != healthy.name {
			stuck.Add(1)
			<-thaw
		}
		return os.Open(healthy.name)
	}})
	var hung []media.Source
	for i := range 300 {
		record.Location = fmt.Sprintf("/proc/hung/%d.mp4", i) // on another mount than the healthy file
		hung = append(hung, record)
	}
	record.Location = healthy.name

	abandon(t, l, 50, hung[0])
	require.EqualValues(t, 4, stuck.Load())
	abandon(t, l, 1, hung...)
	require.EqualValues(t, 128, stuck.Load())
	if runtime.GOOS == "linux" {
		requireContent(t, open(t, l, record))
	}
	close(thaw)
	requireContent(t, open(t, l, hung[0]))
}

func TestLendServesOnlyItsSecretPath(t *testing.T) {
	url, stop, err := open(t, newLibrary(t), examine(t, newPath(t).name)).Lend()
	require.NoError(t, err)
	defer stop()
	for path, size := range map[string]int{url: len(content), url[:len(url)-1]: len("404 page not found\n")} {
		reply, err := http.Get(path)
		require.NoError(t, err)
		body, err := io.ReadAll(reply.Body)
		reply.Body.Close()
		require.NoError(t, err)
		require.Equal(t, size, len(body))
	}
}

func TestABanOnATitlesSourceMayPassButRefusesAnImport(t *testing.T) {
	t.Parallel()
	p := newPath(t)
	record := examine(t, p.name)
	var banned atomic.Bool
	l := libraryWith(t, source.Config{OpenFile: func(name string) (source.File, error) {
		if banned.Load() {
			return nil, &os.PathError{Op: "open", Path: name, Err: syscall.EACCES}
		}
		return os.Open(name)
	}})
	banned.Store(true)
	_, err := readAll(open(t, l, record))
	require.ErrorIs(t, err, encode.ErrSourceUnavailable)
	require.NotErrorIs(t, err, encode.ErrSource)
	require.ErrorContains(t, err, "permission denied")
	_, err = l.Examine(t.Context(), p.name)
	require.ErrorIs(t, err, encode.ErrSource)
	banned.Store(false)
	requireContent(t, open(t, l, record))
}
