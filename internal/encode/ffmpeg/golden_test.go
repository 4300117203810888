package ffmpeg_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// A build's name must change whenever its bytes do. If this fails, either undo the change or
// raise recipe.Version, after which titles imported before need the older wick.
func TestABuildKeepsItsBytes(t *testing.T) {
	t.Parallel()
	known := map[string]string{
		"ffmpeg/1/59.27/f92988936e8d": "503147c6c49e7c0a539a635ead4112cccb20837ad94a843130b907a3fbd53f91", // Debian 12
	}
	e := newEncoder(t)
	// The source is lossless, so that it is the same on every processor.
	plan := probe(t, e, videotest.Make(t, "a.mkv", "-c:v ffv1 -c:a flac", "testsrc2=size=320x180:rate=25:duration=5", "sine=duration=5"))
	head, err := e.Init(plan, media.R360)
	require.NoError(t, err)
	digest := media.Sum(append(head, segment(t, e, plan, media.Key{Index: 1})...)).String()
	if known[plan.Build] == "" {
		t.Skipf("nothing is recorded for %s, which gives %s", plan.Build, digest)
	}
	require.Equal(t, known[plan.Build], digest)
}
