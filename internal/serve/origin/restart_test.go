package origin

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/sleep"
)

func newRestartedWorld(t *testing.T, leaseAfter time.Duration) *world {
	return newStartedWorld(t, time.Now(), leaseAfter)
}

// newStartedWorld is a node whose process has just begun. After a crash, inPlace is zero.
func newStartedWorld(t *testing.T, inPlace time.Time, leaseAfter time.Duration, options ...func(*Config)) *world {
	restarted := time.Now()
	return newWorld(t, append(options, func(cfg *Config) {
		cfg.Restarted = inPlace
		cfg.AwaitReadLease = func(_ context.Context, until time.Time) error {
			time.Sleep(min(time.Until(until), leaseAfter-time.Since(restarted)))
			if time.Since(restarted) < leaseAfter {
				return ErrCatchingUp
			}
			return nil
		}
	})...)
}

func TestOnlyAStartIsRefusedWhileARestartedNodeGetsItsLease(t *testing.T) {
	const playingOn = "/titles/film/720p/7.m4s"
	for name, c := range map[string]struct {
		path, cmcd string
		leaseAfter time.Duration
		status     int
		within     time.Duration
	}{
		"a viewer with a buffer":    {playingOn, "bl=20000", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"one who still fills it":    {playingOn, "su,bl=4000", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"one who says nothing":      {playingOn, "", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"one who has stalled":       {playingOn, "bs,su", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"one who changes rungs":     {"/titles/film/720p/index.m3u8", "", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"a seek that says so":       {playingOn, "su", 4 * time.Second, http.StatusServiceUnavailable, time.Second},
		"an opening":                {"/titles/film/720p/0.m4s", "", 4 * time.Second, http.StatusServiceUnavailable, time.Second},
		"a new viewer":              {"/titles/film/master.m3u8", "", 4 * time.Second, http.StatusServiceUnavailable, time.Second},
		"a node that stays cut off": {playingOn, "bl=20000", time.Hour, http.StatusServiceUnavailable, restartWithin},
	} {
		synctest.Test(t, func(t *testing.T) {
			restarted, w := time.Now(), newRestartedWorld(t, c.leaseAfter)
			require.Equal(t, c.status, w.get(c.path, waitedHeader, "5000", "CMCD-Request", c.cmcd).Code, name)
			require.LessOrEqual(t, time.Since(restarted), c.within, name)
		})
	}
}

func TestAWarmStartAtARestartedNodeIsAnsweredInTime(t *testing.T) {
	for agent, want := range map[string]int{"tv/1": http.StatusServiceUnavailable, "Lavf/61": http.StatusTemporaryRedirect} {
		synctest.Test(t, func(t *testing.T) {
			began, w := time.Now(), newRestartedWorld(t, 2*time.Second)
			w.save(segment(0), 1)
			reply := w.get("/titles/film/720p/0.m4s", "User-Agent", agent)
			require.LessOrEqual(t, time.Since(began), promised[true])
			require.Equal(t, want, reply.Code)
			require.NotEmpty(t, reply.Header().Get("Retry-After"))
		})
	}
}

func TestAColdStartAtARestartedNodeHasItsWholeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, http.StatusOK, newRestartedWorld(t, 2*time.Second).get("/titles/film/720p/0.m4s").Code)
	})
}

// The ledger has no log of its own, so a node that starts may learn only later of what was saved long before.
func TestAWarmStartIsAnsweredInTimeThoughTheLedgerIsStillReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, w := time.Now(), newRestartedWorld(t, 2*time.Second)
		time.AfterFunc(500*time.Millisecond, func() { w.save(segment(0), 1) })
		requireRefusal(t, http.StatusServiceUnavailable, w.get("/titles/film/720p/0.m4s"))
		require.LessOrEqual(t, time.Since(began), promised[true])
	})
}

