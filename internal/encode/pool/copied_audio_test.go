package pool_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// withAAC is 9.5 s of video, with 9 s of beeps over enough noise to fill any bitrate.
func withAAC(t *testing.T, name, options string) string {
	const noise = ",aeval='val(0)+random(0)/400|val(0)+random(1)/400':c=stereo"
	return videotest.Make(t, name, h264+"-c:a aac -b:a 192k "+options, picture("160:90", "10", 95), audio(48000, 9)+noise)
}

func isCopied(t *testing.T, plan *media.Plan) bool {
	r, err := recipe.Of(plan)
	require.NoError(t, err)
	return r.AudioTracks[0].Copied != nil
}

func TestStereoAACIsServedFrameForFrame(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	frames := func(path string) []byte {
		return videotest.FFmpeg(t, "-i", path, "-map", "0:a", "-c", "copy", "-f", "data", "-")
	}
	for _, name := range []string{"a.mp4", "a.mkv"} {
		source := withAAC(t, name, "")
		plan, _ := probePrepared(t, e, source, recipe.Preparation{})
		require.True(t, isCopied(t, plan), name)

		path, _ := track(t, e, plan, media.Audio.Track(0), 0)
		const priming = 1536
		assert.True(t, bytes.Contains(frames(path), frames(source)[priming:]), name)
		heard := listenTo(t, path)
		assert.InDelta(t, 8.5, heard.Beep(8.2, 8.9), 0.003, name)
		assert.InDelta(t, 9.5, heard.AudioAt+float64(len(heard.Audio))/videotest.Rate, 0.022, "silence fills the rest of %s", name)
	}
}

func TestAACThatDiffersFromAnEncodeIsEncoded(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, options := range []string{
		"-b:a 320k", "-b:a 64k", "-ar 44100", "-ac 1 -b:a 140k", "-profile:a aac_main",
		"-bsf:a noise=drop=eq(n\\,200)", "-bsf:a noise=amount=3*between(n\\,200\\,203)",
	} {
		plan, _ := probePrepared(t, e, withAAC(t, "a.mkv", options), recipe.Preparation{})
		assert.False(t, isCopied(t, plan), options)
	}
	source := withAAC(t, "a.mp4", "")
	for _, preparation := range []recipe.Preparation{{Loudness: -23}, {Start: 500 * time.Millisecond}} {
		plan, _ := probePrepared(t, e, source, preparation)
		assert.False(t, isCopied(t, plan), preparation)
	}
}
