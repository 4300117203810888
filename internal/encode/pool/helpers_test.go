package pool_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/abema/go-mp4"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
)

var scratch string

func TestMain(m *testing.M) {
	var err error
	scratch, err = os.MkdirTemp("", "wick-pool-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
}

var built = sync.OnceValues(func() (string, error) { return videotest.BuildEncoder(scratch) })

// program is this checkout's wick-encoder.
func program(t testing.TB) string {
	need.FullRun(t, "it needs wick-encoder")
	if !videotest.HasLibraries() {
		need.Missing(t, "the libraries of deploy/install-encoder.sh")
	}
	path, err := built()
	require.NoError(t, err)
	return path
}

// preloaded is that program with a library, in C, that comes before its own.
func preloaded(t testing.TB, library string) string {
	path := filepath.Join(t.TempDir(), "wick-encoder")
	videotest.Library(t, path+".so", library)
	videotest.Script(t, path, fmt.Sprintf(`LD_PRELOAD=$0.so exec %q "$@"`, program(t)))
	return path
}

func newEncoder(t testing.TB, programs ...string) *pool.Encoder {
	if len(programs) == 0 {
		programs = []string{program(t)}
	}
	e := pool.New(pool.Config{Programs: programs})
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	return e
}

// probe imports a source with only the rung of 360p, which is all that most tests look at.
func probe(t testing.TB, e *pool.Encoder, location string) *media.Plan {
	t.Helper()
	plan, _, err := e.ProbeWith(t.Context(), location, lowestRung)
	require.NoError(t, err)
	return &plan
}

var lowestRung = recipe.Options{Profile: profile.Profile{Rungs: "360p"}}

// probeAllRungs imports a source with the standard ladder.
func probeAllRungs(t testing.TB, e *pool.Encoder, location string) *media.Plan {
	t.Helper()
	plan, _, err := e.Probe(t.Context(), location)
	require.NoError(t, err)
	return &plan
}

var (
	segment = videotest.Segment
	tryPart = videotest.Part
)

// track makes the segments from first on, last to first, and saves them after their init segment.
// Each must keep to the declared peak, and be CMAF by another parser's reading.
func track(t *testing.T, e *pool.Encoder, plan *media.Plan, r media.Rendition, first uint32) (path string, peak float64) {
	t.Helper()
	variant, err := e.Variant(plan, r)
	require.NoError(t, err)
	bodies := make([][]byte, plan.Segments()-first)
	for i := range slices.Backward(bodies) {
		bodies[i] = segment(t, e, plan, media.Key{Rendition: r, Index: first + uint32(i)})
	}
	for i, body := range bodies {
		size, frames := len(body), plan.Segment(first+uint32(i)).Count
		if 2*frames < plan.SegmentFrames && plan.Segments() > 1 { // HLS counts a short segment with the one before
			if i == 0 {
				continue
			}
			size, frames = size+len(bodies[i-1]), frames+plan.SegmentFrames
		}
		peak = max(peak, float64(8*size)/plan.Time(frames).Seconds())
	}
	require.LessOrEqual(t, peak, float64(variant.Bandwidth), "the peak of %s", r)
	head, err := e.Init(plan, r)
	require.NoError(t, err)
	file := slices.Concat(head, slices.Concat(bodies...))
	checkCMAF(t, file, len(bodies))
	path = filepath.Join(t.TempDir(), "track.mp4")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	return path, peak
}

func checkCMAF(t *testing.T, data []byte, segments int) {
	boxes := func(path ...mp4.BoxType) []*mp4.BoxInfoWithPayload {
		found, err := mp4.ExtractBoxWithPayload(bytes.NewReader(data), nil, path)
		require.NoError(t, err)
		return found
	}
	require.True(t, boxes(mp4.BoxTypeFtyp())[0].Payload.(*mp4.Ftyp).HasCompatibleBrand([4]byte([]byte("cmfc"))))
	require.Len(t, boxes(mp4.BoxTypeMoov(), mp4.BoxTypeTrak()), 1)
	require.Len(t, boxes(mp4.BoxTypeMoov(), mp4.BoxTypeMvex(), mp4.BoxTypeTrex()), 1)
	inFragments := func(name mp4.BoxType) []*mp4.BoxInfoWithPayload {
		found := boxes(mp4.BoxTypeMoof(), mp4.BoxTypeTraf(), name)
		require.Len(t, found, segments, "one %s in each segment", name)
		return found
	}
	moofs, mdats := boxes(mp4.BoxTypeMoof()), boxes(mp4.BoxTypeMdat())
	headers, times := inFragments(mp4.BoxTypeTfhd()), inFragments(mp4.BoxTypeTfdt())
	var next uint64
	for i, box := range inFragments(mp4.BoxTypeTrun()) {
		const notSync = 1 << 16
		run, start := box.Payload.(*mp4.Trun), times[i].Payload.(*mp4.Tfdt).GetBaseMediaDecodeTime()
		require.True(t, headers[i].Payload.(*mp4.Tfhd).CheckFlag(mp4.TfhdDefaultBaseIsMoof))
		require.Zero(t, run.Entries[0].SampleFlags&notSync, "a segment opens with a keyframe")
		require.True(t, i == 0 || start == next, "a segment starts where the last ended")
		end := moofs[i].Info.Offset + uint64(run.DataOffset)
		require.Equal(t, mdats[i].Info.Offset+mdats[i].Info.HeaderSize, end)
		next = start
		for _, sample := range run.Entries {
			next, end = next+uint64(sample.SampleDuration), end+uint64(sample.SampleSize)
		}
		require.Equal(t, mdats[i].Info.Offset+mdats[i].Info.Size, end, "the samples fill their box")
	}
}

// watch decodes a rung from a segment on. From the start, it has the first audio track too.
func watch(t *testing.T, e *pool.Encoder, plan *media.Plan, r media.Rendition, first uint32) videotest.Viewing {
	t.Helper()
	path, peak := track(t, e, plan, r, first)
	var audioTracks []string
	if audio := media.Audio.Track(0); first == 0 && plan.Track(audio) != nil {
		path, _ := track(t, e, plan, audio, 0)
		audioTracks = append(audioTracks, path)
	}
	viewing := videotest.Watch(t, path, audioTracks...)
	variant, err := e.Variant(plan, r)
	require.NoError(t, err)
	if first == 0 { // a title with no detail at all is declared at a few kilobits a second more
		require.Less(t, float64(variant.Bandwidth), 1.3*peak+40_000, "the declared peak is near the real one")
	}
	require.Equal(t, [2]int{variant.Width, variant.Height}, [2]int{viewing.Width, viewing.Height}, "declared and true size")
	return viewing
}

// serve serves a file over HTTP, and counts the bytes that it sends.
func serve(t *testing.T, path string) (url string, sent *atomic.Int64) {
	sent = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeFile(counted{w, sent}, r, path)
	}))
	t.Cleanup(server.Close)
	return server.URL, sent
}

type counted struct {
	http.ResponseWriter
	sent *atomic.Int64
}

func (c counted) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.ResponseWriter.Write(p)
}
