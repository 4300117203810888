package pool_test

import (
	"bytes"
	"encoding/binary"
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
	"github.com/wick-cluster/wick/internal/media"
)

func TestClockThatStartsAgainIsRefusedWithAdviceThatWorks(t *testing.T) {
	t.Parallel()
	const both = " -map 0 -map 1 -map 1"
	for name, c := range map[string]struct {
		options     string
		body        string // the bytes at which a second recording is appended from
		back        int
		audioTracks int // after the command, if it gives one
	}{
		"a.ts":  {h264 + "-c:a ac3" + both, "", 0, 2},
		"a.vob": {mpeg2 + "-bf 2 -c:a pcm_dvd -ac 2" + both, "", 0, 2},
		"a.mpg": {mpeg2 + "-bf 2 -c:a mp2" + both, "", 0, 2},
		"a.flv": {h264 + aac, "\x12", 0, 1},
		"a.mp4": {h264 + aac + "-movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer", "moof", 4, 0},
		"a.mkv": {h264 + aac + "-live 1", "\x1f\x43\xb6\x75", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := contents(t, videotest.Make(t, name, c.options, picture("96:54", "25", 150), audio(48_000, 6)))
			e, path := newEncoder(t), written(t, name, slices.Concat(data, data[bytes.Index(data, []byte(c.body))-c.back:]))
			_, _, err := e.Probe(t.Context(), path)
			require.ErrorIs(t, err, encode.ErrSource)
			require.ErrorContains(t, err, "its clock jumps")
			advice := strings.Fields(strings.Replace(regexp.MustCompile(`ffmpeg .*NEW\.\w+`).FindString(err.Error()), "FILE", name, 1))
			require.Equal(t, c.audioTracks > 0, len(advice) > 0)
			if c.audioTracks == 0 {
				return
			}
			repair := exec.CommandContext(t.Context(), advice[0], advice[1:]...)
			repair.Dir = filepath.Dir(path)
			said, err := repair.CombinedOutput()
			require.NoError(t, err, "%s", said)
			plan := probeAllRungs(t, e, filepath.Join(repair.Dir, advice[len(advice)-1]))
			assert.InDelta(t, 12, plan.Length().Seconds(), 0.2)
			assert.Len(t, labels(plan, media.Audio), c.audioTracks)
		})
	}
}

func TestZerosInPlaceOfTheFilmAreRefusedAtItsEndAndNamedInItsMiddle(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"a.ts": h264 + aac, "a.mpg": mpeg2 + "-c:a mp2", "a.mp4": h264 + aac + "-movflags faststart", "a.mkv": h264 + aac,
		"live.mkv": h264 + aac + "-live 1", "a.flv": h264 + aac, "a.mxf": mpeg2 + "-c:a pcm_s16le", "a.avi": "-c:v mpeg4 -c:a mp2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, data := newEncoder(t), contents(t, videotest.Make(t, name, options+" -g 12", "testsrc2=s=160x90:r=25:d=12", audio(48_000, 12)))
			zeroed := func(from, to int) string {
				own := bytes.Clone(data)
				clear(own[len(own)*from/10 : len(own)*to/10])
				return written(t, name, own)
			}
			_, _, err := e.Probe(t.Context(), zeroed(5, 10))
			require.ErrorIs(t, err, encode.ErrSource)
			assert.Regexp(t, "unfinished|truncated", err.Error())
			if _, notes, err := e.Probe(t.Context(), zeroed(4, 6)); err != nil { // where pictures are timed by their count
				assert.Regexp(t, "unfinished|truncated", err.Error())
			} else {
				assert.Regexp(t, `picture is missing.*zeros: for [23][.\d]*s at [45]`, fmt.Sprint(notes))
			}
		})
	}
}

func TestCueThatOutlastsTheFilmIsNoSignOfTruncation(t *testing.T) {
	t.Parallel()
	cues := written(t, "a.srt", []byte("1\n00:00:12,000 --> 00:01:30,000\nA sign\n\n2\n00:00:13,000 --> 00:00:14,000\nHi\n"))
	path := filepath.Join(t.TempDir(), "a.mkv")
	videotest.FFmpeg(t, slices.Concat([]string{"-f", "lavfi", "-i", picture("96:54", "5", 300), "-i", cues}, strings.Fields(h264+"-g 5 -c:s srt"), []string{path})...)
	e := newEncoder(t)
	assert.EqualValues(t, 300, probe(t, e, path).Frames)
	assert.EqualValues(t, 300, probe(t, e, large(t, path)).Frames)
}

