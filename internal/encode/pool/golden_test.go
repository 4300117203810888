package pool_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func TestBytesNeverDependOnTheProcessor(t *testing.T) {
	t.Parallel()
	e, scalar := newEncoder(t), newEncoder(t, videotest.Tamper(t, program(t)).Scalar())
	for _, name := range []string{"film.mp4", "turned.mp4", "pq.mkv", "interlaced.vob", "mpeg4.avi", "surround.mkv"} {
		path, err := filepath.Abs("../ffmpeg/testdata/" + name)
		require.NoError(t, err)
		plan := probe(t, e, path)
		for _, r := range []media.Rendition{media.R360, media.Audio.Track(0)} {
			key := media.Key{Rendition: r}
			assert.Equal(t, media.Sum(segment(t, e, plan, key)), media.Sum(segment(t, scalar, plan, key)), "%s of %s", r, name)
		}
	}
}

func TestAQuickRungHasTheSameBytesOnAnyProcessorAndAtAnyWidth(t *testing.T) {
	t.Parallel()
	e, scalar := newEncoder(t), newEncoder(t, videotest.Tamper(t, program(t)).Scalar())
	source := videotest.Make(t, "a.mp4", h264, "testsrc2=size=1280x720:rate=24:duration=0.5,scroll=v=0.03")
	plan, _ := probeLadder(t, e, source, "720")
	stored := recipeOf(t, plan)
	require.False(t, stored.Rungs[0].Method.Quick, "a new import must not trade picture quality for speed")
	stored.Rungs[0].Method.Quick = true // as earlier imports stored it
	var err error
	plan.Source.Recipe, err = stored.Encode()
	require.NoError(t, err)

	key := media.Key{Rendition: media.R720}
	narrow := videotest.Together(t, e, plan, encode.Pace{Width: 1, Priority: media.Lookahead}, key)[0]
	assert.Equal(t, media.Sum(narrow), media.Sum(segment(t, scalar, plan, key)))
}

// An import reads only stretches of a large file that has an index.
func TestLargeFileIsSampledToTheSameTitle(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, name := range []string{"a.mp4", "a.mkv"} {
		path := videotest.Make(t, name, h264+"-c:a mp2 -movflags faststart", picture("96:54", "5", 1500), audio(16_000, 300))
		whole, data := probeAllRungs(t, e, path), contents(t, path)
		large := written(t, name, data)
		require.NoError(t, os.Truncate(large, 257<<20))
		sampled := probeAllRungs(t, e, large)
		require.Equal(t, whole.Frames, sampled.Frames)
		require.Len(t, sampled.Tracks(), len(whole.Tracks()))
		assert.Equal(t, watch(t, e, whole, media.R360, 73).Frames[0].Number, watch(t, e, sampled, media.R360, 73).Frames[0].Number)
	}
}
