package audit

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func TestAConvictionOutlastsAWorkersID(t *testing.T) {
	earlier, next := New(Config{Log: slog.New(slog.DiscardHandler)}), New(Config{})
	earlier.Touched("a")
	earlier.convict(media.Key{Title: "a"})
	next.Inherit(earlier)
	require.Equal(t, earlier.Erred(), next.Erred())
	require.Contains(t, next.tracks, media.TitleID("a"))
}

func TestTheTracksFromBeforeARestartAreHandedInOnce(t *testing.T) {
	cfg := Config{Notebook: filepath.Join(t.TempDir(), "tracks"), Log: slog.New(slog.DiscardHandler)}
	synctest.Test(t, func(t *testing.T) {
		for _, name := range []media.TitleID{"a", "b"} {
			a := New(cfg)
			a.Made(media.Key{Title: name}, media.Digest{})
			ctx, stop := context.WithCancel(t.Context())
			stop()
			a.Run(ctx)
			synctest.Wait()
		}
	})
	a := New(cfg)
	tracks := slices.Sorted(maps.Keys(a.tracks))
	require.Equal(t, []media.TitleID{"a", "b"}, tracks)

	a.convict(media.Key{Title: "b"})
	a.forget(tracks)
	require.NoError(t, a.writeNotebook())
	require.Empty(t, New(cfg).tracks)
}