func TestSmallPicturesInAProgramStreamKeepTheirRate(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, videotest.Make(t, "a.mpg", h264+"-threads 1 -g 50 -c:a mp2 -f vob", picture("320:180", "25", 250)+",noise=alls=3:allf=t", audio(48_000, 10)))
	require.InDelta(t, 25, plan.FrameRate(), 0)
	for n, f := range watch(t, e, plan, media.R360, 0).Frames[:250] {
		require.Equal(t, n, f.Number)
	}
	requireAnyOrder(t, e, plan)
}

func TestCountedPicturesAreInStepWithTheirSound(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	beep := func(name, format string) float64 {
		plan := probe(t, e, videotest.Make(t, name, "-c:v libx264 -preset veryfast -threads 1 -bf 2 -c:a mp2 -f "+format, picture("96:54", "10", 60), audio(48_000, 6)))
		r, err := recipe.Of(plan)
		require.NoError(t, err)
		require.Equal(t, format == "vob", r.Container.Counted != 0)
		return hear(t, e, plan, 0)[0].Beep(1.1, 1.9)
	}
	assert.InDelta(t, beep("a.ts", "mpegts"), beep("a.mpg", "vob"), 0.02)
}

// After a seek, the end of one keyframe can pass for the next.
func TestKeyframesThatShareAPacketAreCountedAlikeFromAnyPoint(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	requireAnyOrder(t, e, probe(t, e, videotest.Make(t, "a.mpg", "-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g 1 -crf 28 -f vob",
		"testsrc2=s=160x120:r=25:d=40,drawbox=t=fill:enable='lt(mod(t,7),3.1)'")))
}

func TestCountedPicturesOfWhichNoKeyframeHasATimeAreReadFromTheStart(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	data := contents(t, videotest.Make(t, "a.mpg", "-c:v libx264 -preset veryfast -threads 1 -g 120 -sc_threshold 0 -f vob", picture("320:180", "25", 400)+",noise=alls=6:allf=t"))
	plan := probe(t, e, written(t, "b.mpg", data[4*2048:]))
	r, err := recipe.Of(plan)
	require.NoError(t, err)
	require.NotZero(t, r.Container.Counted)
	require.Empty(t, r.Container.Index)
	frames := watch(t, e, plan, media.R360, 0).Frames
	for n, f := range frames {
		require.Equal(t, 400-len(frames)+n, f.Number)
	}
	requireAnyOrder(t, e, plan)
}

// What is left of the picture that was cut has no time.
func TestAProgramStreamThatIsCutWithinAPictureKeepsEachFrame(t *testing.T) {
	t.Parallel()
	const options = "-c:v libx265 -preset ultrafast -f vob -x265-params log-level=none:pools=1:keyint=30:scenecut=0:"
	for name, quality := range map[string]string{"few pictures have a time": "crf=20", "all others have one": "crf=8"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			data := contents(t, videotest.Make(t, "a.mpg", options+quality, picture("320:180", "25", 110)+",noise=alls=6:allf=t"))
			plan := probe(t, e, written(t, "b.mpg", data[max(1, len(data)/2048/30)*2048:]))
			var shown []int
			for _, f := range watch(t, e, plan, media.R360, 0).Frames {
				shown = append(shown, f.Number)
			}
			require.Len(t, shown, 80)
			for n, number := range shown {
				require.Equal(t, 30+n, number)
			}
			requireAnyOrder(t, e, plan)
		})
	}
}

// The end of the picture that was cut takes the next one's time, and libavformat counts on from there.
func TestAProgramStreamOfTinyPicturesThatIsCutKeepsItsFrameRate(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	// With the smaller pictures, a keyframe is among those.
	for quality, cuts := range map[string][]int{"-q:v 20": {1, 3}, "-q:v 31 -s 160x90": {2, 8}} {
		data := contents(t, videotest.Make(t, "a.mpg", "-c:v mpeg2video -threads 1 -bf 2 -f vob "+quality, picture("320:180", "25", 150)+",noise=alls=6:allf=t"))
		for _, packets := range cuts {
			plan := probe(t, e, written(t, "b.mpg", data[packets*2048:]))
			require.InDelta(t, 25, plan.FrameRate(), 0.01, "%s, without %d packets", quality, packets)
			path, _ := track(t, e, plan, media.R360, 0)
			frames := videotest.Watch(t, path).Frames
			require.Greater(t, len(frames), 24)
			for n, f := range frames {
				require.Equal(t, 150-len(frames)+n, f.Number, "%s, without %d packets", quality, packets)
			}
			requireAnyOrder(t, e, plan)
		}
	}
}

