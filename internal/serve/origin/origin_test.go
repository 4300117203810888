package origin

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

const master = "/titles/film/master.m3u8"

// inWorld runs a test on a fake clock.
func inWorld(t *testing.T, test func(*testing.T, *world), adjust ...func(*Config)) {
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(t, adjust...)) })
}

func requireWhole(t *testing.T, reply *httptest.ResponseRecorder) {
	t.Helper()
	require.Equal(t, http.StatusOK, reply.Code, "%s", reply.Body)
	require.Equal(t, `"`+media.Sum(reply.Body.Bytes()).String()+`"`, reply.Header().Get("ETag"))
	require.Equal(t, strconv.Itoa(reply.Body.Len()), reply.Header().Get("Content-Length"))
	require.Equal(t, "*", reply.Header().Get("Access-Control-Allow-Origin"))
}

func requireRefusal(t *testing.T, status int, reply *httptest.ResponseRecorder) {
	t.Helper()
	require.Equal(t, status, reply.Code, "%s", reply.Body)
	require.Equal(t, "no-store, private, max-age=0", reply.Header().Get("Cache-Control"))
	require.Equal(t, "*", reply.Header().Get("Access-Control-Allow-Origin"))
	require.Equal(t, status == http.StatusServiceUnavailable, reply.Header().Get("Retry-After") != "")
}

func TestPlaylistsAndInitNeedNoEncodeNorMajority(t *testing.T) {
	w := newWorld(t)
	w.noMajority = true
	for path, caching := range map[string]string{
		master:                         "no-cache, private, max-age=0",
		"/titles/film/720p/index.m3u8": "public, max-age=31536000, immutable",
		"/titles/film/720p/init.mp4":   "public, max-age=31536000, immutable",
	} {
		reply := w.get(path)
		requireWhole(t, reply)
		require.Equal(t, caching, reply.Header().Get("Cache-Control"))
	}
	require.Zero(t, w.orders)
}

func TestPlaylistsAreGzippedForThoseWhoAsk(t *testing.T) {
	w := newWorld(t)
	plan := &w.titles["film"].Plan
	plan.Listed = plan.Tracks()[:3] // so that its short ladder has the same text, and is cached differently
	require.Equal(t, 1350, strings.Count(w.get("/titles/film/720p/index.m3u8").Body.String(), "#EXTINF"))
	for _, name := range []string{"720p/index.m3u8", "master-720p.m3u8", "master.m3u8", "master-360p.m3u8", "manifest.mpd"} {
		path := "/titles/film/" + name
		plain := w.get(path)
		require.Equal(t, "Accept-Encoding", plain.Header().Get("Vary"))
		for accept, want := range map[string]bool{"gzip": true, "br, GZIP;q=0.5": true, "gzip;q=0": false, "gzip; q=0.0": false, "br": false} {
			reply := w.get(path, "Accept-Encoding", accept)
			requireWhole(t, reply)
			require.Equal(t, want, reply.Header().Get("Content-Encoding") == "gzip", accept)
			for _, header := range []string{"Cache-Control", "Content-Type"} {
				require.Equal(t, plain.Header().Get(header), reply.Header().Get(header), name)
			}
			if want {
				unzip, err := gzip.NewReader(reply.Body)
				require.NoError(t, err)
				text, err := io.ReadAll(unzip)
				require.NoError(t, err)
				require.Equal(t, plain.Body.Bytes(), text)
			}
		}
		require.Equal(t, plain.Body.Bytes(), w.get(path, "Accept-Encoding", "gzip", "Range", "bytes=0-").Body.Bytes())
	}
}

func TestAdmissionTurnsAwayOnlyNewViewers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		etag := w.get(master).Header().Get("ETag")
		require.Equal(t, http.StatusNotModified, w.get(master, "If-None-Match", etag).Code)
		w.refusal = wire.NoSlots
		requireRefusal(t, http.StatusServiceUnavailable, w.get(master))
		requireRefusal(t, http.StatusServiceUnavailable, w.get(master, "If-None-Match", etag))
		for _, name := range []string{"index.m3u8", "init.mp4", "5.m4s"} {
			requireWhole(t, w.get("/titles/film/720p/"+name))
		}
	})
}

