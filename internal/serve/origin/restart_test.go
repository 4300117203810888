package origin

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStartIsRefusedWhileARestartedNodeGetsItsLease(t *testing.T) {
	const playingOn = "/titles/film/720p/7.m4s"
	for name, c := range map[string]struct {
		path, cmcd string
		leaseAfter time.Duration
		status     int
		within     time.Duration
	}{
		"a viewer with a buffer":    {playingOn, "bl=20000", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"one who says nothing":      {playingOn, "", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"one who has stalled":       {playingOn, "bs,su", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"one who changes rungs":     {"/titles/film/720p/index.m3u8", "", 4 * time.Second, http.StatusOK, 5 * time.Second},
		"a seek that says so":       {playingOn, "su", 4 * time.Second, http.StatusServiceUnavailable, time.Second},
		"an opening":                {"/titles/film/720p/0.m4s", "", 4 * time.Second, http.StatusServiceUnavailable, time.Second},
		"a new viewer":              {"/titles/film/master.m3u8", "", 4 * time.Second, http.StatusServiceUnavailable, time.Second},
		"a node that stays cut off": {playingOn, "bl=20000", time.Hour, http.StatusServiceUnavailable, restartWithin},
	} {
		synctest.Test(t, func(t *testing.T) {
			restarted := time.Now()
			w := newWorld(t, func(cfg *Config) {
				cfg.Restarted = restarted
				cfg.AwaitReadLease = func(_ context.Context, until time.Time) error {
					time.Sleep(min(time.Until(until), c.leaseAfter-time.Since(restarted)))
					if time.Since(restarted) < c.leaseAfter {
						return ErrCatchingUp
					}
					return nil
				}
			})
			require.Equal(t, c.status, w.get(c.path, waitedHeader, "5000", "CMCD-Request", c.cmcd).Code, name)
			require.LessOrEqual(t, time.Since(restarted), c.within, name)
		})
	}
}
