package audit

import (
	"log/slog"
	"testing"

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
