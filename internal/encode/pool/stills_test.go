package pool_test

import (
	"image"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

func stillsOf(plan *media.Plan, frames ...uint32) encode.Stills {
	return encode.Stills{Track: &media.Title{ID: "film", Plan: *plan}, Rendition: media.R360, Frames: frames}
}

func TestStillsShowTheirFramesOrTheKeyframesBefore(t *testing.T) {
	t.Parallel()
	const h264 = "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0"
	for name, c := range map[string]struct{ size, options string }{
		"hd.mp4":        {"1280:720", h264},
		"open-gops.mkv": {"640:360", h264 + " -x264-params open-gop=1"},
		"stream.ts":     {"640:360", h264},
		"vp9.webm":      {"640:360", "-c:v libvpx-vp9 -deadline realtime -g 25 -keyint_min 25"},
		"interlaced.ts": {"640:360", "-c:v mpeg2video -q:v 3 -g 25 -sc_threshold 1000000000 -flags +ildct+ilme -top 1"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newEncoder(t)
			plan := probeAllRungs(t, e, videotest.Make(t, name, c.options, videotest.Video(c.size, "25", 100)))
			pictures := func(exact bool, frames ...uint32) []image.Image {
				wanted := stillsOf(plan, frames...)
				wanted.Exact = exact
				made, err := e.Pictures(t.Context(), wanted, image.Pt(320, 180))
				require.NoError(t, err)
				return made
			}
			for exact, want := range map[bool][]int{true: {99, 0, 49, 50, 10}, false: {75, 0, 25, 50, 0}} {
				made := pictures(exact, 99, 0, 49, 50, 10)
				for i, picture := range made {
					seen := videotest.ReadStill(picture)
					assert.Equal(t, want[i], seen.Number)
					assert.InDeltaSlice(t, videotest.Colour[:], seen.Colour[:], 4)
				}
				assert.True(t, assert.ObjectsAreEqual(made[2], pictures(exact, 49)[0]), "a still owes nothing to the one before")
			}
		})
	}
}

func TestIFramesDecodeWithTheirRungsInitSegmentAndKeepToTheirSize(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, videotest.Make(t, "film.mp4", "-c:v libx264 -g 75 -sc_threshold 0", videotest.Video("640:360", "30", 180)))
	roomy, err := e.IFrames(t.Context(), stillsOf(plan, 100), 1<<20)
	require.NoError(t, err)
	limit := len(roomy[0]) - 1
	pictures, err := e.IFrames(t.Context(), stillsOf(plan, 0, 100, 179), limit)
	require.NoError(t, err)

	file, err := e.Init(plan, media.R360)
	require.NoError(t, err)
	for i, picture := range pictures {
		assert.LessOrEqual(t, len(picture), limit)
		samples := []fmp4.Sample{{Data: picture, Duration: plan.Timescale, Sync: true}}
		file = append(file, fmp4.Fragment(uint32(i+1), fmp4.Run{Track: fmp4.SoleTrack, Start: uint64(i) * uint64(plan.Timescale), Samples: samples})...)
	}
	path := filepath.Join(t.TempDir(), "iframes.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	var numbers []int
	for _, frame := range videotest.Watch(t, path).Frames {
		numbers = append(numbers, frame.Number)
	}
	assert.Equal(t, []int{0, 75, 150}, numbers)
}