func TestAWarmStartIsAnsweredInTimeThoughItsLeaseLeavesNoneForTheRead(t *testing.T) {
	for read, want := range map[time.Duration]int{50 * time.Millisecond: http.StatusOK, 300 * time.Millisecond: http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			began, w := time.Now(), newRestartedWorld(t, 800*time.Millisecond)
			w.save(segment(0), 1)
			w.fetchTime = read
			require.Equal(t, want, w.get("/titles/film/720p/0.m4s", "CMCD-Request", "su").Code)
			require.LessOrEqual(t, time.Since(began), promised[true])
			time.Sleep(time.Second) // the read goes on
		})
	}
}

func TestAPollForSteeringIsNoStartAtARestartedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newRestartedWorld(t, 4*time.Second)
		require.Equal(t, http.StatusOK, w.get("/titles/film/steering.json").Code)
	})
}

func TestNoPlayerIsDroppedWhileANodeGetsItsLeaseAfterACrash(t *testing.T) {
	for _, c := range []struct {
		file, header, value string
		status              int
	}{
		{"720p/0.m4s", "User-Agent", "Lavf/61", http.StatusTemporaryRedirect},
		{"720p/0.m4s", "User-Agent", "Mozilla/5.0", http.StatusTemporaryRedirect},
		{"720p/1.m4s?CMCD=su", "User-Agent", "Mozilla/5.0", http.StatusTemporaryRedirect},
		{"720p/0.m4s", "CMCD-Request", "bl=3500", http.StatusOK},
		{"720p/0.m4s", "User-Agent", "tv/1", http.StatusServiceUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newStartedWorld(t, time.Time{}, 1200*time.Millisecond)
			w.save(segment(0), 1)
			w.save(segment(1), 1)
			require.Equal(t, c.status, w.get("/titles/film/"+c.file, c.header, c.value).Code, c)
		})
	}
}

func TestARefusalForWantOfAFirstLeaseHasAFifthOfItsTimeToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, w := time.Now(), newStartedWorld(t, time.Time{}, time.Hour)
		w.save(segment(0), 1)
		requireRefusal(t, http.StatusServiceUnavailable, w.get("/titles/film/720p/0.m4s"))
		require.LessOrEqual(t, time.Since(began), promised[true]*4/5)
	})
}

func TestAStartOfASegmentThatWasSavedWhileItsNodeWasDownIsAnsweredInASecond(t *testing.T) {
	for name, c := range map[string]struct {
		path        string
		answerAfter time.Duration
		status      int
		within      time.Duration
	}{
		"a saved segment":        {"/titles/film/720p/0.m4s", 400 * time.Millisecond, http.StatusServiceUnavailable, promised[true]},
		"an unsaved one":         {"/titles/film/480p/0.m4s", 400 * time.Millisecond, http.StatusOK, promised[false]},
		"and nobody who answers": {"/titles/film/480p/0.m4s", time.Hour, http.StatusOK, promised[false]},
	} {
		synctest.Test(t, func(t *testing.T) {
			other := newWorld(t)
			other.save(segment(0), 1)
			began := time.Now()
			w := newStartedWorld(t, time.Time{}, 2*time.Second, func(cfg *Config) {
				cfg.WarmElsewhere = func(ctx context.Context, path string) bool {
					return sleep.For(ctx, c.answerAfter) && other.SeemsWarm(path)
				}
			})
			time.AfterFunc(1900*time.Millisecond, func() { w.save(segment(0), 1) }) // as it catches up
			require.Equal(t, c.status, w.get(c.path).Code, name)
			require.LessOrEqual(t, time.Since(began), c.within, name)
		})
	}
}

func TestAWarmStartThatNoOtherNodeTellsOfIsAnsweredInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, w := time.Now(), newStartedWorld(t, time.Time{}, 2*time.Second)
		time.AfterFunc(1900*time.Millisecond, func() { w.save(segment(0), 1) }) // as it catches up
		w.get("/titles/film/720p/0.m4s")
		known.Excess(t, time.Since(began), promised[true], promised[false])
	})
}
