package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
)

const x265 = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1"

// declared are the streams of which FFmpeg's usual decoder gives something other than the picture that is meant.
var declared = []specimen{
	{name: "high-throughput JPEG 2000 in MXF", height: 36, rate: 25, frames: 50, mute: true, number: none, make: highThroughput("a.mxf")},
	{name: "high-throughput JPEG 2000 in QuickTime", height: 36, rate: 25, frames: 50, mute: true, number: none, make: highThroughput("a.mov")},
	{name: "JPEG 2000 in YCbCr 4:4:4", rate: 25, frames: 25, mute: true, make: file("a.mxf", jpeg2000+"-pix_fmt yuv444p10le", picture("320:180", "25", 25))},
	{name: "JPEG 2000 in YCbCr that nothing declares", rate: 25, frames: 25, mute: true, make: file("a.mov", jpeg2000+"-pix_fmt yuv444p", picture("320:180", "25", 25))},
	{
		name: "JPEG 2000 in dull RGB", rate: 25, frames: 25, mute: true, number: none, colours: greyOf(100),
		make: file("a.mov", jpeg2000+"-pix_fmt rgb24", "color=0x646464:size=320x180:rate=25:duration=1"),
	},
	{name: "JPEG 2000 in RGB that is declared as YCbCr", rate: 25, frames: 25, mute: true, make: file("a.mxf", jpeg2000+"-pix_fmt rgb48le", picture("320:180", "25", 25))},

	inFields("HEVC in fields, the top first", hevcFields("a.ts", "top", ":interlace=tff:keyint=120", "setsar=1")),
	inFields("HEVC in fields, the bottom first", hevcFields("a.mp4", "bottom", ":interlace=bff:keyint=50", "setsar=1")),
	inFields("HEVC whose keyframes are second fields too", hevcFields("a.mkv", "top", ":interlace=tff:keyint=33:scenecut=0", "setsar=1")),
	inFields("HEVC whose shape is stated for one field", hevcFields("a.mkv", "top", ":interlace=tff:keyint=50", "setdar=4/3")),
	woven("HEVC of whole frames that are marked as fields", x265+":interlace=tff", "top"),
	inFields("JPEG 2000 in fields in MXF", pairedFields("a.mxf")),
	inFields("JPEG 2000 in fields in QuickTime", pairedFields("a.mov")),

	stereo("side by side", "a.mkv", "-metadata:s:v stereo_mode=left_right", "[l][r]hstack"),
	stereo("side by side at half the width", "a.mkv", "-metadata:s:v stereo_mode=left_right", "[l][r]hstack,scale=320:180,setsar=1"),
	stereo("the right eye first", "a.mkv", "-metadata:s:v stereo_mode=right_left", "[r][l]hstack"),
	stereo("top and bottom", "a.mkv", "-metadata:s:v stereo_mode=top_bottom", "[l][r]vstack"),
	stereo("top and bottom at half the height", "a.mkv", "-metadata:s:v stereo_mode=top_bottom", "[l][r]vstack,scale=320:180,setsar=1"),
	stereo("side by side, by the codec's word", "a.mp4", "-x264-params frame-packing=3", "[l][r]hstack,scale=320:180,setsar=1"),
	stereo("top and bottom, by the codec's word", "a.ts", "-x264-params frame-packing=4", "[l][r]vstack"),
	{name: "3D as mkvmerge writes it", frames: 30, mute: true, left: "left eye", make: merged(stereo("", "a.mp4", "", "[l][r]hstack").make, "--stereo-mode", "0:1")},

	{
		name: "upside down, by the codec's word", frames: 30, mute: true, left: "set upright",
		make: file("a.mkv", h264+"-bsf:v h264_metadata=display_orientation=insert:rotate=180", oneSecond+",hflip,vflip"),
	},

	transparent("ProRes", "a.mov", "-c:v prores_ks -profile:v 4444 -pix_fmt yuva444p10le"),
	transparent("PNG", "a.mov", "-c:v png -pix_fmt rgba"),
	transparent("VP9", "a.webm", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -crf 10 -b:v 0 -g 50 -pix_fmt yuva420p"),
	transparent("FFV1", "a.mkv", "-c:v ffv1 -pix_fmt yuva420p"),
	{name: "alpha that nobody filled in", frames: 30, mute: true, left: "it is ignored", make: file("a.mov", "-c:v png", oneSecond+",format=rgba,lutrgb=a=0")},

	{name: "HEVC in black and white", frames: 30, mute: true, colours: greyOf(64), make: file("a.mp4", x265+":range=limited -color_range tv", oneSecond+",drawbox=y=60:h=60:t=fill:c=0x404040,extractplanes=y")},
	{
		name: "a full range that only the container declares", frames: 30, mute: true,
		make: merged(file("a.mp4", x265, oneSecond+",scale=out_range=pc,setrange=tv"), "--color-range", "0:2"),
	},
}

// oneSecond is enough of the pattern where nothing depends on a seek.
var oneSecond = picture("320:180", "30", 30)

func none(int) int { return 0 }

func greyOf(level int) func(*testing.T, videotest.Frame) {
	return func(t *testing.T, f videotest.Frame) {
		assert.InDeltaSlice(t, []int{level, level, level}, f.Grey[:], 3)
	}
}

const jpeg2000 = "-c:v jpeg2000 -format j2k "

// highThroughput repeats the pattern's first picture, which OpenJPH coded since ffmpeg can't.
func highThroughput(name string) func(*testing.T) string {
	return func(t *testing.T) string {
		path := filepath.Join(t.TempDir(), name)
		videotest.FFmpeg(t, append(strings.Fields("-v quiet -f image2 -loop 1 -c:v libopenjpeg -i testdata/high-throughput.j2c -frames:v 50 -c copy"), path)...)
		return path
	}
}

func inFields(name string, source func(*testing.T) string) specimen {
	s := woven(name, "", "top")
	s.make = source
	return s
}

func separate(order string) string {
	return picture("384:288", "50", 339) + twoInThree + waves + ",tinterlace=interleave_" + order + ",separatefields"
}

func hevcFields(name, order, parameters, shape string) func(*testing.T) string {
	return file(name, x265+parameters, separate(order)+","+shape)
}

// pairedFields has two codestreams in each packet, as SMPTE ST 422 has it.
func pairedFields(name string) func(*testing.T) string {
	return func(t *testing.T) string {
		folder := filepath.Dir(videotest.Make(t, "%d.j2c", jpeg2000+"-fps_mode passthrough -f image2 -start_number 0", separate("top")))
		field := func(n int) []byte { return contents(t, filepath.Join(folder, fmt.Sprint(n, ".j2c"))) }
		for n := range 113 {
			require.NoError(t, os.WriteFile(filepath.Join(folder, fmt.Sprint("frame", n, ".j2c")), append(field(2*n), field(2*n+1)...), 0o600))
		}
		path := filepath.Join(folder, name)
		videotest.FFmpeg(t, "-f", "image2", "-i", filepath.Join(folder, "frame%d.j2c"), "-c", "copy", "-aspect", "4:3", path)
		if filepath.Ext(name) == ".mxf" {
			return separateFields(t, path)
		}
		return path
	}
}

// separateFields changes an MXF's frame layout, so that the heights that it states are those of one field.
func separateFields(t *testing.T, path string) string {
	const layout = "\x32\x0c\x00\x01"
	data := contents(t, path)
	require.Contains(t, string(data), layout+"\x00")
	return written(t, "a.mxf", bytes.ReplaceAll(data, []byte(layout+"\x00"), []byte(layout+"\x01")))
}

// stereo has the pattern as the left eye's view, and red as the right's.
func stereo(name, container, options, packing string) specimen {
	return specimen{
		name: "3D: " + name, frames: 30, mute: true, left: "left eye",
		make: file(container, h264+options, oneSecond+",split[l][red];[red]drawbox=t=fill:c=red[r];"+packing),
	}
}

// merged passes a file through mkvmerge.
func merged(original func(*testing.T) string, options ...string) func(*testing.T) string {
	return func(t *testing.T) string {
		need.Program(t, "mkvmerge")
		path := filepath.Join(t.TempDir(), "merged.mkv")
		output, err := exec.CommandContext(t.Context(), "mkvmerge", slices.Concat([]string{"-q", "-o", path}, options, []string{original(t)})...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return path
	}
}

// transparent has a grey band that is half transparent, and a coloured one that is wholly so.
func transparent(codec, name, options string) specimen {
	const alpha = ",format=gbrap,geq=r='r(X,Y)':g='g(X,Y)':b='b(X,Y)':a='if(lt(Y,2),255,if(lt(Y,4),128,0))'"
	return specimen{
		name: "alpha in " + codec, frames: 30, mute: true, left: "laid over black",
		make: file(name, options, videotest.Pattern("30", 30)+alpha+",scale=320:180:flags=neighbor,setsar=1"),
		colours: func(t *testing.T, f videotest.Frame) {
			assert.InDeltaSlice(t, []int{64, 64, 64}, f.Grey[:], 4)
			assert.InDeltaSlice(t, []int{0, 0, 0}, f.Colour[:], 3)
		},
	}
}

func TestPicturesThatWouldBeWrongAreRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for name, c := range map[string]struct {
		make  func(*testing.T) string
		cause string
	}{
		"Dolby Vision that only its frames declare": {dolbyVision("a.mp4"), "Dolby Vision"},
		"the same in Matroska":                      {dolbyVision("a.mkv"), "Dolby Vision"},
		"ICtCp":                                     {file("a.mp4", x265+":colormatrix=ictcp", oneSecond), "matrix 14"},
		"logarithmic brightness":                    {file("a.mp4", h264+"-color_trc log100", oneSecond), "logarithmic"},
		"XYZ primaries":                             {file("a.mp4", h264+"-color_primaries smpte428", oneSecond), "XYZ"},
		"3D in alternate lines":                     {file("a.mkv", h264+"-metadata:s:v stereo_mode=row_interleaved_lr", oneSecond), "interleaved"},
		"3D in alternate pictures":                  {file("a.mp4", h264+"-x264-params frame-packing=5", oneSecond), "interleaved"},
		"3D in a part of the film":                  {endingIn("-x264-params frame-packing=3", "25", ""), "only a part of it is stereoscopic"},
		"ICtCp in a part of the film":               {endingIn("-colorspace ictcp", "25", ""), "matrix 14"},
		"an IMF package's playlist":                 {text("CPL.xml", `<?xml version="1.0"?><CompositionPlaylist/>`), "IMF package"},
		"HEVC with only its top fields": {
			file("a.mkv", x265+":interlace=tff:keyint=1 -bsf:v noise=drop=mod(n\\,2)", picture("384:144", "50", 50)), "only one in each frame",
		},
		"a field in each packet of JPEG 2000": {func(t *testing.T) string {
			return separateFields(t, videotest.Make(t, "a.mxf", jpeg2000, picture("384:144", "50", 50)))
		}, "each packet holds one field"},
		"a feature that the decoder lacks": {func(t *testing.T) string {
			// This is the marker of a transform of several components, from part 2 of JPEG 2000, in place of a comment's.
			data := contents(t, videotest.Make(t, "a.mov", jpeg2000, picture("64:36", "25", 50)))
			return written(t, "a.mov", bytes.ReplaceAll(data, []byte("\xff\x64\x00"), []byte("\xff\x74\x00")))
		}, "unsupported marker 0xFF74"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _, err := e.Probe(t.Context(), c.make(t))
			require.ErrorIs(t, err, encode.ErrSource)
			assert.ErrorContains(t, err, c.cause)
		})
	}
}

