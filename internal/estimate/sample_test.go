//go:build linux

package estimate_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/estimate"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/need"
)

// A busy neighbour on the same core makes an encode use more CPU time. No test can choose its neighbours, so this one
// adds to the time itself, while one rung is measured.
func TestPricesStayInOrderThoughTheMachineIsBusyForAWhile(t *testing.T) {
	need.FullRun(t, "it needs wick-encoder")
	if !videotest.HasLibraries() {
		need.Missing(t, "the libraries of deploy/install-encoder.sh")
	}
	program, err := videotest.BuildEncoder(t.TempDir())
	require.NoError(t, err)
	t.Setenv("PATH", filepath.Dir(program)+":"+os.Getenv("PATH"))
	master := videotest.Make(t, "a.mp4", "-c:v libx264 -preset ultrafast", "testsrc2=size=480x270:rate=24:duration=16")

	busy, calm := context.WithCancel(t.Context())
	defer calm()
	costs, err := estimate.Measure(t.Context(), []catalog.Row{{ID: "a", Source: master}}, nil, func(step string) {
		switch step {
		case "encoding 360p":
			for range 4 {
				go spin(busy)
			}
		case "encoding 480p":
			calm()
		}
	})
	require.NoError(t, err)
	known.Bug(t, "is not less", func(t require.TestingT) { require.Less(t, costs.Video[0].CPU, 1.2*costs.Video[2].CPU) })
}

func spin(ctx context.Context) {
	for ctx.Err() == nil {
		continue
	}
}
