package pool_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// specimen is a kind of file that libraries hold, and what a viewer should get of it.
// A zero field has the usual value.
type specimen struct {
	name string
	make func(t *testing.T) string

	rate   float64             // 30
	frames int                 // 4.5 s
	shape  float64             // 16:9
	height int                 // of the source as shown, which no rung passes: 180
	number func(frame int) int // of the picture that a frame shows: its own
	mute   bool
	left   string     // why the import left something out
	audio  [2]float64 // when the tone plays: throughout
	// rungs has every rendition checked, over the last segment.
	rungs bool
	// colours has the bands checked; nil compares them with the pattern's.
	colours func(t *testing.T, f videotest.Frame)
}

const (
	h264 = "-c:v libx264 -preset veryfast -g 75 "
	aac  = " -c:a aac "
)

var (
	picture = videotest.Video
	audio   = videotest.Audio
	// A source of the usual values.
	small = picture("320:180", "30", 135)
	tone  = audio(48_000, 4.5)
)

func file(name, options string, graphs ...string) func(*testing.T) string {
	return func(t *testing.T) string { return videotest.Make(t, name, options, graphs...) }
}

// remuxed copies a file's streams into another, with options on each side.
func remuxed(original func(*testing.T) string, before, name, after string) func(*testing.T) string {
	return func(t *testing.T) string {
		path := filepath.Join(t.TempDir(), name)
		args := append(strings.Fields(before), "-i", original(t), "-c", "copy")
		videotest.FFmpeg(t, append(append(args, strings.Fields(after)...), path)...)
		return path
	}
}

// turned is an MP4 with a display matrix. No option writes one in every release of ffmpeg.
func turned(graph string, a, b, c, d int32) func(*testing.T) string {
	return func(t *testing.T) string {
		data := contents(t, videotest.Make(t, "a.mp4", h264+aac+"-movflags faststart", graph, tone))
		matrix := data[bytes.Index(data, []byte("tkhd"))+44:]
		_, err := binary.Encode(matrix, binary.BigEndian, []int32{a << 16, b << 16, 0, c << 16, d << 16})
		require.NoError(t, err)
		return written(t, "a.mp4", data)
	}
}

// hdr grades the pattern with its white at 203 cd/m².
func hdr(name, transfer string) func(*testing.T) string {
	graph := videotest.Pattern("30", 135) + ",scale=320:180:flags=neighbor,setsar=1,format=gbrpf32le," +
		"zscale=tin=bt709:pin=bt709:npl=203:t=" + transfer + ":p=bt2020:m=bt2020nc:r=tv,format=yuv420p10le"
	return func(t *testing.T) string {
		if !bytes.Contains(videotest.FFmpeg(t, "-filters"), []byte("zscale")) {
			t.Skip("this ffmpeg has no zscale to make the source with")
		}
		return videotest.Make(t, name, hevc+"-color_trc "+transfer+aac, graph, tone)
	}
}

const hevc = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:keyint=50 -color_primaries bt2020 -colorspace bt2020nc "

