package pool_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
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

// requireAnyOrder makes a rung's parts in order, backwards and at random, each way with another number of threads.
func requireAnyOrder(t *testing.T, e *pool.Encoder, plan *media.Plan) {
	t.Helper()
	var parts [][2]int
	for index := range plan.Segments() {
		for number := range plan.Parts(media.Key{Index: index}) {
			parts = append(parts, [2]int{int(index), number})
		}
	}
	sums := func(width int) map[[2]int]string {
		all := map[[2]int]string{}
		for _, part := range parts {
			task, done := videotest.Prepare(e, plan, media.Key{Index: uint32(part[0])}, part[1])
			task.SetPace(encode.Pace{Width: width})
			made := <-done
			require.NoError(t, made.Err, "part %d", part)
			all[part] = media.Sum(made.Output).String()[:8]
		}
		return all
	}
	inOrder := sums(2)
	slices.Reverse(parts)
	require.Equal(t, inOrder, sums(1), "backwards")
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	require.Equal(t, inOrder, sums(4), "at random")
}

// requireLike holds each of a rung's pictures against what ffmpeg draws of a graph.
func requireLike(t *testing.T, e *pool.Encoder, plan *media.Plan, graph string) {
	t.Helper()
	path, _ := track(t, e, plan, media.R360, 0)
	report := videotest.FFmpeg(t, "-f", "lavfi", "-i", graph, "-i", path, "-lavfi", "[0][1]scale2ref,psnr=stats_file=-", "-f", "null", "-")
	scores := regexp.MustCompile(`psnr_y:(\S+)`).FindAllSubmatch(report, -1)
	require.Len(t, scores, int(plan.Frames))
	for n, score := range scores {
		decibels, err := strconv.ParseFloat(string(score[1]), 64)
		require.NoError(t, err)
		require.Greater(t, decibels, 27.0, "picture %d", n)
	}
}

const moving = "testsrc2=s=320x180:r=24:d=12"

// spliced makes the first third of moving and the rest apart, with settings that need different headers.
func spliced(t *testing.T, extension, options string) (first, second string) {
	options = "-c:v libx264 -preset veryfast -bf 0 -g 24 " + options
	return videotest.Make(t, "a."+extension, options+" -profile:v baseline", moving+",trim=end=4"),
		videotest.Make(t, "b."+extension, options+" -output_ts_offset 4", moving+",trim=start=4,setpts=PTS-STARTPTS")
}

// flashTags lists those of audio and of video, but for the end of a sequence.
func flashTags(file []byte) (tags [][]byte) {
	for rest := file[13:]; len(rest) > 0; {
		size := 15 + int(binary.BigEndian.Uint32(rest)&0xffffff)
		isMedia := rest[0] == 8 || rest[0] == 9
		if isMedia && rest[12] != 2 {
			tags = append(tags, rest[:size])
		}
		rest = rest[size:]
	}
	return tags
}

func secondHeaderInFLV(t *testing.T) string {
	a, b := spliced(t, "flv", "")
	first, second := contents(t, a), flashTags(contents(t, b))
	copy(second[0][4:8], second[1][4:8]) // the header's time
	return written(t, "c.flv", slices.Concat(first[:13], slices.Concat(flashTags(first)...), slices.Concat(second...)))
}

// concatenated copies files into one, whose header is the first's.
func concatenated(t *testing.T, name string, paths ...string) string {
	list := written(t, "list", []byte("file "+strings.Join(paths, "\nfile ")+"\n"))
	return remuxed(func(*testing.T) string { return list }, "-f concat -safe 0 -auto_convert 0", name, "")(t)
}

// lastBox gives the body of an MP4's last box of a name.
func lastBox(file []byte, name string) []byte {
	at := bytes.LastIndex(file, []byte(name))
	return file[at+4 : at-4+int(binary.BigEndian.Uint32(file[at-4:]))]
}

// withBoxes gives an MP4 other bodies for some boxes of its index, which must come last.
func withBoxes(file []byte, bodies map[string][]byte) (made []byte) {
	for len(file) > 0 {
		size := binary.BigEndian.Uint32(file)
		name, body := string(file[4:8]), file[8:size]
		if bodies[name] != nil {
			body = bodies[name]
		} else if slices.Contains(strings.Fields("moov trak mdia minf stbl"), name) {
			body = withBoxes(body, bodies)
		}
		made, file = slices.Concat(made, words(uint32(8+len(body))), []byte(name), body), file[size:]
	}
	return made
}