// libavformat gives the last keyframe the time of the picture after it.
func TestAKeyframeWithItsNeighboursTimeIsShownInItsPlace(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, videotest.Make(t, "a.mpg", "-c:v mpeg1video -threads 1 -bf 2 -q:v 25 -f mpeg", picture("320:180", "25", 150)+",noise=alls=6:allf=t"))
	path, _ := track(t, e, plan, media.R360, 0)
	frames := videotest.Watch(t, path).Frames
	require.Len(t, frames, 150)
	for n, f := range frames {
		assert.Equal(t, n, f.Number)
	}
}

// After a seek, libavformat gives the first pictures of these the times of later ones.
func TestTinyPicturesOfAProgramStreamAreInPlaceAndInStepFromAnyPoint(t *testing.T) {
	t.Parallel()
	for codec, packets := range map[string]int{"mpeg1video -f mpeg": 2, "mpeg2video -f vob": 5} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			data := contents(t, videotest.Make(t, "a.mpg", "-threads 1 -c:a mp2 -b:a 32k -bf 0 -q:v 31 -s 160x96 -c:v "+codec,
				picture("320:180", "25", 200)+",noise=alls=6:allf=t", audio(48_000, 8)))
			e := newEncoder(t)
			plan := probe(t, e, written(t, "b.mpg", data[packets*2048:]))
			requireAnyOrder(t, e, plan)
			seen := watch(t, e, plan, media.R360, 0)
			missing := 200 - len(seen.Frames)
			for n, f := range seen.Frames {
				require.Equal(t, max(missing+n, seen.Frames[0].Number), f.Number)
			}
			beep := 5.5 - float64(missing)/25
			assert.InDelta(t, beep, seen.Beep(beep-0.4, beep+0.4), 0.01)
		})
	}
}

func TestAPauseInAProgramStreamIsNotCountedAway(t *testing.T) {
	t.Parallel()
	plan := probe(t, newEncoder(t), videotest.Make(t, "a.mpg", "-c:v mpeg2video -bf 0 -q:v 31 -f vob -fps_mode passthrough",
		picture("160:96", "25", 250)+",select='not(between(n,100,102))'"))
	assert.EqualValues(t, 250, plan.Frames)
}

// Several pictures share a packet and its one time, so the file does not say just where among them a pause lies.
func TestTinyPicturesOfAProgramStreamWithAPauseAreInPlace(t *testing.T) {
	t.Parallel()
	const inOnePacket = 12
	e := newEncoder(t)
	for _, c := range []struct {
		options string
		pauses  [][2]int // the first and last frame that each leaves out
	}{
		{"-c:v mpeg1video -bf 2 -f mpeg", [][2]int{{200, 209}}},
		{"-c:v mpeg1video -bf 2 -f mpeg", [][2]int{{90, 92}, {200, 211}}},
		{"-c:v mpeg2video -bf 0 -f vob", [][2]int{{40, 45}, {130, 137}, {251, 260}}},
	} {
		source := picture("320:180", "25", 300) + ",noise=alls=6:allf=t"
		for _, pause := range c.pauses {
			source += fmt.Sprintf(",select='not(between(round(25*t),%d,%d))'", pause[0], pause[1])
		}
		plan := probe(t, e, videotest.Make(t, "a.mpg", c.options+" -threads 1 -q:v 25 -fps_mode passthrough", source))
		path, _ := track(t, e, plan, media.R360, 0)
		frames := videotest.Watch(t, path).Frames
		require.Len(t, frames, 300)
		for n, f := range frames {
			if !slices.ContainsFunc(c.pauses, func(pause [2]int) bool { return pause[0] <= n && n <= pause[1]+inOnePacket }) {
				assert.Equal(t, n, f.Number, "%+v", c)
			}
		}
	}
}

// A DVD's film is 24 pictures a second, of which every second one has a field to repeat.
func TestSoftTelecineKeepsItsLastPicture(t *testing.T) {
	t.Parallel()
	video, pictures := contents(t, videotest.Make(t, "a.m2v", mpeg2+"-bf 0", picture("320:180", "24000/1001", 200))), 0
	for at := range len(video) - 8 {
		switch code, body := string(video[at:at+4]), video[at+4:]; {
		case code == "\x00\x00\x01\xb3":
			body[3] = body[3]&0xf0 | 4 // 29.97 a second
		case code == "\x00\x00\x01\xb5" && body[0]>>4 == 1:
			body[1] &^= 8 // not progressive
		case code == "\x00\x00\x01\xb5" && body[0]>>4 == 8:
			body[3], pictures = body[3]&0x7d|[]byte{0x82, 0, 2, 0x80}[pictures%4], pictures+1
		}
	}
	e := newEncoder(t)
	frames := watch(t, e, probe(t, e, remuxed(text("b.m2v", string(video)), "-fflags +genpts", "c.vob", "")(t)), media.R360, 0).Frames
	require.Equal(t, 200, len(frames))
	for n, f := range frames {
		require.Equal(t, n, f.Number)
	}
}

