package source

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

// Amazon's load balancers spell out the port.
func TestARedirectThatNamesTheDefaultPortIsFollowed(t *testing.T) {
	follows := func(to string) error {
		first := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://films.example/old.mp4", nil)
		return sameOrigin(httptest.NewRequestWithContext(t.Context(), http.MethodGet, to, nil), []*http.Request{first})
	}
	require.NoError(t, follows("http://films.example/new.mp4"))
	err := follows("http://films.example:80/new.mp4")
	known.Bug(t, "use last response", func(t require.TestingT) { require.NoError(t, err) })
}

// throttled is a server that asks for a pause until some time.
type throttled struct{ until time.Time }

func (s throttled) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if left := time.Until(s.until); left > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(left/time.Second)+1))
		w.WriteHeader(http.StatusTooManyRequests)
	} else {
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("film"))
	}
	return w.Result(), nil
}

func TestAnImportWaitsForAServerThatAsksForAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLibrary(Config{})
		defer l.Close()
		l.client = &http.Client{Transport: throttled{time.Now().Add(15 * time.Second)}}
		examine := func() error {
			s, err := l.Examine(t.Context(), "http://films.example/film.mp4")
			if err == nil {
				s.Close()
			}
			return err
		}
		err := examine()
		time.Sleep(15 * time.Second)
		require.NoError(t, examine())
		known.Bug(t, "429", func(t require.TestingT) { require.NoError(t, err) })
	})
}