func words(numbers ...uint32) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, numbers) // their size is fixed
	return data
}

func secondHeaderInQuickTime(t *testing.T) string {
	a, b := spliced(t, "mov", "-use_editlist 0")
	file := contents(t, concatenated(t, "c.mov", a, b))
	start := binary.BigEndian.Uint32(lastBox(file, "stco")[8:])
	middle := start
	for size := range slices.Chunk(lastBox(file, "stsz")[12:][:4*96], 4) {
		middle += binary.BigEndian.Uint32(size)
	}
	return written(t, "d.mov", withBoxes(file, map[string][]byte{
		"stsd": slices.Concat(words(0, 2), lastBox(file, "stsd")[8:], lastBox(contents(t, b), "stsd")[8:]),
		"stsc": words(0, 2, 1, 96, 1, 2, 192, 2), "stco": words(0, 2, start, middle),
	}))
}

// appendedInMatroska has the second encode's parameter sets in its first packet alone.
func appendedInMatroska(t *testing.T) string {
	a, b := spliced(t, "h264", "")
	second := contents(t, b)
	sets, _, _ := bytes.Cut(second, []byte("\x00\x00\x01\x06"))
	stream := written(t, "c.h264", slices.Concat(contents(t, a), sets, bytes.ReplaceAll(second, sets, nil)))
	timed := remuxed(func(*testing.T) string { return stream }, "-r 24", "d.mp4", "")
	return remuxed(timed, "", "e.mkv", "")(t)
}

func TestSoundSourceGivesItsOwnPicturesInAnyOrder(t *testing.T) {
	t.Parallel()
	const refresh = "-c:v libx264 -preset veryfast -tune zerolatency -g 16 -intra-refresh 1"
	for name, source := range map[string]func(*testing.T) string{
		"intra refresh in MP4":         file("a.mp4", refresh, moving),
		"intra refresh in MPEG-TS":     file("a.ts", refresh, moving),
		"open GOPs":                    file("a.mkv", "-c:v libx264 -preset veryfast -g 31 -x264-params open-gop=1", moving),
		"a second header in FLV":       secondHeaderInFLV,
		"a second header in QuickTime": secondHeaderInQuickTime,
		"encodes appended in Matroska": appendedInMatroska,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan, notes, err := e.Probe(t.Context(), source(t))
			require.NoError(t, err)
			notes = slices.DeleteFunc(notes, func(note string) bool { return strings.HasPrefix(note, "It plays with no sound.") })
			assert.Len(t, notes, 1, "it has no flaw to name")
			requireAnyOrder(t, e, &plan)
			requireLike(t, e, &plan, moving)
		})
	}
}

// withInsert joins three encodes as ffmpeg does, with parameter sets before each keyframe that closes its GOP. The
// middle one has open GOPs and other sets.
func withInsert(t *testing.T, name string, from, to int, film string) string {
	clip := func(options string, from, to int) string {
		return videotest.Make(t, "a.mp4", "-c:v libx264 -preset veryfast -g 6 -sc_threshold 0 -coder 0 "+options, fmt.Sprintf("%s,trim=%d:%d,setpts=PTS-STARTPTS", minute, from, to))
	}
	list := written(t, "list", fmt.Appendf(nil, "file %s\nfile %s\nfile %s\n", clip(film, 0, from), clip(openGOPs+" -crf 18", from, to), clip(film, to, 60)))
	return remuxed(func(*testing.T) string { return list }, "-f concat -safe 0", name, "")(t)
}

const (
	minute   = "testsrc2=s=160x90:r=6:d=60"
	openGOPs = "-x264-params open-gop=1:b-adapt=0"
)

func headersOf(t *testing.T, plan *media.Plan) (starts int) {
	r, err := recipe.Of(plan)
	require.NoError(t, err)
	for _, h := range r.Container.Headers {
		starts += len(h.From)
	}
	return starts
}

func TestALargeJoinedFilmGivesItsOwnPicturesInAnyOrder(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		file, film string
		from, to   int
	}{
		"on a sample":       {"b.mkv", openGOPs, 20, 23},
		"between samples":   {"b.mkv", openGOPs, 23, 25},
		"among closed GOPs": {"b.mp4", "", 23, 25},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := probe(t, e, large(t, withInsert(t, c.file, c.from, c.to, c.film)))
			requireAnyOrder(t, e, plan)
			requireLike(t, e, plan, minute)
		})
	}
}

