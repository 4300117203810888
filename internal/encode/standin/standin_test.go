package standin

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// Saved segments are rebuilt to their recorded hashes, so a change here needs a new media.StandInBuild.
func TestBytesNeverChange(t *testing.T) {
	e := newEncoder(t)
	for _, golden := range []struct {
		part          encode.Part
		init, segment string
	}{
		{half(media.R360, 1, 1), "cf51a188536601cc", "437b26d4c1bddf2a"},
		{half(media.R480, 0.1, 0.1), "782c52b2497623c1", "c9ab974fd9c331fe"},
		{half(media.R720, 0, 0), "a0dfbd381d54582c", "ffe3be3fe700dbc0"},
		{half(media.R1080, 0.01, 1), "c1e0502c7de8ee7e", "9ce2464e8fd356e9"},
	} {
		p := golden.part
		init, err := e.Init(p.Plan, p.Key.Rendition)
		require.NoError(t, err)
		assert.Equal(t, golden.init, media.Sum(init).String()[:16], p.Key)
		assert.Equal(t, golden.segment, media.Sum(segment(t, e, p.Plan, p.Key)).String()[:16], p.Key)
	}
}

func TestIterationsFollowThePriceList(t *testing.T) {
	for r, want := range map[media.Rendition]uint64{media.R360: 108e6, media.R480: 151.2e6, media.R720: 259.2e6, media.R1080: 432e6} {
		assert.Equal(t, want, workOf(half(r, 1, 1)).Iterations, r)
		assert.Equal(t, want/100, workOf(half(r, 0.01, 1)).Iterations, r)
	}
	short := media.StandInPlan(4500*time.Millisecond, media.StandIn{Burn: 1})
	assert.EqualValues(t, 108e6, workOf(encode.Part{Plan: &short, Key: media.Key{Rendition: media.R1080, Index: 1}}).Iterations)

	for width := 1; width <= media.MaxWidth; width++ {
		perThread := float64(chunkIterations+threadingCost(chunkIterations, width)) / float64(width)
		assert.InEpsilon(t, media.TimeAt(time.Second, width).Seconds(), perThread/chunkIterations, 1e-6, "width %d", width)
	}
}

func TestBytesDependOnTheBurn(t *testing.T) {
	p := half(media.R360, 1, 0)
	assert.NotEqual(t, render(p, 1), render(p, 2))
	one, other := work{Seed: 1, Iterations: 1000}, work{Seed: 1, Iterations: 999}
	a, _ := one.burn(0, 1)
	b, _ := other.burn(0, 1)
	assert.NotEqual(t, progress{}.then(a), progress{}.then(b))
}

func TestBytesIgnoreWidthPausesAndPriority(t *testing.T) {
	for _, burn := range []float64{1, 0.3} {
		p := half(media.R360, burn, 0.01)
		want := start(newEncoder(t), p, encode.Pace{Width: 1}).bytes(t)
		e, random := newEncoder(t), rand.New(rand.NewPCG(1, 2))
		j := start(e, p, encode.Pace{})
		for range 30 {
			j.SetPace(encode.Pace{Width: random.IntN(media.MaxWidth + 1), Priority: media.Prewarm * media.Priority(random.IntN(2))})
			time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
		}
		j.SetPace(encode.Pace{Width: 3})
		assert.Equal(t, want, j.bytes(t))
	}
}

func TestSuspensionKeepsProgress(t *testing.T) {
	e := newEncoder(t)
	j := start(e, half(media.R1080, 1, 0), encode.Pace{Width: 1})
	j.awaitProgress(t)
	j.SetPace(encode.Pace{})
	awaitIdle(t, e.normal)
	kept := j.chunksBurnt()
	require.Less(t, kept, j.work.chunks())
	assert.Empty(t, j.ended)

	j.SetPace(encode.Pace{Width: 1})
	j.SetPace(encode.Pace{})
	awaitIdle(t, e.normal)
	assert.GreaterOrEqual(t, j.chunksBurnt(), kept)
}

func (s *supervisor) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.current.runs) == 0
}

func awaitIdle(t *testing.T, s *supervisor) {
	t.Helper()
	require.Eventually(t, s.idle, patience, time.Millisecond)
}