var library = []specimen{
	{
		name: "1080p with a pure tone", height: 1080, rungs: true, frames: 129,
		make: file("a.mp4", "-c:v libx264 -preset ultrafast"+aac, picture("1920:1080", "30", 129), audio(48_000, 4.3)),
	},
	{
		name: "23.976 fps for 12.012 s at 44.1 kHz", rate: 24000.0 / 1001, frames: 288,
		make: file("a.mp4", h264+aac, picture("320:180", "24000/1001", 288), audio(44_100, 12.012)),
	},
	{
		name: "12 s and one frame", frames: 361,
		make: file("a.mp4", h264+aac, picture("320:180", "30", 361), audio(48_000, 361.0/30)),
	},
	{
		name: "59.94 fps", rate: 60000.0 / 1001, frames: 270,
		make: file("a.mp4", h264+aac, picture("320:180", "60000/1001", 270), tone),
	},
	{
		name: "120 fps in Matroska", rate: 60, frames: 270, number: func(frame int) int { return 2 * frame },
		make: file("a.mkv", h264+"-c:a flac", picture("320:180", "120", 540), tone),
	},
	{
		name: "Matroska whose clock starts at 7.3 s", frames: 255,
		make: file("a.mkv", h264+aac+"-output_ts_offset 7.3", picture("320:180", "30", 255), audio(44_100, 8.5)),
	},
	{
		name: "variable frame rate with a still across a join", frames: 210,
		number: func(frame int) int {
			switch {
			case frame < 60:
				return frame - frame%3
			case frame > 100 && frame < 190:
				return 100
			}
			return frame
		},
		make: file("a.mp4", h264+aac+"-fps_mode vfr",
			picture("320:180", "30", 210)+",select='if(lt(n,60),not(mod(n,3)),not(between(n,101,189)))'", audio(48_000, 7)),
	},
	{
		name: "a phone's rotation flag", height: 320, shape: 9.0 / 16, rungs: true,
		make: turned(picture("180:320", "30", 135)+",transpose=clock", 0, -1, 1, 0),
	},
	{
		name: "853×479 in 4:4:4", height: 478, shape: 853.0 / 479, rungs: true,
		make: file("a.mp4", h264+aac, videotest.Pattern("30", 135)+",scale=853:479:flags=neighbor,setsar=1,format=yuv444p", tone),
	},
	{
		name: "anamorphic 720×480", height: 480, rungs: true,
		make: file("a.mp4", h264+aac, picture("720:480", "30", 135)+",setsar=32/27", tone),
	},
	{name: "10-bit PQ HEVC", make: hdr("a.mp4", "smpte2084")},
	{name: "10-bit HLG HEVC with open GOPs in MPEG-TS", make: hdr("a.ts", "arib-std-b67"), colours: lively},
	{name: "no sound", mute: true, make: file("a.mp4", h264, small)},
	{name: "AC-3 5.1 with side channels", make: file("a.mkv", h264+"-c:a ac3", small, tone+",pan=5.1(side)|FC=c0")},
	{
		name: "sound that ends early", frames: 270, audio: [2]float64{0, 3},
		make: file("a.mkv", h264+aac, picture("320:180", "30", 270), audio(48_000, 3)),
	},
	{
		name: "MPEG-TS from one hour with 10 s GOPs", frames: 390,
		make: file("a.ts", h264+"-g 300 -sc_threshold 0"+aac+"-output_ts_offset 3600", picture("320:180", "30", 390), audio(48_000, 13)),
	},

	{
		name: "MPEG-TS whose clock wraps",
		make: file("a.ts", h264+"-c:a mp2 -output_ts_offset 95440", small, tone),
	},
	{
		name: "sound that starts late", audio: [2]float64{2, 4.5},
		make: file("a.mkv", h264+"-c:a libvorbis -copyts", small, tone+",atrim=start=2"),
	},
	{
		name: "sound that starts early and ends late", frames: 195, number: func(frame int) int { return min(max(frame, 30), 104) },
		make: file("a.mkv", h264+"-c:a flac -fps_mode passthrough -copyts", picture("320:180", "30", 105)+",trim=start_frame=30", audio(48_000, 6.5)),
	},
	{
		name: "an MP4 trimmed by an edit list", number: func(frame int) int { return frame + 30 },
		make: remuxed(file("a.mp4", h264+aac, picture("320:180", "30", 165), audio(48_000, 5.5)), "-ss 1", "b.mp4", ""),
	},
	{name: "open GOPs", make: file("a.mp4", h264+"-x264-params open-gop=1:keyint=31:b-adapt=0:scenecut=0"+aac, small, tone)},
	{name: "intra refresh", make: file("a.ts", h264+"-g 20 -intra-refresh 1"+aac, small, tone)},
	{
		// The fields are of different moments, so a picture that was not deinterlaced has no clean number.
		name: "interlaced MPEG-2 from a DVD", height: 288, rate: 50, frames: 226, shape: 4.0 / 3, number: func(frame int) int { return 3 * frame / 2 },
		make: file("a.vob", "-c:v mpeg2video -q:v 2 -bf 2 -vf setfield=tff -flags +ildct+ilme -aspect 4:3 -c:a ac3",
			picture("352:288", "50", 339)+",select='lt(mod(n,3),2)',setpts=N,tinterlace=interleave_top", tone),
	},
	{name: "MPEG-4 and MP3 in AVI", make: file("a.avi", "-c:v mpeg4 -q:v 2 -bf 2 -c:a libmp3lame", small, audio(44_100, 4.5))},
	{name: "H.264 with B-frames in AVI", make: file("a.avi", h264+"-c:a pcm_s16le", small, tone)},
	{name: "a recording that starts in mid-GOP", frames: 165, number: func(frame int) int { return max(frame+30, 75) }, make: tunedIn},
	{name: "VP9 and Opus in WebM", make: file("a.webm", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 50 -c:a libopus", small, tone)},
	{name: "TrueHD in Matroska", make: file("a.mkv", h264+"-c:a truehd -strict -2 -ac 2", small, tone)},
	{name: "full-range Motion JPEG with 8 kHz PCM", make: file("a.mov", "-c:v mjpeg -q:v 2 -c:a pcm_s16le", small, audio(8000, 4.5))},
	{
		name: "a wide screen at 1 fps", height: 200, rate: 1, frames: 9, shape: 2.4, mute: true, rungs: true,
		make: file("a.mp4", h264, picture("480:200", "1", 9)),
	},
	{name: "a broadcast whose picture size and channels change", height: 360, rate: 25, frames: 200, make: broadcast},
	{name: "upside down", make: turned(small+",hflip,vflip", -1, 0, 0, -1)},
	{name: "a front camera's turn and mirror", make: turned(small+",transpose=cclock_flip", 0, 1, 1, 0)},
	{name: "Windows Media", make: file("a.wmv", "-c:v wmv2 -q:v 2 -c:a pcm_s16le", small, tone)},
	{name: "Flash Video", make: file("a.flv", h264+aac, small, tone)},
	{name: "MXF", make: file("a.mxf", "-c:v mpeg2video -q:v 2 -bf 2 -c:a pcm_s16le", small, tone)},
	{name: "fragmented MP4", make: file("a.mp4", h264+"-c:a pcm_s16le -f mov -movflags frag_keyframe+empty_moov+delay_moov", small, tone)},
	{name: "AV1", make: file("a.mp4", "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 50"+aac, small, tone)},
	{name: "one frame", frames: 1, mute: true, make: file("a.mp4", h264, picture("320:180", "30", 1))},
	{name: "cover art, subtitles, a commentary and an odd name", make: crowded},
}

func crowded(t *testing.T) string {
	subtitles := filepath.Join(t.TempDir(), "a.srt")
	require.NoError(t, os.WriteFile(subtitles, []byte("1\n00:00:01,000 --> 00:00:30,000\nHello\n"), 0o600))
	cover := videotest.Make(t, "cover.png", "-frames:v 1", "color=size=600x600")
	path := filepath.Join(t.TempDir(), "-i 'tête' 100%d; concat:a|b?#\n.mkv")
	videotest.FFmpeg(t, append([]string{"-f", "lavfi", "-i", small, "-f", "lavfi", "-i", "anoisesrc=d=4.5", "-f", "lavfi", "-i", tone, "-i", subtitles},
		append(strings.Fields(h264+aac+"-map 3 -map 1 -map 0 -map 2 -disposition:a:0 comment -disposition:a:1 0 -metadata:s:t mimetype=image/png"),
			"-attach", cover, path)...)...)
	return path
}

// broadcast changes after 2.88 s, which is a whole number of both pictures and AC-3 frames.
func broadcast(t *testing.T) string {
	const options = h264 + "-bf 0 -c:a ac3 -copyts -output_ts_offset 10 -mpegts_flags initial_discontinuity"
	first := videotest.Make(t, "a.ts", options, picture("320:180", "25", 72), audio(48_000, 2.88))
	second := videotest.Make(t, "b.ts", options,
		picture("640:360", "25", 200)+",trim=start_frame=72", audio(48_000, 8)+",atrim=start=2.88,pan=5.1|FC=c0")
	return written(t, "c.ts", append(contents(t, first), contents(t, second)...))
}

// tunedIn lacks its first second. Its first picture that decodes is number 75.
func tunedIn(t *testing.T) string {
	whole := file("a.ts", h264+"-bf 0 -sc_threshold 0 -c:a s302m -strict -2 -ac 2", picture("320:180", "30", 195), audio(48_000, 6.5))
	return remuxed(whole, "", "b.ts", "-copyinkf -ss 1")(t)
}

// lively accepts any grading that is neither washed out nor dark.
func lively(t *testing.T, f videotest.Frame) {
	assert.InDelta(t, videotest.Grey[1], f.Grey[1], 20)
	assert.Greater(t, f.Colour[1]-f.Colour[0], 90)
}

func faithful(t *testing.T, f videotest.Frame) {
	assert.InDeltaSlice(t, videotest.Grey[:], f.Grey[:], 6, "the grey band is %v", f.Grey)
	assert.InDeltaSlice(t, videotest.Colour[:], f.Colour[:], 6, "the coloured band is %v", f.Colour)
}

func TestLibrary(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for _, s := range slices.Concat(library, kinds, broadcasts, declared) {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.fill()
			planned, notes, err := e.Probe(t.Context(), s.make(t))
			require.NoError(t, err)
			plan := &planned
			assert.Regexp(t, `^Took stream \d+ \(`, notes[0])
			assert.Contains(t, strings.Join(notes, " "), s.left)
			checkRecipeSize(t, plan)
			require.InDelta(t, s.rate, float64(plan.Timescale)/float64(plan.FrameTicks), 1e-9)
			require.EqualValues(t, s.frames, plan.Frames)

			assert.Equal(t, s.mute, plan.Track(media.Audio.Track(0)) == nil)
			whole := watch(t, e, plan, media.R360, 0)
			s.checkPicture(t, whole, media.R360, 0)
			s.checkAudio(t, whole, plan)
			if s.rungs {
				last := plan.Segments() - 1
				for _, r := range media.Ladder[1:] {
					s.checkPicture(t, watch(t, e, plan, r, last), r, int(plan.Segment(last).First))
				}
			}
		})
	}
}

