// Package video encodes one part of a title's video: a closed GOP of H.264.
package video

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// BestCRF is the quality of every part that fits its bitrate.
	BestCRF  = 23
	worstCRF = 51

	// x264 has no VBV here: with more than one thread, its bytes would depend on timing. Nor has it
	// B-frames: they cost 40% more time, and players disagree on how to take away the delay that they add.
	x264Params = "threads=6:lookahead-threads=4:mvrange-thread=56:cpu-independent=1:stitchable=1:" +
		"bframes=0:keyint=infinite:scenecut=0:sar=1/1"
	decoderThreads = 8
)

// Job is the frames to encode.
type Job struct {
	Plan      *media.Plan
	Recipe    *recipe.Recipe
	Rendition media.Rendition
	Span      media.Span
}

// Bitrate is the average that a rendition is expected to have, in bits a second.
func Bitrate(plan *media.Plan, r media.Rendition) int {
	if plan.Time(32) < time.Second {
		return r.Bitrate() * 3 / 2
	}
	return r.Bitrate()
}

// PeakBitrate is what no part exceeds.
func PeakBitrate(plan *media.Plan, r media.Rendition) int { return 2 * Bitrate(plan, r) }

// Encode encodes the job. A part that comes out over its peak bitrate is made again at a lower quality.
func Encode(t tool.Tool, j Job) ([]fmp4.Sample, error) {
	rung := j.Recipe.Rungs[j.Rendition]
	g, err := fit(t, j)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(g.SPS, rung.SPS) || !bytes.Equal(g.PPS, rung.PPS) {
		return nil, errors.New("x264 wrote other parameter sets than those of the title's init segment")
	}
	return g.Samples, nil
}

// fit encodes the job at the best quality, from its rung's own down, that keeps to the peak bitrate.
func fit(t tool.Tool, j Job) (*GOP, error) {
	a := attempt{Job: j, crf: j.Recipe.Rungs[j.Rendition].CRF, threads: decoderThreads}
	p := j.Recipe.Video
	point := min(j.due()-j.Plan.Time(1)/8, p.Last) - p.Lead
	var g *GOP
	err := tool.Seek(point, p.First+j.Plan.Time(1), func(from *time.Duration) error {
		for {
			g = &GOP{job: j}
			err := a.run(t, from, g)
			switch {
			case errors.Is(err, errDamaged):
				a.threads = 1
			case errors.Is(err, errOverBudget) && a.crf < worstCRF:
				a.crf = min(worstCRF, a.crf+1+steps(float64(j.Span.Count+1)/float64(len(g.Samples)+1)))
			case errors.Is(err, errOverBudget):
				return encode.Fault("the picture exceeds the bitrate of %s at any quality", j.Rendition)
			default:
				return err
			}
		}
	})
	return g, err
}

// budget is the most bytes that a part may take.
func (j Job) budget() int {
	return int(j.Plan.Time(j.Plan.PartFrames).Seconds() * float64(PeakBitrate(j.Plan, j.Rendition)) / 8)
}

// steps is what to add to the CRF to divide a size by a ratio. Six halve it.
func steps(ratio float64) int { return max(0, int(math.Round(6*math.Log2(ratio)))) }

// due is the time before which a picture must lie to be shown in the part's first frame.
func (j Job) due() time.Duration { return j.zero() + j.Plan.Time(1)/2 }

// attempt is one run of ffmpeg.
type attempt struct {
	Job
	crf     int
	threads int // of the decoder
}

// A decoder's threads race in how they paper over damage, so a damaged stretch is decoded by one.
var (
	errDamaged = errors.New("the stream is damaged")
	damage     = regexp.MustCompile(`(?i)error (while decoding MB|at MB|parsing NAL|splitting)|invalid (NAL|cbp|mb)|` +
		`damaged|cu_qp_delta|CABAC_MAX_BIN|slice mismatch|overread|00 motion_type|skipped MB`)
)

func (a attempt) run(t tool.Tool, from *time.Duration, g *GOP) error {
	var damaged, seen bool
	var last time.Duration
	err := t.FFmpeg(child.Command{
		Args:      a.args(t, from),
		Stdout:    g.read,
		Complaint: func(line string) { damaged = damaged || damage.MatchString(line) },
		Side: pictureTimes(func(at time.Duration) error {
			if !seen && from != nil && at >= a.due() {
				return tool.ErrLate
			}
			seen, last = true, max(at, last)
			return nil
		}),
	})
	end := a.Recipe.Origin + a.Plan.Time(a.Span.First+a.Span.Count)
	ran := err == nil || errors.As(err, new(*child.ExitError))
	switch {
	case t.Group.Context().Err() != nil:
		return err
	case !seen && from != nil && ran:
		return tool.ErrLate
	case damaged && a.threads > 1:
		return errDamaged
	case err != nil:
		return err
	case !seen || last < min(end, a.Recipe.Video.Last)-time.Second:
		return encode.Fault("the picture does not decode beyond %s", max(0, last-a.Recipe.Origin).Round(time.Millisecond))
	}
	return g.check()
}

func (a attempt) args(t tool.Tool, from *time.Duration) []string {
	return slices.Concat(
		[]string{"-threads", strconv.Itoa(a.threads), "-idct", "simple", "-filter_threads", "4"},
		// ffmpeg would otherwise make new filters when the pictures change size, and lose those in the old ones.
		[]string{"-noautorotate", "-reinit_filter", "0"},
		t.Input(a.Recipe.Format, from),
		[]string{
			"-map", fmt.Sprintf("0:%d", a.Recipe.Video.Stream), "-map_metadata", "-1", "-map_chapters", "-1",
			"-sws_flags", strings.TrimPrefix(exact, "flags="), "-vf", a.filters(),
			"-fps_mode", "cfr", "-r", a.rate(), "-frames:v", fmt.Sprint(a.Span.Count),
		},
		x264(a.crf, a.Recipe.Video.Colour))
}

func x264(crf int, colour recipe.Colour) []string {
	return []string{
		"-c:v", "libx264", "-preset", "veryfast", "-profile:v", "high", "-crf", strconv.Itoa(crf),
		"-a53cc", "0", "-x264-params", x264Params + ":" + labels(colour), "-f", "flv", "pipe:1",
	}
}

// SelfTest is the arguments that put a fixed picture through the deinterlacer, the scaler and x264.
func SelfTest() []string {
	graph := "testsrc2=size=240x136:rate=25:duration=0.4,bwdif=mode=send_frame," +
		convert(recipe.BT709, recipe.Rung{Width: 192, Height: 108})
	return append([]string{"-filter_complex_threads", "1", "-filter_complex", graph, "-bsf:v", "filter_units=remove_types=6"},
		x264(BestCRF, recipe.BT709)...)
}

// pictureTimes reads what the report filter writes.
func pictureTimes(each func(time.Duration) error) func(io.Reader) error {
	return func(r io.Reader) error {
		return child.Lines(r, func(line string) error {
			var number, micros int64
			if n, _ := fmt.Sscanf(line, "frame:%d pts:%d", &number, &micros); n < 2 {
				return nil
			}
			return each(time.Duration(micros) * time.Microsecond)
		})
	}
}
