package origin

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/demand"
)

// timeStart requires a saved segment from holder 1, and returns how long it took.
func timeStart(t *testing.T, w *world, cmcd string) time.Duration {
	w.save(segment(3), 1)
	began := time.Now()
	reply := w.get(third, "CMCD-Request", cmcd)
	requireWhole(t, reply)
	require.Equal(t, bodyOf(segment(3)), reply.Body.Bytes())
	return time.Since(began).Round(10 * time.Millisecond)
}

func TestStartDoesNotWaitOutSilentHolders(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.down, w.silence = 1, 5*time.Second
		require.Equal(t, stuckAfter+w.encodeTime, timeStart(t, w, "su"))
		require.Equal(t, stuckAfter+rebuildPause+w.encodeTime, timeStart(t, w, "bl=9000"), "a viewer with a buffer can wait")

		w.silence = 300 * time.Millisecond
		require.Equal(t, stuckAfter+w.encodeTime, timeStart(t, w, "su"), "the encode outlives the read")
	})
}

func TestStartWhoseRecordCameLateIsRemadeAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.down, w.silence, w.remakes, w.lookUpTime = 1, 5*time.Second, true, 550*time.Millisecond
		began := time.Now()
		requireWhole(t, w.get(third, "CMCD-Request", "su"))
		require.Equal(t, w.lookUpTime+w.encodeTime, time.Since(began))
	})
}

func TestSlowHolderStillWins(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fetchTime = 250 * time.Millisecond
		require.Equal(t, w.fetchTime, timeStart(t, w, "bl=9000"))
		require.Zero(t, w.rebuilds)
		require.Equal(t, w.fetchTime, timeStart(t, w, "su"))

		w.encodeErr, w.fetchTime = demand.ErrNoWorker, 2*time.Second
		require.Equal(t, w.fetchTime, timeStart(t, w, "su"), "an encode that fails does not end the read")
	})
}

func TestStartIsRemadeHereWithoutACoordinator(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.down, w.silence, w.noMajority, w.remakes = 1, 5*time.Second, true, true
		require.Equal(t, stuckAfter+w.encodeTime, timeStart(t, w, "su"))
		require.Equal(t, 1, w.remembered)

		w.remakes = false
		began := time.Now()
		requireRefusal(t, http.StatusServiceUnavailable, w.get(third, "CMCD-Request", "su"))
		require.Equal(t, demand.RefuseAfter, time.Since(began))
	})
}

func TestAWarmStartOverABadLinkIsInTimeOrRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.fetchTime, w.trickles, w.remakes = 4*time.Second, true, true
		require.LessOrEqual(t, timeStart(t, w, "su"), promised[true])
		require.Equal(t, w.fetchTime, timeStart(t, w, "bl=9000"), "a viewer with a buffer can wait")

		w.encodeTime = time.Minute
		began := time.Now()
		requireRefusal(t, http.StatusServiceUnavailable, w.get(third, "CMCD-Request", "su"))
		require.Less(t, time.Since(began), promised[false])
		time.Sleep(retryWithin)
	})
}

func TestAStartWhoseRecordComesLateIsStillAnsweredInTime(t *testing.T) {
	// Package demand holds a start for up to 2.875 s.
	for record := 2 * time.Second; record <= 2875*time.Millisecond; record += 25 * time.Millisecond {
		for fetch, status := range map[time.Duration]int{20 * time.Millisecond: http.StatusOK, time.Second: http.StatusServiceUnavailable} {
			for _, cmcd := range []string{"su", ""} {
				inWorld(t, func(t *testing.T, w *world) {
					w.encodeTime, w.fetchTime, w.trickles, w.knowsStarts = record, fetch, true, cmcd == ""
					began := time.Now()
					require.Equal(t, status, w.get(third, "CMCD-Request", cmcd).Code, "a record after %v", record)
					require.Less(t, time.Since(began), promised[false], "a record after %v", record)
					time.Sleep(retryWithin)
				})
			}
		}
	}
	inWorld(t, func(t *testing.T, w *world) {
		w.encodeTime, w.fetchTime, w.trickles = demand.RefuseAfter, time.Second, true
		requireWhole(t, w.get(third)) // it may be playing on
	})
}
