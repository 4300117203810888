package origin

import (
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

func TestAnUnreadyNodeHangsUpOnlyOnWhatTheFrontCanSendElsewhere(t *testing.T) {
	const fromFront = retriesHeader + ": 425\r\n"
	inWorld(t, func(t *testing.T, w *world) {
		p, began := serveOnPipes(t, w, 0), time.Now()
		_, unsaved := large(2)
		underWay, held, direct := dawdle(w, p, 1, fromFront), p.dial(getText(unsaved, fromFront)), p.dial(getText(unsaved, ""))
		synctest.Wait()
		w.HandBackAll()

		answer, err := io.ReadAll(held)
		require.NoError(t, err)
		require.Empty(t, answer)
		require.Zero(t, time.Since(began))
		requireSegmentOn(t, underWay, 1, 0)
		requireSegmentOn(t, direct, 2, 0)
	})
}

func TestARequestThroughTheCacheWaitsForNoEncode(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		requireRefusal(t, http.StatusGatewayTimeout, w.get(third, onlySavedHeader, "1"))
		require.Zero(t, w.orders)
		w.save(segment(3), 1)
		requireWhole(t, w.get(third, onlySavedHeader, "1"))
	})
}

func TestARefusalCountsTheTimeOnOtherNodes(t *testing.T) {
	for waited, left := range map[string]time.Duration{"1300": 1200 * time.Millisecond, "99000": 500 * time.Millisecond, "-5": demand.RefuseAfter, "x": demand.RefuseAfter} {
		inWorld(t, func(t *testing.T, w *world) {
			w.noMajority = true
			began := time.Now()
			requireRefusal(t, http.StatusServiceUnavailable, w.get(third, waitedHeader, waited))
			require.Equal(t, left, time.Since(began))
		})
	}
}

func TestAStartThatComesFromAnotherNodeJustBeforeItsDeadlineKeepsIt(t *testing.T) {
	const opening, usualGrace = "/titles/film/720p/0.m4s", 500 * time.Millisecond
	for name, c := range map[string]struct {
		path, waited string
		left         time.Duration
	}{
		"a first segment":               {opening, "2400", 100 * time.Millisecond},
		"one that is due":               {opening, "2700", 0},
		"a player that says so":         {third + "?CMCD=su", "2400", 100 * time.Millisecond},
		"a viewer who may be watching":  {third, "2400", usualGrace},
		"a start that is late whatever": {opening, "3100", usualGrace},
	} {
		inWorld(t, func(t *testing.T, w *world) {
			w.startsAreSlow = true
			began := time.Now()
			requireRefusal(t, http.StatusServiceUnavailable, w.get(c.path, waitedHeader, c.waited))
			require.Equal(t, c.left, time.Since(began), name)
		})
	}
}

func TestARefusalCountsTheTimeOnANodeThatHandedTheRequestBack(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Hour} {
		inWorld(t, func(t *testing.T, w *world) {
			w.startsAreSlow = true
			send := func(path string, ago time.Duration) {
				arrived := strconv.FormatInt(time.Now().Add(skew-ago).UnixMilli(), 10)
				w.get(path, retriesHeader, "425", arrivedHeader, arrived, waitedHeader, "0")
			}
			refusedAfter := func(ago time.Duration) time.Duration {
				send(master, 0)
				began := time.Now().Add(-ago)
				send(third, ago)
				return time.Since(began)
			}
			require.Equal(t, demand.RefuseAfter, refusedAfter(0))
			require.Equal(t, demand.RefuseAfter, refusedAfter(outOfTouch))

			skew -= time.Hour // the front's clock is set back
			for range 41 {
				time.Sleep(time.Second)
				send(master, 0)
			}
			require.Equal(t, demand.RefuseAfter, refusedAfter(0))
		})
	}
}
