package ffmpeg_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg"
	"github.com/wick-cluster/wick/internal/encode/sandbox"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/internal/source"
)

// title is what the first release made of a file in testdata, with Debian 12's ffmpeg.
type title struct {
	media.Plan
	Recipe  []byte
	Digests map[string]string // of the init segment and all segments of 360p, and of it and the second of 720p
}

func titles(t *testing.T) (all map[string]*title) {
	data, err := os.ReadFile("testdata/titles.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &all))
	for name, title := range all {
		path, err := filepath.Abs(filepath.Join("testdata", name))
		require.NoError(t, err)
		s, err := source.NewLibrary(source.Config{}).Examine(t.Context(), path)
		require.NoError(t, err)
		title.Source = new(s.Record())
		title.Source.Recipe = title.Recipe
		require.NoError(t, s.Close())
	}
	// Only the release decides whether the titles can be tested: other settings must fail.
	if !strings.Contains(string(videotest.FFmpeg(t, "-version")), "libavformat    59. 27.") {
		need.Missing(t, "ffmpeg 5.1, for which the titles were planned")
	}
	return all
}

func newEncoder(t *testing.T, paths ...string) *ffmpeg.Encoder {
	e := ffmpeg.New(ffmpeg.Config{Paths: paths})
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	return e
}

// wrapped is an ffmpeg that first runs the shell code in the file in its folder of libraries, which may change
// its arguments.
func wrapped(t *testing.T, code string) string {
	path := videotest.Script(t, filepath.Join(t.TempDir(), "ffmpeg"), `. "${0%/*}/lib/hook"; exec ffmpeg "$@"`)
	require.NoError(t, os.Mkdir(filepath.Dir(hook(path)), 0o755))
	videotest.Script(t, hook(path), code)
	return path
}

func hook(wrapper string) string { return filepath.Join(filepath.Dir(wrapper), "lib", "hook") }

const otherSettings = `set -- "${@/veryfast/superfast}"`

func TestABuildKeepsItsBytes(t *testing.T) {
	t.Parallel()
	all, e := titles(t), newEncoder(t)
	plain := newEncoder(t, wrapped(t, `set -- -cpuflags 0 -cpucount 1 "${@/#threads=/asm=0:threads=}"`))
	for name, title := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			digest := func(e encode.Encoder, r media.Rendition, first uint32) string {
				file, err := e.Init(&title.Plan, r)
				require.NoError(t, err)
				for index := first; index < title.Segments(); index++ {
					file = append(file, videotest.Segment(t, e, &title.Plan, media.Key{Rendition: r, Index: index})...)
				}
				return media.Sum(file).String()
			}
			assert.Equal(t, title.Digests["360p"], digest(e, media.R360, 0))
			assert.Equal(t, title.Digests["720p"], digest(plain, media.R720, 1), "with no vector code")
		})
	}
}

// The wrapper stays as it was, as ffmpeg itself does when one of its libraries is replaced.
func TestSwapBehindAWrapperIsNoticed(t *testing.T) {
	t.Parallel()
	plan, key, path := &titles(t)["film.mp4"].Plan, media.Key{Index: 1}, wrapped(t, "")
	e, both := newEncoder(t, path), newEncoder(t, path, "ffmpeg")
	want := videotest.Segment(t, e, plan, key)

	videotest.Script(t, hook(path), otherSettings)
	_, err := videotest.Part(e, plan, key, 0)
	require.ErrorContains(t, err, "the title needs the build "+plan.Build)
	require.NotErrorIs(t, err, encode.ErrSource)
	builds, err := e.Builds(t.Context())
	require.NoError(t, err)
	require.NotContains(t, builds, plan.Build)
	require.Equal(t, want, videotest.Segment(t, both, plan, key), "with the old build kept")

	videotest.Script(t, hook(path), "")
	builds, err = e.Builds(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{plan.Build}, builds, "once the swap is undone")
}

// The hook acts as a decoder that a file takes over.
func TestFFmpegReadsNoFileOfTheNodes(t *testing.T) {
	t.Parallel()
	if !sandbox.Supported().Landlock {
		t.Skip("this kernel has no Landlock, and CI can't install it")
	}
	secret := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, os.WriteFile(secret, []byte("a token"), 0o600))
	path := wrapped(t, `read -r text 2>&- < "`+secret+`"; [ -z "$text" ] || { echo "it read $text" >&2; exit 1; }`)
	videotest.Segment(t, newEncoder(t, path), &titles(t)["film.mp4"].Plan, media.Key{Index: 1})
}

func TestCrashIsTheNodesFault(t *testing.T) {
	t.Parallel()
	e := newEncoder(t, wrapped(t, `[[ "$*" == *http:* ]] && kill -KILL $$`))
	_, err := videotest.Part(e, &titles(t)["film.mp4"].Plan, media.Key{}, 0)
	require.ErrorContains(t, err, "killed")
	require.NotErrorIs(t, err, encode.ErrSource)
}

func TestBuildsSaysWhyOneIsMissing(t *testing.T) {
	need.Program(t, "ffmpeg")
	builds, err := newEncoder(t, wrapped(t, `set -- "${@/libx264/absent}"`), "ffmpeg").Builds(t.Context())
	require.ErrorContains(t, err, "failed its test encode")
	require.Len(t, builds, 1)

	t.Setenv("PATH", t.TempDir())
	builds, err = newEncoder(t).Builds(t.Context())
	require.NoError(t, err, "a node needs no ffmpeg")
	require.Empty(t, builds)
}