// checkRecipeSize matters because the recipe goes into every lease.
func checkRecipeSize(t *testing.T, plan *media.Plan) {
	if legs := len(recipeOf(t, plan).Container.PIDRanges); legs > 0 { // each has a few seconds of index too
		assert.Less(t, len(plan.Source.Recipe), 450+30*legs)
		return
	}
	r, err := recipe.Of(plan)
	require.NoError(t, err)
	assert.Less(t, len(plan.Source.Recipe), 400+50*max(1, len(r.AudioTracks)))
	r.AudioTracks, r.Subtitles = nil, nil
	bare, err := r.Encode()
	require.NoError(t, err)
	assert.Less(t, len(bare), 400, "without its tracks of sound and subtitles")
}

func (s *specimen) fill() {
	s.rate, s.frames = cmp.Or(s.rate, 30), cmp.Or(s.frames, 135)
	s.shape, s.height = cmp.Or(s.shape, 16.0/9), cmp.Or(s.height, 180)
	s.audio[1] = cmp.Or(s.audio[1], float64(s.frames)/s.rate)
	if s.number == nil {
		s.number = func(frame int) int { return frame }
	}
	if s.colours == nil {
		s.colours = faithful
	}
}

func (s *specimen) checkPicture(t *testing.T, v videotest.Viewing, r media.Rendition, first int) {
	assert.InEpsilon(t, s.shape, float64(v.Width)/float64(v.Height), 0.005, "shape of %s", r)
	assert.Equal(t, min(s.height, r.Height()), v.Height, "height of %s", r)
	require.Len(t, v.Frames, s.frames-first)
	for i, f := range v.Frames {
		require.InDelta(t, float64(first+i)/s.rate, f.At, 1e-4, "the time of frame %d of %s", first+i, r)
		require.Equal(t, s.number(first+i), f.Number, "the picture in frame %d of %s", first+i, r)
	}
	s.colours(t, v.Frames[len(v.Frames)-1])
}

func (s *specimen) checkAudio(t *testing.T, v videotest.Viewing, plan *media.Plan) {
	if s.mute {
		assert.Empty(t, v.Audio)
		return
	}
	assert.Zero(t, v.AudioAt)
	assert.InDelta(t, plan.Length().Seconds(), float64(len(v.Audio))/videotest.Rate, 0.045)
	from, to := s.audio[0], s.audio[1]
	for beep := math.Ceil(from) + 0.5; beep < to-0.1; beep++ {
		assert.InDelta(t, beep, v.Beep(beep-0.4, beep+0.4), 0.045, "sound against picture")
	}
	for index := uint32(1); index < plan.Segments(); index++ {
		join := plan.Time(plan.Segment(index).First).Seconds()
		switch amplitude, worst := v.Tone(join-0.15, join+0.15); {
		case join > from+0.2 && join < to-0.2:
			assert.Greater(t, amplitude, 0.04, "the tone is audible")
			// One sample lost or repeated would leave 0.029.
			assert.Less(t, worst/amplitude, 0.02, "the tone is unbroken at %.3f s", join)
		case join > to+0.2:
			assert.Zero(t, worst, "silence at %.3f s", join)
		}
	}
}