// An earlier release's samples showed only that each keyframe has parameter sets. A seek meets one that has none.
func TestAnInsertThatNoSampleHintedAtGetsItsOwnHeader(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]func(*testing.T) string{
		"H.264": func(t *testing.T) string { return withInsert(t, "b.mkv", 23, 25, "") },
		"HEVC":  func(t *testing.T) string { return joinedHEVC(t, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := newEncoder(t)
			plan := sampledPlan(t, e, source(t))
			requireAnyOrder(t, e, plan)
			requireLike(t, e, plan, minute)
		})
	}
}

// joinedHEVC is a minute in Matroska, with a short insert. Each of its three encodes has
// parameter sets in its first packet, and the film repeats its own before each keyframe if it is asked to.
func joinedHEVC(t *testing.T, repeated bool) string {
	const options = "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:info=0:keyint=2:scenecut=0:bframes=0:open-gop=0"
	var stream []byte
	for n, part := range []string{"0:23", "23:24.5", "24.5:60"} {
		clip := contents(t, videotest.Make(t, "a.hevc", options+[]string{"", ":signhide=1:qp=20"}[n%2], minute+",trim="+part+",setpts=PTS-STARTPTS"))
		if sets, _, _ := bytes.Cut(clip, []byte("\x00\x00\x01\x28")); n == 1 || !repeated {
			clip = slices.Concat(sets, bytes.ReplaceAll(clip, sets, nil))
		}
		stream = append(stream, clip...)
	}
	path := remuxed(remuxed(text("b.hevc", string(stream)), "-r 6", "c.mp4", ""), "", "d.mkv", "")(t)
	if repeated {
		return path
	}
	// The first packet's sets, which a muxer would leave to the header, become filler.
	data, first := contents(t, path), positions(t, path)[0]
	for at := first + 4; data[at+4]>>1 >= 32; at += 4 + int(binary.BigEndian.Uint32(data[at:])) {
		data[at+4] = 38 << 1
	}
	return written(t, "e.mkv", data)
}

func TestAnInsertAmongKeyframesWithoutSetsGetsItsOwnHeader(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, large(t, joinedHEVC(t, false)))
	require.Positive(t, headersOf(t, plan))
	requireAnyOrder(t, e, plan)
	requireLike(t, e, plan, minute)
}

// positions lists where a file's pictures start.
func positions(t *testing.T, path string) (all []int) {
	listing := videotest.Probe(t, "-select_streams", "v", "-show_entries", "packet=pos", "-of", "csv=p=0", path)
	for _, digits := range regexp.MustCompile(`\d+`).FindAllString(listing, -1) {
		position, err := strconv.Atoi(digits)
		require.NoError(t, err)
		all = append(all, position)
	}
	return all
}

func TestDamagedSourceGivesTheSameBytesInAnyOrder(t *testing.T) {
	t.Parallel()
	harms := map[string]func(file []byte, from, to int) []byte{
		"zeros within": func(file []byte, from, to int) []byte { clear(file[(from+to)/2:][:(to-from)/4]); return file },
		"zeros over":   func(file []byte, from, to int) []byte { clear(file[from-200 : (from+to)/2]); return file },
		"the loss of":  slices.Delete[[]byte],
	}
	const inter = "-c:v libx264 -preset veryfast -threads 1 -g 35"
	for _, c := range []struct{ name, options, harm string }{
		{"prores.mov", "-c:v prores -profile:v 0", "zeros within"},
		{"ffv1.mkv", "-c:v ffv1 -level 3 -g 1", "zeros within"},
		{"mjpeg.avi", "-c:v mjpeg", "zeros within"},
		{"dnxhr.mxf", "-c:v dnxhd -profile:v dnxhr_lb -pix_fmt yuv422p", "zeros over"},
		{"h264.mkv", inter, "zeros over"},
		{"h264.ts", inter, "the loss of"},
		{"h264.flv", inter, "the loss of"},
		{"mpeg2.ts", "-c:v mpeg2video -bf 2", "the loss of"},
	} {
		t.Run(fmt.Sprint(c.harm, " pictures of ", c.name), func(t *testing.T) {
			t.Parallel()
			path := videotest.Make(t, c.name, c.options, moving+",noise=alls=6:allf=t")
			data, at := contents(t, path), positions(t, path)
			for _, n := range []int{210, 192, 140, 85, 48, 47} {
				data = harms[c.harm](data, at[n], at[n+1])
			}
			e := newEncoder(t)
			requireAnyOrder(t, e, probe(t, e, written(t, c.name, data)))
		})
	}
}

