package origin

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/demand"
)

const third = "/titles/film/720p/3.m4s"

func TestColdThenWarm(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fetchTime = 2 * time.Millisecond
		cold := w.get(third)
		requireWhole(t, cold)
		require.Equal(t, bodyOf(segment(3)), cold.Body.Bytes())
		require.Equal(t, "cold", cold.Header().Get("X-Wick-Start"))
		require.Equal(t, "queue;dur=0.0, encode;dur=300.0, copy;dur=0.0, commit;dur=1.2, fetch;dur=2.0, total;dur=302.0", cold.Header().Get("Server-Timing"))
		require.Equal(t, `<4.m4s>; rel="next"`, cold.Header().Get("Link"))
		require.Empty(t, w.seen)

		w.noMajority = true
		warm := w.get(third, "CMCD-Request", "bl=8000")
		requireWhole(t, warm)
		require.Equal(t, "warm", warm.Header().Get("X-Wick-Start"))
		require.Equal(t, "fetch;dur=2.0, total;dur=2.0", warm.Header().Get("Server-Timing"))
		require.Equal(t, []demand.Hint{{Buffer: 8 * time.Second}}, w.seen)
		require.Equal(t, 1, w.orders)

		w.save(segment(1349), 1)
		require.Empty(t, w.get("/titles/film/720p/1349.m4s").Header().Get("Link"))
	})
}

func TestRangesAndConditions(t *testing.T) {
	w := newWorld(t)
	w.save(segment(3), 1)
	body, whole := bodyOf(segment(3)), w.get(third)
	etag := whole.Header().Get("ETag")

	for bytes, want := range map[string][]byte{"0-": body, "5-9": body[5:10], "-4": body[len(body)-4:], "1090-50000": body[1090:]} {
		reply := w.get(third, "Range", "bytes="+bytes, "If-Range", etag)
		require.Equal(t, http.StatusPartialContent, reply.Code)
		require.Equal(t, want, reply.Body.Bytes())
		require.Equal(t, etag, reply.Header().Get("ETag"))
	}
	requireWhole(t, w.get(third, "Range", "bytes=5-9", "If-Range", `"stale"`))
	require.Equal(t, body[5:10], w.get(third, "Range", "Bytes=5-9").Body.Bytes())
	requireWhole(t, w.get(third, "Range", "seconds=1-2"))
	requireWhole(t, w.get(third, "Range", "seconds=1-2", "If-None-Match", `"stale"`))
	for _, condition := range []string{"Accept", "If-None-Match"} {
		head := w.do(request(http.MethodHead, third, "Range", "bytes=5-9", condition, `"stale"`))
		require.Equal(t, []any{http.StatusOK, whole.Header().Get("Content-Length")}, []any{head.Code, head.Header().Get("Content-Length")})
	}
	requireRefusal(t, http.StatusRequestedRangeNotSatisfiable, w.get(third, "Range", "bytes=99999-"))
	requireRefusal(t, http.StatusRequestedRangeNotSatisfiable, w.get(third, "Range", "bytes=-0"))
	requireRefusal(t, http.StatusPreconditionFailed, w.get(third, "If-Match", `"stale"`))
	require.Equal(t, http.StatusNotModified, w.get(third, "If-None-Match", etag).Code)

	head := w.do(request(http.MethodHead, third))
	require.Equal(t, whole.Header().Get("Content-Length"), head.Header().Get("Content-Length"))
	require.Zero(t, head.Body.Len())
}

func TestSlowEncodeIsWaitedForUpToTheHold(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.encodeTime = time.Hour
		began := time.Now()
		requireRefusal(t, http.StatusServiceUnavailable, w.get(third))
		require.Equal(t, 30*time.Second, time.Since(began))
		w.encodeTime = 29 * time.Second
		requireWhole(t, w.get(third))
	})
}

func TestNoMajorityIsRefusedWithinThreeSeconds(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.noMajority, w.down, w.fetchTime = true, 1, 800*time.Millisecond
		w.save(segment(4), 1)
		for _, path := range []string{third, "/titles/film/720p/4.m4s"} {
			began := time.Now()
			reply := w.get(path)
			requireRefusal(t, http.StatusServiceUnavailable, reply)
			require.Contains(t, reply.Body.String(), "majority")
			require.Less(t, time.Since(began), 3*time.Second)
		}
	})
}

func TestUnreachableCopies(t *testing.T) {
	t.Run("that repair has moved are followed", func(t *testing.T) {
		w := newWorld(t)
		w.save(segment(3), 1)
		w.down, w.onFetch = 1, func() { w.save(segment(3), 2) }
		requireWhole(t, w.get(third))
		require.Zero(t, w.rebuilds)
	})
	t.Run("are rebuilt", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			w.save(segment(3), 1)
			w.down = 1
			reply := w.get(third)
			requireWhole(t, reply)
			require.Equal(t, 1, w.rebuilds)
			require.Equal(t, "warm", reply.Header().Get("X-Wick-Start"))
			require.Contains(t, reply.Header().Get("Server-Timing"), "encode;dur=300.0")
		})
	})
	t.Run("are not rebuilt in a tight loop", func(t *testing.T) {
		inWorld(t, func(t *testing.T, w *world) {
			w.down, w.encodeTime = 9, 0
			requireRefusal(t, http.StatusServiceUnavailable, w.get(third))
			synctest.Wait()
			require.LessOrEqual(t, w.rebuilds, int(hold/rebuildPause)+1)
		})
	})
}

func TestFailures(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const cause = "read https://secret.example/secret.mp4"
		for err, status := range map[error]int{
			&demand.FailedError{Reason: cause}:              http.StatusInternalServerError,
			fmt.Errorf("%w: %s", demand.ErrNoWorker, cause): http.StatusServiceUnavailable,
			errors.New(cause):                               http.StatusServiceUnavailable,
		} {
			w.encodeErr = err
			reply := w.get(third)
			requireRefusal(t, status, reply)
			require.NotContains(t, reply.Body.String(), "secret")
			require.Equal(t, "text/plain; charset=utf-8", reply.Header().Get("Content-Type"))
		}
	})
}

func TestAViewerIsHeldPast30SecondsOnlyWhileItWaitsForASlot(t *testing.T) {
	for _, c := range []struct{ queued, encode, answered time.Duration }{
		{0, time.Minute, hold},
		{40 * time.Second, time.Minute, 40*time.Second + fetchGrace},
		{29 * time.Second, 32 * time.Second, 32 * time.Second}, // its bytes are on their way
		{40 * time.Second, 43 * time.Second, 43 * time.Second},
		{time.Hour, time.Minute, time.Minute},
		{time.Hour, time.Hour, holdForSlot},
	} {
		inWorld(t, func(t *testing.T, w *world) {
			began := time.Now()
			w.queuedUntil, w.encodeTime = began.Add(c.queued), c.encode
			reply := w.get(third)
			require.InDelta(t, c.answered, time.Since(began), float64(time.Second))
			if c.answered == c.encode {
				requireWhole(t, reply)
			} else {
				requireRefusal(t, http.StatusServiceUnavailable, reply)
				require.Contains(t, reply.Body.String(), "not ready in time")
			}
		})
	}
}