func TestNotFoundOnlyFromACurrentNode(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const path = "/titles/new/master.m3u8"
		requireRefusal(t, http.StatusNotFound, w.get(path))

		w.noMajority = true
		began := time.Now()
		requireRefusal(t, http.StatusServiceUnavailable, w.get(path))
		require.Less(t, time.Since(began), 3*time.Second)
		// These can never come to exist.
		requireRefusal(t, http.StatusNotFound, w.get("/titles/film/720p/1350.m4s"))
		requireRefusal(t, http.StatusNotFound, w.get("/titles/film/4k/0.m4s"))

		w.noMajority, w.onBarrier = false, func() { w.addTitle("new") }
		requireWhole(t, w.get(path))
	})
}

func TestMethods(t *testing.T) {
	w := newWorld(t)
	requireRefusal(t, http.StatusMethodNotAllowed, w.do(request(http.MethodPost, master)))
	preflight := w.do(request(http.MethodOptions, master))
	require.Equal(t, http.StatusNoContent, preflight.Code)
	require.Contains(t, preflight.Header().Get("Access-Control-Allow-Headers"), "CMCD-Request")
}

func TestAPageMaySendAnyHeaderButAProxys(t *testing.T) {
	asked := "traceparent,x-requested-with, cache-control,x-forwarded-for,x-wick-waited,via,*"
	allowed := newWorld(t).do(request(http.MethodOptions, master, "Access-Control-Request-Headers", asked)).Header().Get("Access-Control-Allow-Headers")
	require.Regexp(t, "Range, Traceparent, X-Requested-With, Cache-Control$", allowed)
}

func TestAnUnknownFileIsMissingOnlyUnderAValidSignature(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		folder := func(until time.Duration) string {
			return strings.TrimSuffix(w.ring.Sign("film", time.Now().Add(until)), "master.m3u8")
		}
		for _, name := range []string{"", "nothing.txt", "720p/", "720p/01.m4s", "4k/0.m4s", "../other/master.m3u8"} {
			requireRefusal(t, http.StatusNotFound, w.get(folder(time.Hour)+name))
			requireRefusal(t, http.StatusForbidden, w.get(folder(-time.Hour)+name))
			requireRefusal(t, http.StatusForbidden, w.get(strings.Replace(folder(time.Hour), "film", "other", 1)+name))
		}
	}, paid)
}

func paid(c *Config) { c.Access = Access{}.always() }

func TestPaidTitlesNeedASignature(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		signed := w.ring.Sign("film", time.Now().Add(time.Hour))
		public := newWorld(t)
		w.save(segment(3), 1)
		for _, name := range []string{"master.m3u8", "720p/index.m3u8", "720p/init.mp4", "720p/3.m4s"} {
			path := strings.Replace(signed, "master.m3u8", name, 1)
			requireRefusal(t, http.StatusForbidden, w.get("/titles/film/"+name))
			requireRefusal(t, http.StatusForbidden, w.get(strings.Replace(path, "film", "other", 1)))
			reply := w.get(path)
			requireWhole(t, reply)
			require.Equal(t, public.get("/titles/film/"+name).Body, reply.Body, "a signature changes no byte")
		}
		require.Zero(t, w.orders)

		init := strings.Replace(signed, "master.m3u8", "720p/init.mp4", 1)
		left := time.Hour - 300*time.Millisecond // the public world's encode took the rest
		time.Sleep(left - time.Minute)
		require.Equal(t, "public, max-age=60, must-revalidate, immutable", w.get(init).Header().Get("Cache-Control"))
		time.Sleep(time.Minute)
		requireRefusal(t, http.StatusForbidden, w.get(init))
	}, paid)
}

func TestNodeThatHasNotHeardOfAKeyCatchesUp(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		rotated := signing.Keyring{{ID: "0000000b", Secret: []byte("b")}}
		path := rotated.Sign("film", time.Now().Add(time.Hour))
		requireRefusal(t, http.StatusForbidden, w.get(path))
		w.noMajority = true
		requireRefusal(t, http.StatusServiceUnavailable, w.get(path))
		w.noMajority, w.onBarrier = false, func() { w.ring = rotated }
		requireWhole(t, w.get(path))
	}, paid)
}
