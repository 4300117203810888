package origin

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

func TestRefusalsAreLoggedByReasonAtALimitedRate(t *testing.T) {
	var log strings.Builder
	inWorld(t, func(t *testing.T, w *world) {
		refuse := func(why wire.Refusal, viewers int) {
			w.refusal = why
			for range viewers {
				w.get("/titles/film/master.m3u8")
			}
		}
		w.get("/titles/unknown/master.m3u8")
		refuse(wire.NoSlots, 100)
		refuse(wire.NoVerdict, 1)
		time.Sleep(logRefusalEvery)
		refuse(wire.NoSlots, 1)
		lines := strings.Split(strings.TrimSpace(log.String()), "\n")
		require.Len(t, lines, 3)
		require.Regexp(t, `reason=door title=film .* others_not_logged=0$`, lines[0])
		require.Regexp(t, `reason=no_majority title=film .* others_not_logged=0$`, lines[1])
		require.Regexp(t, `reason=door title=film .* others_not_logged=99$`, lines[2])
	}, func(c *Config) { c.Log = slog.New(slog.NewTextHandler(&log, nil)) })
}
