package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestHealthNamesAGapThatAnEarlierReleasesImportMissed(t *testing.T) {
	const gap = "its audio does not decode for 1s at 18.4s"
	f := newFollower(t)
	f.change(func() { f.failures = []wire.FailedSegment{} }) // so that the coordinator answers
	f.mustImport(t, "id,source\nfilm,film.mp4\n")
	film, _, err := f.leader.Live("film")
	require.NoError(t, err)
	_, err = f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{{Name: "flawed/" + string(film.Names()[0]), Value: []byte(gap)}}})
	require.NoError(t, err)
	require.Equal(t, &api.Health{State: api.Healthy, Reason: gap}, f.mustTitle(t, "film").Health)
}
