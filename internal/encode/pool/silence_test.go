package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// requireNoSilence requires sound in every 10 ms between two times.
func requireNoSilence(t *testing.T, v videotest.Viewing, from, to float64) {
	t.Helper()
	for at := from; at < to; at += 0.01 {
		require.Greater(t, slices.Max(v.Audio[int(at*videotest.Rate):][:videotest.Rate/100]), 0.02, "silence at %.2f s", at)
	}
}

// Each frame of this tone is the same, and holds what looks like a header. A parser that starts
// within one keeps to the false headers for seconds.
func TestAParserThatLosesItsWayAfterASeekLosesNoSound(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, videotest.Make(t, "a.mpg", mpeg2+"-ac 2 -c:a mp2", "testsrc2=s=320x180:r=25:d=48", "sine=1000:r=48000:d=48"))
	requireNoSilence(t, hear(t, e, plan, 0)[0], 0.1, 47.9)
	requireSameBytes(t, e, plan, media.Audio.Track(0))
}

// sampledPlan is the plan that releases up to 0.4 made of a large file whose samples showed nothing unusual.
func sampledPlan(t *testing.T, e *pool.Encoder, path string) *media.Plan {
	plan := probe(t, e, large(t, path))
	r, err := recipe.Of(plan)
	require.NoError(t, err)
	r.Container.Scanned, r.Container.Headers, r.Container.Repeated = false, nil, true
	for _, audio := range r.AudioTracks {
		for i := range audio.Feeds {
			audio.Feeds[i].Start, audio.Feeds[i].End, audio.Feeds[i].Gaps = 0, 0, nil
		}
	}
	plan.Source.Recipe, err = r.Encode()
	require.NoError(t, err)
	return plan
}

// large pads a file to a size of which releases up to 0.4 read only samples.
func large(t *testing.T, path string) string {
	const size = 257 << 20
	data := contents(t, path)
	require.NoError(t, os.Truncate(path, size))
	if filepath.Ext(path) != ".mkv" {
		return path
	}
	// A demuxer would search Matroska's padding, unless it is void elements in the segment. It skips 2 GiB at most.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	element := func(id string, from, to int64) {
		_, err := file.WriteAt(binary.BigEndian.AppendUint64([]byte(id), uint64(1<<56+to-from-int64(len(id))-8)), from)
		require.NoError(t, err)
	}
	const segment, void = "\x18\x53\x80\x67", "\xec"
	element(segment, int64(bytes.Index(data, []byte(segment))), size)
	for at := int64(len(data)); at < size; at += 1 << 30 {
		element(void, at, min(at+1<<30, size))
	}
	return path
}

// spoilt is a film of 62 s whose packets of audio hold noise between two times.
func spoilt(t *testing.T, name, codec string, from, to float64) string {
	const packets = 48_000.0 / 1152 // in a second
	return videotest.Make(t, name, fmt.Sprintf(`%s -g 5 -ac 2 -c:a %s -frame_size 1152 -movflags faststart -bsf:a noise=amount=between(n\,%g\,%g)`,
		h264, codec, from*packets, to*packets), picture("96:54", "5", 310), audio(48_000, 62))
}

func TestImportNamesTheSoundThatDoesNotDecode(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]func(*testing.T) string{
		"MP2 in Matroska":    func(t *testing.T) string { return spoilt(t, "a.mkv", "mp2", 15.5, 20) },
		"FLAC in Matroska":   func(t *testing.T) string { return spoilt(t, "a.mkv", "flac", 15.5, 20) },
		"MP2 in a large MP4": func(t *testing.T) string { return large(t, spoilt(t, "a.mp4", "mp2", 15.5, 20)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes, err := e.Probe(t.Context(), source(t))
			require.NoError(t, err)
			assert.Regexp(t, `has gaps of silence, where it is missing or does not decode: for 4\.[45]\d*s at 15\.[456]\d*s\.`, fmt.Sprint(notes))
			heard := hear(t, e, &plan, 0)[0]
			requireTone(t, heard, 0, 15.4)
			requireSilence(t, heard, 15.8, 20)
			requireTone(t, heard, 20.2, 61)
		})
	}
}

