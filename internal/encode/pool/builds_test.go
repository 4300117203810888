package pool_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// recipes is how many builds one program has. Recipe 4 has two.
const recipes = recipe.Version - recipe.Oldest + 2

// quickBuilds leaves out those of prepared forms.
func quickBuilds(builds []string) []string {
	return slices.DeleteFunc(slices.Clone(builds), func(build string) bool { return strings.Contains(build, "+") })
}

func TestOnlyTheTitlesBuildMakesItsBytes(t *testing.T) {
	t.Parallel()
	old, upgraded := videotest.Tamper(t, program(t)), videotest.Tamper(t, program(t))
	upgraded.Upgrade()
	before := newEncoder(t, old.Path)
	path := videotest.Ordinary(t, 1)
	plan := probe(t, before, path)
	want := segment(t, before, plan, media.Key{})

	_, err := tryPart(newEncoder(t, upgraded.Path), plan, media.Key{}, 0)
	require.ErrorContains(t, err, "the title needs the build "+plan.Build)
	require.NotErrorIs(t, err, encode.ErrSource)

	both := newEncoder(t, upgraded.Path, old.Path)
	builds, err := both.Builds(t.Context())
	require.NoError(t, err)
	require.Len(t, quickBuilds(builds), 2*recipes)
	require.Equal(t, []string{probe(t, both, path).Build, plan.Build}, []string{builds[0], builds[recipes]})
	require.Equal(t, want, segment(t, both, plan, media.Key{}))

	t.Log("a library is replaced behind the wrapper: processes that loaded the old one go on, and no new one passes for them")
	old.Upgrade()
	builds, err = before.Builds(t.Context())
	require.NoError(t, err)
	require.NotContains(t, builds, plan.Build)
	var results []<-chan videotest.Result
	for range 12 {
		task, done := videotest.Prepare(before, plan, media.Key{}, 0)
		task.SetPace(videotest.Wide)
		results = append(results, done)
	}
	for _, done := range results {
		if r := <-done; r.Err != nil {
			require.ErrorContains(t, r.Err, "the title needs the build")
		} else {
			body, err := before.Join(plan, media.Key{}, [][]byte{r.Output})
			require.NoError(t, err)
			require.Equal(t, want, body)
		}
	}
}

func TestKeptEncoderOutlivesItsLibraries(t *testing.T) {
	t.Parallel()
	e, folder := newEncoder(t), filepath.Join(t.TempDir(), "kept here")
	plan := probe(t, e, videotest.Ordinary(t, 1))
	said, err := exec.Command(program(t), "keep", folder).CombinedOutput()
	require.NoError(t, err, "%s", said)
	require.Contains(t, string(said), plan.Build)
	require.Error(t, exec.Command(program(t), "keep", folder).Run(), "it must not overwrite a build")

	kept := filepath.Join(folder, "wick-encoder")
	require.Equal(t, segment(t, e, plan, media.Key{}), segment(t, newEncoder(t, kept), plan, media.Key{}))
	loading := exec.Command(kept, "build")
	loading.Env = []string{"LD_DEBUG=libs"}
	said, err = loading.CombinedOutput()
	require.NoError(t, err)
	_, afterShell, _ := strings.Cut(string(said), "transferring control")
	loaded := regexp.MustCompile(`calling init: (.*)`).FindAllStringSubmatch(afterShell, -1)
	require.NotEmpty(t, loaded)
	for _, library := range loaded {
		assert.True(t, strings.HasPrefix(library[1], folder), "it loads %s", library[1])
	}
}

func TestBuildsSaysWhyOneIsMissing(t *testing.T) {
	broken := videotest.Script(t, filepath.Join(t.TempDir(), "wick-encoder"), "echo libx264.so.164: cannot open >&2; exit 127")
	builds, err := newEncoder(t, broken, program(t)).Builds(t.Context())
	require.ErrorContains(t, err, "libx264.so.164: cannot open")
	require.ErrorContains(t, err, "install-encoder.sh")
	require.Len(t, quickBuilds(builds), recipes)

	path := videotest.Ordinary(t, 1)
	t.Setenv("PATH", t.TempDir())
	e := pool.New(pool.Config{})
	defer e.Close()
	builds, err = e.Builds(t.Context())
	require.NoError(t, err, "a node needs no encoder")
	require.Empty(t, builds)
	_, _, err = e.Probe(t.Context(), path)
	require.ErrorContains(t, err, "install-encoder.sh")
}

