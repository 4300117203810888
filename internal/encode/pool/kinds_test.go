package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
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

const (
	broadcastVideo = "-c:v mpeg2video -q:v 2 -bf 2 "
	fields         = "-flags +ildct+ilme "
)

func trimmed(codec string) specimen {
	container := map[bool]string{false: "a.mov", true: "a.mp4"}[strings.Contains(codec, "lib")]
	return specimen{
		name: "a keyframe that an edit list hides, in " + strings.Fields(codec)[1], mute: true, number: func(frame int) int { return frame + 30 },
		make: remuxed(file(container, codec, picture("320:180", "30", 165)), "-ss 1", container, ""),
	}
}

// waves is smooth motion, between the places where the pattern is read. The number is made faint, since
// its digits jump about as nothing that is filmed does.
const waves = `,geq=cb='cb(X,Y)':cr='cr(X,Y)':lum='if(between(Y/H,0.24,0.43)+between(Y/H,0.57,0.76),128+100*sin(X/8+N/2),` +
	`if(lt(Y/H,0.33),126+(lum(X,Y)-126)/5,lum(X,Y)))'`

// twoInThree skips every third number. Otherwise a field's last digit never changes, and passes for a still stripe.
const twoInThree = ",select='lt(mod(n,3),2)',setpts=N"

// woven has each picture's two fields from two moments.
func woven(name, options, order string) specimen {
	return specimen{
		name: name, height: 288, rate: 50, frames: 226, shape: 4.0 / 3, mute: true, number: func(frame int) int { return 3 * frame / 2 },
		make: file("a.mkv", options+" -aspect 4:3", picture("384:288", "50", 339)+twoInThree+waves+",tinterlace=interleave_"+order),
	}
}

// kinds are faults that a file's opening, its labels or its container lead a reader into.
var kinds = []specimen{
	trimmed("-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:keyint=100:scenecut=0"),
	trimmed("-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 100"),
	trimmed("-c:v libaom-av1 -usage realtime -cpu-used 8 -g 100"),
	trimmed("-c:v mpeg4 -q:v 2 -g 100 -sc_threshold 1000000"),
	trimmed("-c:v mpeg2video -q:v 2 -g 100 -sc_threshold 1000000"),
	{name: "an index that calls every picture a keyframe", mute: true, make: noSyncTable("-c:v mpeg4 -q:v 2 -g 100 -sc_threshold 1000000")},
	{name: "the same in H.263", height: 288, mute: true, shape: 4.0 / 3, make: noSyncTable("-c:v h263 -s 352x288 -aspect 4:3 -q:v 2 -g 100 -sc_threshold 1000000")},
	{name: "the same in H.264", mute: true, make: noSyncTable(h264 + "-sc_threshold 0")},
	{
		name: "a film that ends within an open GOP of its last seek", rate: 1, frames: 13, mute: true,
		make: file("a.mp4", h264+"-x264-params open-gop=1:keyint=3:min-keyint=3:bframes=2:b-adapt=0:scenecut=0", picture("320:180", "1", 13)),
	},

	{name: "two programmes", make: twoProgrammes, left: "another programme"},
	{
		name: "a larger still before the film", left: "it is a still",
		make: file("a.mp4", "-map 0 -map 1 -map 2 "+h264+aac, "color=size=1280x720:rate=30,trim=end_frame=1", small, tone),
	},
	{
		name: "a larger preview of a few seconds", frames: 300, mute: true, left: "a title has one picture",
		make: file("a.mkv", "-map 0 -map 1 "+h264, "color=size=640x360:rate=30:duration=2", picture("320:180", "30", 300)),
	},

	{name: "Matroska's crop", mute: true, make: matroskaCrop},
	{name: "a clean aperture", mute: true, make: cleanAperture},
	{name: "ProRes in Display P3", mute: true, make: graded("smpte432", "bt709")},
	{name: "ProRes in BT.2020", mute: true, make: graded("bt2020", "bt2020nc")},
	{name: "RGB", mute: true, make: file("a.mov", "-c:v png", videotest.Pattern("30", 135)+",scale=320:180:flags=neighbor,setsar=1")},
	{name: "a picture of a few pixels", height: 32, mute: true, shape: 4, make: file("a.mkv", "-c:v ffv1", videotest.Pattern("30", 135)+",scale=48:12:flags=neighbor,setsar=1")},

	woven("interlaced, top field first", broadcastVideo+fields+"-top 1", "top"),
	woven("interlaced, bottom field first", h264+fields+"-top 0", "bottom"),
	woven("interlaced, but marked as progressive", h264+"-vf setfield=prog", "top"),
	woven("interlaced, and marked in the wrong order", h264+fields+"-vf setfield=tff -top 1", "bottom"),
	{name: "progressive, but marked as interlaced", height: 288, mute: true, make: file("a.mkv", h264+fields+"-top 1", picture("512:288", "30", 135))},
	{
		name: "film through telecine", height: 288, rate: 24000.0 / 1001, frames: 240, mute: true,
		make: file("a.ts", broadcastVideo+fields+"-top 1", picture("512:288", "24000/1001", 240)+",telecine"),
	},
	{
		name: "10-bit H.264 with B-frames in MXF", rate: 25, frames: 225,
		make: file("a.mxf", h264+"-g 50 -b_strategy 0 -pix_fmt yuv422p10le -c:a pcm_s24le", picture("320:180", "25", 225), audio(48_000, 9)),
	},

	{name: "Matroska with no index", frames: 270, make: file("a.mkv", h264+aac+"-live 1", picture("320:180", "30", 270), audio(48_000, 9))},
	{
		name: "MP4 in fragments, as a recorder writes it", frames: 270, mute: true,
		make: file("a.mp4", h264+"-movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer", picture("320:180", "30", 270)),
	},
}

