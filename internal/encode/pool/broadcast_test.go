package pool_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/media"
)

// legs is a broadcast with 5.76 s made by each of the options, which is a whole number of pictures and of frames of audio.
func legs(options ...string) func(*testing.T) string {
	const pictures, seconds = 144, 5.76
	return func(t *testing.T) string {
		var all []byte
		for i, own := range options {
			own = strings.Replace(own, afresh, fmt.Sprint("-output_ts_offset ", 10-float64(i)*seconds, " "), 1)
			all = append(all, contents(t, videotest.Make(t, "a.ts", "-copyts -output_ts_offset 10 -mpegts_flags initial_discontinuity "+own,
				picture("320:180", "25", (i+1)*pictures)+fmt.Sprint(",trim=start_frame=", i*pictures),
				audio(48_000, float64(i+1)*seconds)+fmt.Sprint(",atrim=start=", float64(i)*seconds)))...)
		}
		return written(t, "legs.ts", all)
	}
}

const (
	modern = h264 + "-c:a ac3 "
	older  = broadcastVideo + "-c:a mp2 "
	afresh = "AFRESH " // the clock starts again
	moved  = "-mpegts_start_pid 512 "
)

var broadcasts = []specimen{
	{name: "PIDs that change", rate: 25, frames: 288, make: legs(modern, modern+moved)},
	{name: "PIDs that change, and change back", rate: 25, frames: 432, make: legs(older, older+moved, older)},
	{name: "PIDs that change with the clock", rate: 25, frames: 432, make: legs(modern, modern+moved+afresh, modern+afresh)},
	{name: "a PID of video that changes with the clock", rate: 25, frames: 288, make: legs(modern, modern+afresh+"-streamid 0:300")},
	{name: "a service that changes", rate: 25, frames: 288, make: legs(modern, modern+moved+"-mpegts_service_id 7 -mpegts_pmt_start_pid 4100")},
	{name: "a PID of sound that changes", rate: 25, frames: 288, make: legs(modern, modern+"-streamid 1:300")},
	{name: "codecs that change with their PIDs", rate: 25, frames: 288, make: legs(broadcastVideo+"-c:a ac3 ", modern+moved)},
}

func TestPIDThatChangesItsKindIsRefused(t *testing.T) {
	t.Parallel()
	_, _, err := newEncoder(t).Probe(t.Context(), legs(modern, modern+"-mpegts_start_pid 257")(t))
	require.ErrorIs(t, err, encode.ErrSource)
	require.ErrorContains(t, err, "PID 257 carries sound and later video")
}

func TestALegHasTheSameBytesHoweverItIsReached(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	plan := probe(t, e, legs(older, modern+moved, older)(t))
	for _, r := range []media.Rendition{media.R360, media.Audio.Track(0)} {
		backwards, _ := track(t, e, plan, r, 0)
		assert.True(t, bytes.HasSuffix(contents(t, backwards), inOrder(t, newEncoder(t), plan, r)), "%s", r)
	}
}

func TestD10ShowsOnlyItsDisplayedArea(t *testing.T) {
	t.Parallel()
	const d10 = "-f mxf_d10 -c:v mpeg2video -pix_fmt yuv422p -g 1 -b:v 30M -minrate 30M -maxrate 30M -bufsize 1200k -rc_init_occupancy 1200k " +
		"-qmax 12 -flags +ildct+low_delay -intra_vlc 1 -non_linear_quant 1 -top 1 -aspect "
	e := newEncoder(t)
	for aspect, width := range map[string]int{"4:3": 768, "16:9": 1024} {
		master := videotest.Make(t, "a.mxf", d10+aspect, "color=black:size=720x576:rate=25:duration=0.4,pad=720:608:0:32:white")
		for _, rewrapped := range []string{"", ".mov", ".mkv"} {
			if rewrapped != "" {
				videotest.FFmpeg(t, "-i", master, "-c", "copy", master+rewrapped)
			}
			plan := probeAllRungs(t, e, master+rewrapped)
			v, err := e.Variant(plan, media.R1080)
			require.NoError(t, err)
			assert.Equal(t, [2]int{width, 576}, [2]int{v.Width, v.Height}, rewrapped)
			path, _ := track(t, e, plan, media.R1080, 0)
			assert.Less(t, slices.Max(videotest.FFmpeg(t, "-i", path, "-pix_fmt", "gray", "-f", "rawvideo", "-")), byte(32), "no white line is left")
		}
	}
}

// Each source is film that is marked as interlaced, but for a box that moves with every field for a while.
func TestEveryFieldIsShownThoughFewDiffer(t *testing.T) {
	t.Parallel()
	e := newEncoder(t)
	for name, c := range map[string]struct{ from, to, seconds int }{"throughout": {0, 100, 2}, "for a moment": {610, 622, 24}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := probeAllRungs(t, e, videotest.Make(t, "a.ts", broadcastVideo+fields+"-top 1", fmt.Sprintf(
				"testsrc2=size=352x240:rate=25:duration=%d,pad=352:288,fps=50[film];color=white:size=16x32:rate=50[box];"+
					"[film][box]overlay=y=248:x='16*mod(round(50*t),22)':enable='between(n,%d,%d)':shortest=1,tinterlace=interleave_top", c.seconds, c.from, c.to-1)))
			require.InDelta(t, 50, plan.FrameRate(), 0)
			first := uint32(c.from) / plan.SegmentFrames
			path, _ := track(t, e, plan, media.R1080, first)
			rows := slices.Collect(slices.Chunk(videotest.FFmpeg(t, "-i", path, "-vf", "crop=iw:16:0:256,scale=22:1:flags=area", "-pix_fmt", "gray", "-f", "rawvideo", "-"), 22))
			for n := c.from; n < c.to-2; n++ {
				row := rows[n-int(first*plan.SegmentFrames)]
				assert.Equal(t, n%22, slices.Index(row, slices.Max(row)), "the box in field %d", n)
			}
		})
	}
}

func TestShortInsertOfVideoInALongFilmKeepsItsFields(t *testing.T) {
	t.Parallel()
	const code, second = "-c:v mpeg2video -g 25 -bf 0 -q:v 8 ", "testsrc2=size=240x1080:rate=25:duration=1,pad=1920"
	video := contents(t, videotest.Make(t, "a.m2v", code+fields+"-top 1", "testsrc2=size=240x1080:rate=50:duration=0.2,pad=1920,interlace"))
	for name, marks := range map[string]string{"marked as interlaced": fields + "-top 1", "marked as progressive": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			film := contents(t, videotest.Make(t, "b.m2v", code+marks, second))
			whole := slices.Concat(bytes.Repeat(film, 8), video, bytes.Repeat(film, 192))
			plan := probe(t, newEncoder(t), remuxed(text("c.m2v", string(whole)), "-fflags +genpts -r 25", "d.mkv", "")(t))
			assert.InDelta(t, 50, plan.FrameRate(), 0)
		})
	}
}
