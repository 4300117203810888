package audit

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func handedIn(t *testing.T, d *deposits, host string) (all []media.TitleID) {
	require.NoError(t, d.handIn(t.Context(), host, func(_ context.Context, tracks []media.TitleID) error {
		all = append(all, tracks...)
		return nil
	}))
	return all
}

func TestDepositsGoOnlyOnceTheyAreRecorded(t *testing.T) {
	d := &deposits{dir: t.TempDir()}
	require.NoError(t, d.add("../host", []media.TitleID{"b", "a"}))
	require.Error(t, d.handIn(t.Context(), "../host", func(context.Context, []media.TitleID) error { return errors.New("no majority") }))
	require.NoError(t, d.handIn(t.Context(), "../host", func(_ context.Context, tracks []media.TitleID) error {
		require.Equal(t, []media.TitleID{"a", "b"}, tracks)
		return d.add("../host", []media.TitleID{"later"})
	}))
	require.Equal(t, []media.TitleID{"later"}, handedIn(t, d, "../host"))
	require.Empty(t, handedIn(t, d, "../host"))
}

func TestDepositsGrowNeitherWithRestartsNorWithHostsThatAreGone(t *testing.T) {
	d := &deposits{dir: t.TempDir()}
	require.NoError(t, d.add("gone", []media.TitleID{"a"}))
	require.NoError(t, os.Chtimes(d.file("gone"), time.Time{}, time.Now().Add(-depositsLast-time.Hour)))
	d = &deposits{dir: d.dir}
	tracks := []media.TitleID{"harbour", "orchard"}
	for range 100 {
		require.NoError(t, d.add("host", tracks))
	}
	info, err := os.Stat(d.file("host"))
	require.NoError(t, err)
	require.LessOrEqual(t, info.Size(), int64(2*len(lines(tracks))))
	require.Equal(t, tracks, handedIn(t, d, "host"))
	require.Empty(t, handedIn(t, d, "gone"))
}