func TestPartialBurnHoldsItsSlotsForTheFullTime(t *testing.T) {
	p, began := half(media.R1080, 0.001, 0), time.Now()
	j := start(newEncoder(t), p, encode.Pace{Width: 8})
	j.SetPace(encode.Pace{})
	paused := time.Now()
	time.Sleep(400 * time.Millisecond)
	require.Empty(t, j.ended, "it ended while suspended")
	pause := time.Since(paused)
	j.SetPace(encode.Pace{Width: 8})
	j.bytes(t)
	assert.GreaterOrEqual(t, time.Since(began)-pause, 300*time.Millisecond)
}

func TestCancelledTaskStopsAndStaysSilent(t *testing.T) {
	e := newEncoder(t)
	j := start(e, half(media.R1080, 1, 0), encode.Pace{Width: 1})
	j.awaitProgress(t)
	j.Cancel()
	j.SetPace(encode.Pace{Width: 1})
	awaitIdle(t, e.normal)
	require.NoError(t, e.Close())
	assert.Empty(t, j.ended)
}

func TestSizeFollowsTheDeclaredBitrate(t *testing.T) {
	e := newEncoder(t)
	for _, r := range media.Ladder {
		for _, scale := range []float64{0, 0.001, 0.0123, 1} {
			p := half(r, 0, scale)
			variant, err := e.Variant(p.Plan, r)
			require.NoError(t, err)
			bitrate := len(render(p, 1)) * 8 / 2
			assert.InEpsilon(t, variant.AverageBandwidth, bitrate, 0.02, "%s at %v", r, scale)
			assert.LessOrEqual(t, bitrate, variant.Bandwidth)
			if scale == 1 {
				assert.InEpsilon(t, r.Bitrate(), bitrate, 0.001)
			}
		}
	}
}

func TestBadPartsAreRefused(t *testing.T) {
	e := newEncoder(t)
	for cause, spoil := range map[string]func(*encode.Part){
		"needs encoder": func(p *encode.Part) { p.Plan.Build = "stand-in/0" },
		"burn NaN":      func(p *encode.Part) { p.Plan.StandIn.Burn = math.NaN() },
		"bytes scale":   func(p *encode.Part) { p.Plan.StandIn.BytesScale = 1e9 },
		"no rendition":  func(p *encode.Part) { p.Key.Rendition = 9 },
		"15 has no":     func(p *encode.Part) { p.Key.Index = 15 },
		"no part 2":     func(p *encode.Part) { p.Number = 2 },
	} {
		p := half(media.R360, 0, 0)
		spoil(&p)
		assert.ErrorContains(t, start(e, p, encode.Pace{Width: 1}).wait(t).err, cause)
	}
}

func TestJoinRefusesWrongParts(t *testing.T) {
	p := half(media.R360, 0, 0)
	first := render(p, 0)
	p.Number = 1
	second := render(p, 0)
	for _, parts := range [][][]byte{{first}, {second, first}, {first, nil}, {first, second[:len(second)-1]}} {
		_, err := newEncoder(t).Join(p.Plan, p.Key, parts)
		assert.Error(t, err)
	}
}

func TestBuilds(t *testing.T) {
	builds, err := newEncoder(t).Builds(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []string{"stand-in/1", "stand-in/1+h264", "stand-in/1+av1"}, builds)

	for cause, command := range map[string][]string{
		"no such file":  {"/no/such/encoder"},
		"exit status 3": {"sh", "-c", "head -c 1 >/dev/null; exit 3"},
		"version":       {"yes"},
		"computed":      {"cat"}, // an order, read as a report, answers its own run
	} {
		e := New(Config{Command: command})
		builds, err := e.Builds(t.Context())
		assert.ErrorContains(t, err, cause)
		assert.Empty(t, builds)
		require.NoError(t, e.Close())
	}
}

func FuzzChildOrders(f *testing.F) {
	f.Add(appendFrame(nil, (&order{Run: 1, Width: 2, Work: testWork}).words()))
	f.Add(appendFrame(nil, (&order{Run: 1, Width: 9}).words()))
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 2})
	f.Fuzz(func(t *testing.T, frame []byte) {
		var o order
		in := bytes.NewReader(frame)
		if readFrame(in, o.words()) == nil {
			rest, _ := io.ReadAll(in)
			assert.Equal(t, frame, append(appendFrame(nil, o.words()), rest...))
		}
	})
}

func BenchmarkRender(b *testing.B) {
	for name, scale := range map[string]float64{"small": 0.001, "full": 1} {
		b.Run(name, func(b *testing.B) {
			p := half(media.R1080, 0, scale)
			b.ReportAllocs()
			for b.Loop() {
				render(p, 1)
			}
		})
	}
}