func TestCrashIsTheNodesFault(t *testing.T) {
	t.Parallel()
	plan := probe(t, newEncoder(t), videotest.Ordinary(t, 1))
	crashing := videotest.Tamper(t, program(t))
	crashing.Misbehave(videotest.Crash)
	_, err := tryPart(newEncoder(t, crashing.Path), plan, media.Key{}, 0)
	require.ErrorContains(t, err, "killed")
	require.NotErrorIs(t, err, encode.ErrSource)
}

func TestProbeOutlivesAKilledEncoder(t *testing.T) {
	t.Parallel()
	path, encoder := videotest.Ordinary(t, 1), videotest.Tamper(t, program(t))
	encoder.Misbehave(`if mkdir "$0.once"; then ` + videotest.Crash + "; fi; exit 0")
	require.Equal(t, probeAllRungs(t, newEncoder(t), path), probeAllRungs(t, newEncoder(t, encoder.Path), path))
	require.DirExists(t, encoder.Path+".hook.once")

	encoder.Misbehave(videotest.Crash)
	_, _, err := newEncoder(t, encoder.Path).Probe(t.Context(), path)
	require.ErrorContains(t, err, "killed")
}

// Matroska's demuxer answers a failed allocation by going on at the next cluster.
func TestPassingShortageOfMemoryFailsTheJobButNotItsSource(t *testing.T) {
	t.Parallel()
	const failOnce = `
#include <dlfcn.h>
#include <stddef.h>
void *__libc_realloc(void *old, size_t size) {
	static int pictures;
	if (size > 50000 && ++pictures == 3) return NULL;
	return ((void *(*)(void *, size_t))dlsym(RTLD_NEXT, "__libc_realloc"))(old, size);
}
void *realloc(void *old, size_t size) { return __libc_realloc(old, size); }`
	plan := probe(t, newEncoder(t), videotest.Make(t, "a.mkv", "-c:v ffvhuff -cluster_time_limit 200", "testsrc2=s=320x180:r=25:d=4,noise=alls=60:allf=t"))
	_, err := tryPart(newEncoder(t, preloaded(t, failOnce)), plan, media.Key{}, 0)
	require.ErrorContains(t, err, "short of memory")
	assert.NotErrorIs(t, err, encode.ErrSource)
}

// barred is an encoder in which one decoder spoils pictures above a height, as after an update or on a faulty machine.
func barred(t *testing.T, codec string, height int) *pool.Encoder {
	const bar = `
#include <dlfcn.h>
#include <string.h>
struct decoder { void *class; int level, type; const char **codec; };
struct frame { char *data[8]; int stride[8]; void *extended; int width, height; };
int avcodec_receive_frame(struct decoder *d, struct frame *f) {
	int err = ((int (*)(void *, struct frame *))dlsym(RTLD_NEXT, "avcodec_receive_frame"))(d, f);
	if (err == 0 && !strcmp(*d->codec, %q) && f->height > %d) memset(f->data[0], 200, 16 * f->stride[0]);
	return err;
}`
	return newEncoder(t, preloaded(t, fmt.Sprintf(bar, codec, height)))
}

func TestAnEncoderThatDecodesDifferentlyMakesNoSegment(t *testing.T) {
	t.Parallel()
	for codec, c := range map[string]struct{ options, refusal string }{
		"h264":       {h264, "the decoder of h264 gives wrong pictures"},
		"vp9":        {"-c:v libvpx-vp9 -deadline realtime", "the decoder of vp9 gives wrong pictures"},
		"mpeg2video": {mpeg2, "the title needs the build"},
	} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			plan := probe(t, newEncoder(t), videotest.Make(t, "a.mkv", c.options, picture("96:54", "5", 5)))
			_, err := tryPart(barred(t, codec, 16), plan, media.Key{}, 0)
			require.ErrorContains(t, err, c.refusal)
			assert.NotErrorIs(t, err, encode.ErrSource)
		})
	}
}

func TestADecoderThatErrsOnlyBeyondItsSamplesMakesNoSegment(t *testing.T) {
	t.Parallel()
	audio := newEncoder(t)
	plan := probe(t, audio, videotest.Ordinary(t, 1))
	right, err := tryPart(audio, plan, media.Key{}, 0)
	require.NoError(t, err)
	other, err := tryPart(barred(t, "h264", 100), plan, media.Key{}, 0)
	known.Limit(t, "Should be true", func(t require.TestingT) { require.True(t, err != nil || bytes.Equal(right, other)) })
}