func noSyncTable(codec string) func(*testing.T) string {
	return func(t *testing.T) string {
		data := contents(t, videotest.Make(t, "a.mov", codec, small))
		copy(data[bytes.LastIndex(data, []byte("stss")):], "free")
		return written(t, "a.mov", data)
	}
}

// twoProgrammes lists the other programme's audio, which is silence, before the film's.
func twoProgrammes(t *testing.T) string {
	return videotest.Make(t, "a.ts", "-map 0 -map 1 -map 2 -map 3 -program st=0:st=1 -program st=2:st=3 -c:a mp2 "+h264,
		"color=size=160x90:rate=30:duration=4.5", "anullsrc=duration=4.5", small, tone)
}

// bordered has red edges: 16 pixels on the left, 48 on the right, and 40 lines below.
var bordered = small + ",pad=384:220:16:0:red"

// matroskaCrop puts the crop where ffmpeg wrote a padded title. No option writes one.
func matroskaCrop(t *testing.T) string {
	data := contents(t, videotest.Make(t, "a.mkv", h264+"-write_crc32 0 -metadata:s:v title="+strings.Repeat("x", 29), bordered))
	name, video := bytes.Index(data, []byte("\x53\x6e\x9dxxx")), bytes.Index(data, []byte("\xb0\x82\x01\x80"))
	require.Less(t, name, video)
	crop := append([]byte("\x54\xcc\x81\x10\x54\xdd\x81\x30\x54\xaa\x81\x28\xec\x92"), make([]byte, 18)...)
	data[video-1] += byte(len(crop))
	return written(t, "a.mkv", slices.Concat(data[:name], data[name+len(crop):video], crop, data[video:]))
}

func cleanAperture(t *testing.T) string {
	data := contents(t, videotest.Make(t, "a.mp4", h264, bordered))
	clap, err := binary.Append([]byte("\x00\x00\x00\x28clap"), binary.BigEndian, []int32{320, 1, 180, 1, -16, 1, -20, 1})
	require.NoError(t, err)
	at := bytes.LastIndex(data, []byte("avcC")) - 4
	for _, parent := range []string{"moov", "trak", "mdia", "minf", "stbl", "stsd", "avc1"} {
		size := data[bytes.LastIndex(data[:at], []byte(parent))-4:]
		binary.BigEndian.PutUint32(size, binary.BigEndian.Uint32(size)+uint32(len(clap)))
	}
	return written(t, "a.mp4", slices.Insert(data, at, clap...))
}

// graded has the pattern's colours in wider primaries.
func graded(primaries, matrix string) func(*testing.T) string {
	return file("a.mov", fmt.Sprintf("-c:v prores_aw -movflags write_colr -color_primaries %s -colorspace %s -color_trc bt709", primaries, matrix),
		videotest.Pattern("30", 135)+",scale=320:180:flags=neighbor,setsar=1,format=gbrpf32le,"+
			fmt.Sprintf("zscale=tin=bt709:pin=bt709:t=bt709:p=%s:m=%s:r=tv,format=yuv422p10le", primaries, matrix))
}

// joined is a broadcast of two stretches, which change over after 3 s.
func joined(t *testing.T, firstOptions, first, secondOptions, second string) string {
	const options = broadcastVideo + "-bf 0 -copyts -output_ts_offset 10 -mpegts_flags initial_discontinuity "
	return written(t, "c.ts", append(
		contents(t, videotest.Make(t, "a.ts", options+firstOptions, first+",trim=end=3")),
		contents(t, videotest.Make(t, "b.ts", options+secondOptions, second+",trim=start=3"))...))
}