func TestImportNamesAGapAnywhereInAShortLargeFile(t *testing.T) {
	t.Parallel()
	path := videotest.Make(t, "a.mp4", h264+` -g 5 -ac 2 -c:a mp2 -movflags faststart -bsf:a noise=amount=between(n\,115\,130)`,
		picture("96:54", "5", 160), audio(48_000, 32))
	e := newEncoder(t)
	plan, notes, err := e.Probe(t.Context(), large(t, path))
	require.NoError(t, err)
	assert.Regexp(t, `has gaps of silence.*: for 4\d\dms at 2\.7\d*s\.`, fmt.Sprint(notes))
	requireTone(t, hear(t, e, &plan, 0)[0], 3.3, 31)
}

// MP4 calls MP2 MP3. Damage makes the parser correct that, and each has its own decoder.
func TestSoundIsTheSameWhateverItsEncoderReadBefore(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan, key := probe(t, e, spoilt(t, "a.mp4", "mp2", 2.75, 3.1)), media.Key{Rendition: media.Audio.Track(0)}
	first := media.Sum(segment(t, e, plan, key.At(6)))
	segment(t, e, plan, key.At(0))
	assert.Equal(t, first, media.Sum(segment(t, e, plan, key.At(6))))
}

func TestFilmPlaysOnThroughDamageThatAnEarlierReleaseDidNotFind(t *testing.T) {
	t.Parallel()
	zeroed := func(t *testing.T) string { // from about 18.5 s to 19.5 s
		data := contents(t, videotest.Make(t, "a.mkv", h264+"-g 5 -c:a ac3", picture("96:54", "5", 310), audio(48_000, 62)))
		clear(data[len(data)*185/620 : len(data)*195/620])
		return written(t, "b.mkv", data)
	}
	for name, source := range map[string]func(*testing.T) string{
		"packets in MP4":      func(t *testing.T) string { return spoilt(t, "a.mp4", "mp2", 18.5, 19.5) },
		"Matroska's own data": zeroed,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var log bytes.Buffer
			e := pool.New(pool.Config{Programs: []string{program(t)}, Log: slog.New(slog.NewTextHandler(&log, nil))})
			defer e.Close()
			plan, key := sampledPlan(t, e, source(t)), media.Key{Rendition: media.Audio.Track(0)}
			first := segment(t, e, plan, key.At(4))
			assert.Regexp(t, `does not decode for [\d.]+m?s at 18\.\d+s`, log.String())
			heard := hear(t, e, plan, 0)[0]
			requireTone(t, heard, 0, 18.5)
			requireNoSilence(t, heard, 0.1, 18.44)
			requireSilence(t, heard, 18.5, 19.6)
			requireNoSilence(t, heard, 19.6, 61.9)
			requireTone(t, heard, 19.55, 61.9)
			assert.Equal(t, media.Sum(first), media.Sum(segment(t, e, plan, key.At(4))))
			requireSameBytes(t, e, plan, key.Rendition)
		})
	}
	t.Run("two frames are bridged", func(t *testing.T) {
		t.Parallel()
		e := newEncoder(t)
		plan := sampledPlan(t, e, spoilt(t, "a.mp4", "mp2", 19, 19.05))
		requireNoSilence(t, hear(t, e, plan, 0)[0], 0.1, 61.9)
	})
}

func TestImportHearsAllOfALargeFile(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan, notes, err := e.Probe(t.Context(), large(t, spoilt(t, "a.mp4", "mp2", 18.5, 19.5)))
	require.NoError(t, err)
	assert.Regexp(t, `has gaps of silence.*: for [\d.]+m?s at 18\.[45]\d*s\.`, fmt.Sprint(notes))
	heard := hear(t, e, &plan, 0)[0]
	requireTone(t, heard, 0, 18.4)
	requireTone(t, heard, 19.7, 61)
}

func TestSurroundThatBeginsLateIsOffered(t *testing.T) {
	t.Parallel()
	for _, s := range []struct {
		name, codec string
		seconds     int
	}{{"a.ts", "ac3", 16}, {"a.ts", "aac", 16}, {"a.vob", "ac3", 16}, {"large.mkv", "eac3", 40}} {
		t.Run(s.codec+" in "+s.name, func(t *testing.T) {
			t.Parallel()
			var stream []byte
			for _, graph := range []string{audio(48_000, 8) + ",pan=stereo|FL=c0", audio(48_000, float64(s.seconds-8)) + ",pan=5.1(side)|SR=c0"} {
				stream = append(stream, contents(t, videotest.Make(t, "a."+s.codec, "", graph))...)
			}
			path := filepath.Join(t.TempDir(), s.name)
			videotest.FFmpeg(t, slices.Concat([]string{"-f", "lavfi", "-i", picture("96:54", "25", 25*s.seconds), "-i", written(t, "b."+s.codec, stream)},
				strings.Fields(mpeg2+"-c:a copy"), []string{path})...)
			if s.name == "large.mkv" {
				large(t, path)
			}
			e := newEncoder(t)
			plan, end := probe(t, e, path), float64(s.seconds)-0.1
			for track, sides := range [][2]int{{0, 1}, {0, 5}} {
				heard := hear(t, e, plan, track)
				requireNoSilence(t, heard[sides[0]], 0.1, 7.9)
				requireSilence(t, heard[sides[0]], 8.1, end)
				requireNoSilence(t, heard[sides[1]], 8.2, end)
			}
		})
	}
}