func TestCinemaPackageKeepsItsColours(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, videotest.Make(t, "a.mxf", "-c:v libopenjpeg -profile:v cinema2k -cinema_mode 2k_24 -format j2k",
		videotest.Pattern("24", 2)+",scale=1280:720:flags=neighbor,setsar=1,format=rgb48le,format=xyz12le"))
	seen := watch(t, e, plan, media.R360, 0).Frames[0].Colour
	assert.InDeltaSlice(t, videotest.Colour[:], seen[:], 4)
}

func TestAnAVIThatZerosWouldPutOutOfStepIsRefused(t *testing.T) {
	t.Parallel()
	path := videotest.Make(t, "a.avi", "-c:v mpeg4 -q:v 2 -bf 2", picture("96:54", "25", 2500)+",noise=alls=20:allf=t")
	probeAllRungs(t, newEncoder(t), path)
	data, at := contents(t, path), positions(t, path)
	clear(data[at[500]:at[525]])
	_, _, err := newEncoder(t).Probe(t.Context(), written(t, "b.avi", data))
	require.ErrorIs(t, err, encode.ErrSource)
	assert.Regexp(t, `zeros in place of pictures at (19\.\d|20)s`, err.Error())
}

func TestZerosAnywhereInALargeFileAreNamed(t *testing.T) {
	t.Parallel()
	path := videotest.Make(t, "a.mp4", h264+"-g 5 -movflags faststart", picture("96:54", "5", 1500))
	data, at := contents(t, path), positions(t, path)
	clear(data[at[100]:at[110]])
	_, notes, err := newEncoder(t).Probe(t.Context(), large(t, written(t, "b.mp4", data)))
	require.NoError(t, err)
	assert.Contains(t, fmt.Sprint(notes), "picture is missing")
}

func TestASegmentNamesZerosThatAnEarlierReleaseMissed(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{"a.mp4": "-movflags faststart", "a.mkv": "-cluster_time_limit 500"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := videotest.Make(t, name, h264+"-threads 1 -g 5 "+options, picture("96:54", "5", 1500)+",noise=alls=20:allf=t")
			data, at := contents(t, path), positions(t, path)
			clear(data[at[105]:at[115]])
			flaws := make(chan string, 100)
			e := pool.New(pool.Config{Programs: []string{program(t)}, Flawed: func(_ media.TitleID, flaw string) { flaws <- flaw }})
			defer e.Close()
			plan := sampledPlan(t, e, written(t, name, data))
			for _, index := range []uint32{3, 4, 6, 7} {
				segment(t, e, plan, media.Key{Index: index})
			}
			require.Empty(t, flaws)
			segment(t, e, plan, media.Key{Index: 5})
			require.NotEmpty(t, flaws)
			assert.Equal(t, "its picture freezes in the segment at 20s, where the file holds only zeros", <-flaws)
		})
	}
}

// Between the pictures of a slide show lies much sound, and silence is zeros.
func TestSilenceBetweenPicturesIsNoHole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a.mov", "a.mkv"} {
		e := pool.New(pool.Config{Programs: []string{program(t)}, Flawed: func(_ media.TitleID, flaw string) { t.Error(name, flaw) }})
		plan := sampledPlan(t, e, videotest.Make(t, name, h264+"-g 2 -c:a pcm_s16le", picture("96:54", "1", 60), "anullsrc=r=48000:d=60"))
		segment(t, e, plan, media.Key{Index: 5})
		require.NoError(t, e.Close())
	}
}

func TestAWildPacketHidesNoTruncation(t *testing.T) {
	t.Parallel()
	file := contents(t, videotest.Make(t, "a.flv", h264+aac, moving, audio(48_000, 12)))
	tags := flashTags(file)
	last := len(tags) / 3
	for tags[last][0] != 8 { // one of audio
		last++
	}
	tags[last][7] = 0x40 // the top of its time
	script := file[:13+15+int(binary.BigEndian.Uint32(file[13:])&0xffffff)]
	_, _, err := newEncoder(t).Probe(t.Context(), written(t, "b.flv", slices.Concat(script, slices.Concat(tags[:last+1]...))))
	require.ErrorContains(t, err, "truncated")
}