func TestEachStretchKeepsItsOwnShape(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, joined(t, "-aspect 4:3", "color=white:size=352x288:rate=25", "-aspect 16:9", "color=white:size=352x288:rate=25:duration=12"))
	path, _ := track(t, e, plan, media.R360, 0)
	const columns = 32
	rows := slices.Collect(slices.Chunk(videotest.FFmpeg(t, "-i", path, "-vf", "scale=32:1:flags=area", "-pix_fmt", "gray", "-f", "rawvideo", "-"), columns))
	require.Len(t, rows, 300)
	for frame, row := range rows {
		white := len(slices.DeleteFunc(row, func(sample byte) bool { return sample < 128 }))
		require.Equal(t, map[bool]int{true: columns * 3 / 4, false: columns}[frame < 75], white, "the width of frame %d", frame)
	}
}

func TestInterlacingThatBeginsLateIsUndone(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, joined(t, "", picture("512:288", "25", 75),
		fields+"-top 1", picture("512:288", "50", 675)+twoInThree+waves+",tinterlace=interleave_top"))
	frames := watch(t, e, plan, media.R1080, 0).Frames
	require.Len(t, frames, 450)
	for n, f := range frames {
		require.Equal(t, map[bool]int{true: n / 2, false: 3 * n / 2}[n < 150], f.Number, "frame %d", n)
	}
}

func TestLadderKeepsToItsLimits(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for source, want := range map[string][4]string{
		"3840x2160":            {"640x360", "854x480", "1280x720", "1920x1080"},
		"2048x858":             {"640x268", "854x358", "1280x536", "1920x804"},
		"1080x1920":            {"360x640", "480x854", "720x1280", "1080x1920"},
		"1280x720":             {"640x360", "854x480", "1280x720", "1280x720"},
		"720x480,setsar=40/33": {"640x352", "854x470", "872x480", "872x480"},
		"320x240":              {"320x240", "320x240", "320x240", "320x240"},
	} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			plan := probeAllRungs(t, e, videotest.Make(t, "a.mp4", "-c:v libx264 -preset ultrafast -frames:v 3", "testsrc2=rate=30:size="+source))
			bandwidth := 0
			for i, r := range media.Ladder {
				v, err := e.Variant(plan, r)
				require.NoError(t, err)
				assert.Equal(t, want[i], fmt.Sprint(v.Width, "x", v.Height))
				assert.LessOrEqual(t, v.Codecs, "avc1.640029", "level 4.1")
				assert.Greater(t, v.Bandwidth, bandwidth)
				bandwidth = v.Bandwidth
			}
		})
	}
}

func TestDeclaredPeakIsNearThatOfAScenePastTheOpening(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probeAllRungs(t, e, videotest.Make(t, "a.mp4", h264, "testsrc2=size=320x180:rate=15:duration=120,noise=alls=12:allf=t:enable='between(t,71,81)'"))
	for _, r := range []media.Rendition{media.R360, media.R1080} {
		v, err := e.Variant(plan, r)
		require.NoError(t, err)
		path, peak := track(t, e, plan, r, 0)
		assert.Less(t, float64(v.Bandwidth), 1.3*peak)
		assert.Greater(t, peak, 1.5*float64(8*len(contents(t, path)))/120, "the scene keeps its bits")
	}
}

func TestGrainLowersTheTitlesQualityOnce(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	source := func(grain string) *media.Plan {
		return probe(t, e, videotest.Make(t, "a.mp4", "-c:v libx264 -preset ultrafast", picture("640:360", "30", 240)+grain))
	}
	quantizer := func(plan *media.Plan) int {
		r, err := recipe.Of(plan)
		require.NoError(t, err)
		return r.Rungs[media.R360].Quantizer
	}
	clean, grainy := source(""), source(",noise=alls=50:allf=t")
	assert.Greater(t, quantizer(grainy), quantizer(clean), "the import lowers it, so that no part need be encoded twice")

	v, err := e.Variant(grainy, media.R360)
	require.NoError(t, err)
	assert.LessOrEqual(t, v.Bandwidth, 2*media.R360.Bitrate())
	watch(t, e, grainy, media.R360, 0) // which holds each segment to that
}

func TestSourceWithNoIndexIsReadOnlyAroundTheSegment(t *testing.T) {
	t.Parallel()
	// Noise that is stored whole makes half a megabyte a second.
	original := videotest.Make(t, "a.mkv", "-c:v libx264 -preset ultrafast -qp 0 -g 10", "color=gray:size=192x108:rate=15:duration=150,noise=alls=99:allf=t")
	for name, options := range map[string]string{
		"live.mkv": "-live 1", "fragments.mp4": "-movflags frag_keyframe+empty_moov+skip_trailer", "a.ts": "", "a.flv": "",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := remuxed(func(*testing.T) string { return original }, "", name, options)(t)
			url, sent := serve(t, path)
			plan := probe(t, newEncoder(t), url+"/"+filepath.Base(path))
			sent.Store(0)
			segment(t, newEncoder(t), plan, media.Key{Index: 30})
			assert.Less(t, sent.Load(), int64(len(contents(t, path))/5))
		})
	}
}