// endingIn is 24 s of H.264, and then half a second of another encode, which lies past every point that an import spreads through it.
func endingIn(options, rate, filters string) func(*testing.T) string {
	return func(t *testing.T) string {
		const common = h264 + "-bf 0 -g 25 -mpegts_flags initial_discontinuity "
		film := videotest.Make(t, "a.ts", common, "color=size=352x288:rate=25:duration=24")
		ending := videotest.Make(t, "b.ts", common+"-output_ts_offset 24 "+options, moments("a", rate, 24)+filters)
		return written(t, "c.ts", append(contents(t, film), contents(t, ending)...))
	}
}

func TestSlowFieldsOfHEVCAreKnownByTheirShape(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, videotest.Make(t, "a.mp4", x265+":interlace=tff", moments("a", "25", 50)+",tinterlace=interleave_top,separatefields,setsar=12/11"))
	path, _ := track(t, e, plan, media.R360, 0)
	assert.Equal(t, 288, videotest.Watch(t, path).Height)
	assert.InDelta(t, 50, movesOf(t, path, 1, 0), 1)
}

func TestASingleFieldKeepsItsFramesShape(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan, notes, err := e.Probe(t.Context(), separateFields(t, videotest.Make(t, "a.mxf", jpeg2000, picture("384:144", "25", 25))))
	require.NoError(t, err)
	assert.Contains(t, fmt.Sprint(notes), "only one field of each frame")
	v := watch(t, e, &plan, media.R360, 0)
	assert.InDelta(t, 4.0/3, float64(v.Width)/float64(v.Height), 0.01)
}