func TestMonoMixesAreTracksOfTheirOwn(t *testing.T) {
	t.Parallel()
	const pcm = mpeg2 + "-c:a pcm_s16le -metadata:s:a language=eng "
	for name, s := range map[string]struct {
		file, options string
		count         int
	}{
		"two in Matroska":      {"a.mkv", "", 2},
		"three in Matroska":    {"a.mkv", "", 3},
		"two in AVI":           {"a.avi", "", 2},
		"titled, in QuickTime": {"a.mov", "-metadata:s:1 title=Original -metadata:s:2 title=Restored", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes, err := e.Probe(t.Context(), mix(s.file, pcm+s.options, slices.Repeat([]string{"FC"}, s.count)...)(t))
			require.NoError(t, err)
			assert.Contains(t, fmt.Sprint(notes), "are each a track")
			require.Len(t, labels(&plan, media.Audio), s.count)
			for n := range s.count {
				for _, side := range hear(t, e, &plan, n) {
					assert.InDelta(t, 1, strength(side, pitch(n))/quiet, 0.1)
					assert.Less(t, strength(side, pitch((n+1)%s.count))/quiet, 0.05)
				}
			}
		})
	}
}

func TestSoundDeclaresItsPeakWithinATenth(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		graph   string
		seconds int
	}{
		"a short title's tone":    {audio(48_000, 13) + ",pan=5.1|FC=c0", 13},
		"a short title's silence": {"anullsrc=r=48000:d=13", 13},
		"a longer title's noise":  {"anoisesrc=c=pink:seed=1:d=40", 40},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, videotest.Make(t, "a.mkv", h264+"-c:a flac", picture("96:54", "5", 5*s.seconds), s.graph))
			for n := range labels(plan, media.Audio) {
				_, peak := track(t, e, plan, media.Audio.Track(n), 0)
				variant, err := e.Variant(plan, media.Audio.Track(n))
				require.NoError(t, err)
				assert.InEpsilon(t, peak, variant.Bandwidth, 0.1)
			}
		})
	}
}

func TestEachStreamOfSoundIsFollowedAcrossAChangeOfPIDAndCodec(t *testing.T) {
	t.Parallel()
	const options = h264 + "-bf 0 -map 0 -map 1 -map 1 -metadata:s:1 language=eng -metadata:s:2 language=fra -copyts -output_ts_offset 10 "
	first := videotest.Make(t, "a.ts", options+"-c:a mp2", picture("96:54", "25", 144), audio(48_000, 5.76))
	second := videotest.Make(t, "b.ts", options+"-c:a:0 mp2 -c:a:1 ac3 -streamid 2:300",
		picture("96:54", "25", 325)+",trim=start_frame=144", audio(48_000, 13)+",atrim=start=5.76")
	e := newEncoder(t)
	plan := probe(t, e, written(t, "c.ts", append(contents(t, first), contents(t, second)...)))
	require.Len(t, labels(plan, media.Audio), 2)
	for n := range 2 {
		heard := hear(t, e, plan, n)[0]
		requireTone(t, heard, 0, 5.7)
		requireTone(t, heard, 5.9, 12.9)
	}
}

// libavformat goes on looking for MP2 in it, and gives no more packets.
func TestImportNamesSoundThatChangesItsCodecUnderOnePID(t *testing.T) {
	t.Parallel()
	_, notes, err := newEncoder(t).Probe(t.Context(), legs(h264+"-c:a mp2", modern)(t))
	require.NoError(t, err)
	assert.Regexp(t, `has gaps of silence.*: for 5\.[678]\d*s at 5\.[78]\d*s\.`, fmt.Sprint(notes))
}