// A false alarm costs a start several decodes, the last on one thread.
func TestSoundSourceIsEncodedOnceAfterASeek(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"plain.mkv": "-c:v libx264 -preset ultrafast -g 48", "a.mkv": h264, "a.ts": h264, "a.flv": h264 + aac, "a.vob": mpeg2, "a.mxf": mpeg2,
		"open.mp4": "-c:v libx264 -preset veryfast -g 31 -x264-params open-gop=1", "prores.mov": "-c:v prores -profile:v 0",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counted := videotest.Tamper(t, program(t))
			plan, e := probe(t, newEncoder(t), videotest.Make(t, name, options, moving, audio(48_000, 12))), newEncoder(t, counted.Path)
			for _, index := range []uint32{1, 2, 0} {
				segment(t, e, plan, media.Key{Index: index})
			}
			assert.Equal(t, 6, counted.Encodes())
		})
	}
}

func TestAnAVIWhoseFirstPictureIsHeldKeepsItsLength(t *testing.T) {
	t.Parallel()
	for _, held := range []int{5, 50} {
		graph := fmt.Sprintf("%s,select='not(between(n,1,%d))'", moving, held)
		plan := probe(t, newEncoder(t), videotest.Make(t, "a.avi", "-c:v libx264 -preset veryfast -g 30 -fps_mode vfr", graph))
		assert.InDelta(t, 288, plan.Frames, 2)
	}
}

func TestPicturesFromAPaletteKeepTheirColours(t *testing.T) {
	t.Parallel()
	for name, codec := range map[string]string{"raw.mov": "rawvideo", "rle.avi": "msvideo1", "smc.mov": "smc", "png.mov": "png"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const grey = moving + ",format=gray,format=pal8"
			e := newEncoder(t)
			plan := probe(t, e, videotest.Make(t, name, "-c:v "+codec, grey))
			requireAnyOrder(t, e, plan)
			requireLike(t, e, plan, moving+",format=gray")
		})
	}
}

func TestAnAVIWhosePaletteASeekWouldLoseIsRefusedWithAdviceThatWorks(t *testing.T) {
	t.Parallel()
	e, path := newEncoder(t), videotest.Make(t, "a.avi", "-c:v rawvideo", moving+",format=gray,format=pal8")
	_, _, err := e.Probe(t.Context(), path)
	require.ErrorContains(t, err, "ffmpeg -i FILE -map 0 -c copy -c:v ffv1 NEW.mkv")
	converted := remuxed(func(*testing.T) string { return path }, "", "b.mkv", "-map 0 -c:v ffv1")(t)
	requireLike(t, e, probeAllRungs(t, e, converted), moving+",format=gray")
}

func TestAnAVIInBlackAndWhiteNeedsNoPalette(t *testing.T) {
	t.Parallel()
	probe(t, newEncoder(t), videotest.Make(t, "a.avi", "-v quiet -c:v rawvideo -pix_fmt monow", moving))
}

func TestALargeSourceGoesUnfilteredAndKeepsItsBytesInAnyOrder(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	large := probe(t, e, videotest.Make(t, "a.mp4", "-c:v libx264 -preset ultrafast", "testsrc2=s=3840x2160:r=24,trim=end_frame=2"))
	require.True(t, recipeOf(t, large).Video.Unfiltered)
	for _, options := range []string{"-c:v libx264 -preset veryfast -g 72", "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=72"} {
		plan := probe(t, e, videotest.Make(t, "a.mp4", options, moving+",trim=end=8"))
		filtered, r := segment(t, e, plan, media.Key{}), recipeOf(t, plan)
		require.False(t, r.Video.Unfiltered)
		r.Video.Unfiltered = true
		var err error
		plan.Source.Recipe, err = r.Encode()
		require.NoError(t, err)
		require.NotEqual(t, media.Sum(filtered), media.Sum(segment(t, e, plan, media.Key{})))
		requireAnyOrder(t, e, plan)
	}
}