// dolbyVision gives each picture of HEVC the metadata of profile 5, and the container no record of it.
func dolbyVision(name string) func(*testing.T) string {
	return func(t *testing.T) string {
		const delimiter = "\x00\x00\x00\x01\x46\x01"
		raw := contents(t, videotest.Make(t, "a.hevc", x265+":range=full:bframes=0:aud=1 -pix_fmt yuv420p10le", picture("320:180", "25", 25)))
		units := bytes.Split(raw, []byte(delimiter))
		for n := 1; n < len(units); n++ {
			units[n] = slices.Concat(units[n], profile5())
		}
		path := written(t, "b.hevc", bytes.Join(units, []byte(delimiter)))
		return remuxed(remuxed(func(*testing.T) string { return path }, "-r 25", "b.mp4", ""), "", name, "")(t)
	}
}

// bitWriter holds one bit in each byte.
type bitWriter []byte

func (w *bitWriter) fixed(width int, values ...int) {
	for _, value := range values {
		for bit := width - 1; bit >= 0; bit-- {
			*w = append(*w, byte(value>>bit&1))
		}
	}
}

func (w *bitWriter) golomb(values ...int) {
	for _, value := range values {
		w.fixed(2*len(fmt.Sprintf("%b", value+1))-1, value+1)
	}
}

