package origin

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

func TestNewViewersAreLedToTheNewestRevision(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addTitle("film~2")
		signed := strings.TrimSuffix(w.ring.Sign("film", time.Now().Add(time.Hour)), "film/master.m3u8")
		for _, root := range []string{"/titles/", signed} {
			for name, target := range map[string]string{"master.m3u8": "master.m3u8", "manifest.mpd": "based-manifest.mpd"} {
				reply := w.get(root + "film/" + name)
				require.Equal(t, http.StatusFound, reply.Code)
				require.Equal(t, "../film~2/"+target, reply.Header().Get("Location"))
				require.Equal(t, neverStore, reply.Header()["Cache-Control"])
				requireWhole(t, w.get(root+"film~2/"+target))
			}
			for _, name := range []string{"based-manifest.mpd", "based-manifest-480p.mpd"} {
				require.Contains(t, w.get(root+"film~2/"+name).Body.String(), `media="../film~2/$RepresentationID$/`)
			}
			for _, name := range []string{"manifest.mpd", "manifest-480p.mpd"} {
				require.Contains(t, w.get(root+"film~2/"+name).Body.String(), `media="$RepresentationID$/`, "as it always has")
			}
			requireWhole(t, w.get(root+"film/master-480p.m3u8"))
			for _, id := range []string{"film", "film~2"} {
				reply := w.get(root + id + "/720p/3.m4s")
				requireWhole(t, reply)
				require.Equal(t, "title:film", reply.Header().Get("Cache-Tag"))
			}
		}
		requireRefusal(t, http.StatusForbidden, w.get(signed+"other/master.m3u8"))
	})
}

func TestATitlePlaysOnlyWhileItIsAvailable(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		film, now := w.titles["film"], time.Now()
		refused := func() {
			t.Helper()
			for _, path := range []string{third, "/titles/film/720p/index.m3u8", w.ring.Sign("film", now.Add(24*time.Hour))} {
				requireRefusal(t, http.StatusNotFound, w.get(path))
			}
		}
		film.Availability = media.Availability{From: media.DateOf(now.Add(time.Minute)), Until: media.DateOf(now.Add(2 * time.Minute))}
		w.save(segment(3), 1)
		refused()
		time.Sleep(time.Minute)
		require.Equal(t, "public, max-age=60, must-revalidate, immutable", w.get(third).Header().Get("Cache-Control"))

		w.onFetch = func() { film.Withdrawn = true }
		requireRefusal(t, http.StatusNotFound, w.get("/titles/film/720p/4.m4s"))
		refused()
		w.onFetch, w.onBarrier = func() {}, func() { film.Withdrawn = false } // a release that this node had yet to hear of
		requireWhole(t, w.get(third))
		time.Sleep(time.Minute)
		refused()
	})
}

func TestAnEncodeThatFailsForADeletionGives404(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.encodeErr = &demand.FailedError{Reason: "the title was deleted"}
		w.onBarrier = func() { delete(w.titles, "film") } // which this node had yet to hear of
		requireRefusal(t, http.StatusNotFound, w.get(third))
	})
}

func TestADeletionThatThisNodeCannotHearOfIsNotBlamedOnTheSource(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.encodeErr = &demand.FailedError{Reason: "the title was deleted"}
		requireRefusal(t, http.StatusServiceUnavailable, w.get(third))
	})
}

func TestEverySetbackIsReported(t *testing.T) {
	var heard []string
	inWorld(t, func(t *testing.T, w *world) {
		ask := func(path string, patience time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			w.do(request(http.MethodGet, path, "CMCD-Request", "su").WithContext(ctx))
		}
		ask("/titles/unknown/master.m3u8", time.Minute)
		ask("/titles/film/720p/1.m4s", time.Minute)
		w.encodeTime = 5 * time.Second
		ask("/titles/film/720p/2.m4s", time.Second)
		require.Empty(t, heard)

		ask("/titles/film/720p/3.m4s", 4*time.Second)
		ask("/titles/other/720p/4.m4s", time.Minute)
		w.encodeErr = &demand.FailedError{Reason: "/masters/secret.mov is gone"}
		ask("/titles/film/720p/5.m4s", time.Minute)
		require.Equal(t, []string{
			"film: the segment was not ready in time",
			"other: a cold start took more than 3s",
			"film: the segment can't be made from the title's source",
		}, heard)
		time.Sleep(retryWithin)
	}, func(c *Config) {
		c.OnSetback = func(cause string, id media.TitleID) { heard = append(heard, string(id)+": "+cause) }
	})
}

func TestOnlyANodeThatIsOutOfTouchHandsARequestBack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.save(segment(3), 1)
		w.fetchTime, w.encodeTime = time.Second, time.Minute
		requireWhole(t, w.get(third, retriesHeader, "425"))
		synctest.Wait()
		w.noMajority = true
		requireWhole(t, w.get(third))
		for _, path := range []string{third, "/titles/film/720p/4.m4s"} {
			began := time.Now()
			require.Equal(t, http.StatusTooEarly, w.get(path, retriesHeader, "425").Code)
			require.Equal(t, handBackAfter, time.Since(began))
		}
	})
}

func TestNothingIsAnsweredFromALedgerInDoubt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.save(segment(3), 1)
		signed := w.ring.Sign("film", time.Now().Add(time.Hour))
		w.unvouched = ErrCatchingUp
		for _, path := range []string{master, third, signed, "/titles/unknown/master.m3u8"} {
			requireRefusal(t, http.StatusServiceUnavailable, w.get(path))
		}

		w.unvouched, w.onFetch = nil, func() { w.unvouched = ErrAwaitsRestore }
		requireRefusal(t, http.StatusServiceUnavailable, w.get(third))
		w.unvouched, w.onBarrier = nil, func() { w.addTitle("new"); w.unvouched = ErrAwaitsRestore }
		requireRefusal(t, http.StatusServiceUnavailable, w.get("/titles/new/master.m3u8"))
	})
}

func TestANodeThatFallsBehindDuringARequestStillRefusesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		w := newWorld(t, func(c *Config) {
			c.AwaitReadLease = func(_ context.Context, until time.Time) error {
				if time.Since(began) < time.Second {
					return nil
				}
				time.Sleep(time.Until(until))
				return ErrCatchingUp
			}
		})
		w.noMajority = true
		require.Equal(t, http.StatusServiceUnavailable, w.get(third).Code)
		require.Equal(t, demand.RefuseAfter, time.Since(began))
	})
}