func (w *bitWriter) bytes() []byte {
	packed := make([]byte, len(*w)/8)
	for i, bit := range *w {
		packed[i/8] = packed[i/8]<<1 | bit
	}
	return packed
}

// profile5 is a NAL unit of Dolby Vision's metadata, laid out as libavcodec's dovi_rpu.c reads it, with curves that change nothing.
func profile5() []byte {
	var w bitWriter
	w.fixed(6, 2)   // its type
	w.fixed(11, 18) // its format
	w.fixed(4, 0, 0)
	w.fixed(1, 1, 0) // the sequence is described
	w.fixed(2, 0)
	w.golomb(23)
	w.fixed(2, 1)
	w.fixed(1, 1) // full range
	w.golomb(2, 2, 4)
	w.fixed(8, 0b00000110) // no residual, and colours follow
	w.golomb(0, 0, 0)
	for range 3 {
		w.golomb(0)
		w.fixed(10, 0, 1023)
	}
	w.golomb(0, 0)
	for range 3 {
		w.golomb(0, 0)
		w.fixed(1, 0)
		w.golomb(0)
		w.fixed(23, 0)
		w.golomb(1)
		w.fixed(23, 0)
	}
	w.golomb(0, 0, 0)
	identity := []int{8192, 0, 0, 0, 8192, 0, 0, 0, 8192}
	w.fixed(16, identity...)
	w.fixed(32, 0, 0, 0)
	w.fixed(16, identity...)
	w.fixed(16, 0xffff, 0, 0, 0, 0)
	w.fixed(5, 12)
	w.fixed(2, 2, 0, 1)
	w.fixed(12, 62, 3696)
	w.fixed(10, 42)
	w.golomb(0)
	w.fixed(-len(w)&7, 0)

	crc := ^uint32(0)
	for _, bit := range w {
		crc = crc<<1 ^ 0x04c11db7*(crc>>31^uint32(bit))
	}
	unit := []byte("\x00\x00\x00\x01\x7c\x01\x19")
	for _, b := range append(binary.BigEndian.AppendUint32(w.bytes(), crc), 0x80) {
		if bytes.HasSuffix(unit, []byte{0, 0}) && b <= 3 {
			unit = append(unit, 3)
		}
		unit = append(unit, b)
	}
	return unit
}

func TestWovenAndMatchedPicturesHaveTheSameBytesFromAnyWayIn(t *testing.T) {
	t.Parallel()
	mixed := moments("a", "24000/1001", 120) + ",telecine[a];" + moments("b", "60000/1001", 60) +
		",tinterlace=interleave_bottom[b];[a][b]concat,setpts=N*1001/30000/TB"
	for name, source := range map[string]func(*testing.T) string{
		"HEVC in fields": file("a.ts", x265+":interlace=tff:keyint=33:scenecut=0", moments("a", "50", 300)+",tinterlace=interleave_top,separatefields"),
		"film and video": file("a.ts", broadcastVideo+fields+"-top 1 -r 30000/1001", mixed),
		"VP9 with alpha": file("a.webm", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 50", picture("96:54", "30", 135)+",format=yuva420p,lutyuv=a=128"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			requireSameBytes(t, e, probe(t, e, source(t)), media.R360)
		})
	}
}
