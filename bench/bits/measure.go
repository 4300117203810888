package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/pool"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// The measures of quality.
const (
	meanSSIM  = "SSIM" // in decibels, of all planes
	worstSSIM = "worst SSIM"
	meanVMAF  = "VMAF"
	worstVMAF = "worst VMAF"
)

// anchors are x264's medium preset as it comes, and with the tuning that scores best by VMAF.
var anchors = []struct {
	name    string
	options []string
}{{"medium", nil}, {"medium, tune psnr", []string{"-tune", "psnr"}}}

var anchorQualities = []int{31, 26, 21, 16}

// result is one encode of a case.
type result struct {
	bytes  float64
	scores map[string]float64
	cpu    time.Duration
	price  time.Duration // that the scheduler expects
}

func (c *testCase) measure(ctx context.Context, forms []media.Form) error {
	dir, err := os.MkdirTemp("", "wick-bits-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	master, reference, encoded := filepath.Join(dir, "master.mov"), filepath.Join(dir, "reference.y4m"), filepath.Join(dir, "encoded.mp4")
	fit := fmt.Sprintf("scale=%d:%d:force_original_aspect_ratio=decrease:force_divisible_by=2,setsar=1,format=yuv420p", c.rung.Height()*16/9, c.rung.Height())
	err = errors.Join(
		ffmpeg(ctx, "-i", c.clip, "-t", fmt.Sprint(*seconds), "-an", "-vf", fit, reference),
		ffmpeg(ctx, "-i", reference, "-c:v", "libx264", "-preset", "ultrafast", "-qp", "0", "-g", "12", "-colorspace", "bt709", master))
	if err != nil {
		return err
	}
	e := pool.New(pool.Config{Programs: []string{*encoder}})
	defer e.Close()
	plan, _, err := e.ProbeWith(ctx, master, recipe.Options{Profile: profile.Profile{Rungs: c.rung.String()}})
	if err != nil {
		return err
	}
	for _, form := range forms {
		r, err := makeTrack(ctx, e, &plan, c.rung.In(form), encoded)
		if err == nil {
			err = r.score(ctx, encoded, reference)
		}
		if err != nil {
			return err
		}
		c.made[form] = r
	}
	for _, anchor := range anchors {
		for _, crf := range anchorQualities {
			var r result
			err := ffmpeg(ctx, slices.Concat([]string{"-i", reference, "-c:v", "libx264", "-preset", "medium", "-threads", "1", "-crf", fmt.Sprint(crf),
				"-g", fmt.Sprint(plan.SegmentFrames), "-sc_threshold", "0"}, anchor.options, []string{encoded})...)
			if err == nil {
				err = r.score(ctx, encoded, reference)
			}
			if err != nil {
				return err
			}
			c.anchors[anchor.name] = append(c.anchors[anchor.name], r)
		}
	}
	return nil
}

// makeTrack writes a whole track to a file, as a player would fetch it.
func makeTrack(ctx context.Context, e *pool.Encoder, plan *media.Plan, rendition media.Rendition, path string) (r result, _ error) {
	file, err := e.Init(plan, rendition)
	if err != nil {
		return r, err
	}
	for index := range plan.Segments() {
		key := media.Key{Rendition: rendition, Index: index}
		timed := &timedEncoder{Encoder: e}
		body, err := encode.Segment(ctx, timed, plan, key, encode.Pace{Width: 1, Priority: media.Prewarm})
		if err != nil {
			return r, err
		}
		file, r.cpu, r.price = append(file, body...), r.cpu+timed.cpu, r.price+timed.price
	}
	return r, os.WriteFile(path, file, 0o600)
}

// timedEncoder adds up the CPU time and the prices of parts that are made one after another.
type timedEncoder struct {
	encode.Encoder
	cpu, price time.Duration
}

func (e *timedEncoder) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	e.price += e.Cost(p).Price
	ended := make(chan func())
	task := e.Encoder.Prepare(p, func(output []byte, err error) { ended <- func() { done(output, err) } })
	go func() {
		for used := time.Duration(0); ; { // a task that has ended no longer says
			select {
			case <-time.After(5 * time.Millisecond):
				used = max(used, task.Progress().Work)
			case finish := <-ended:
				e.cpu += used
				finish()
				return
			}
		}
	}()
	return task
}

var ssimOfFrame = regexp.MustCompile(`All:([0-9.]+)`)

// score fills in the size of an encode's samples, and its scores.
func (r *result) score(ctx context.Context, encoded, reference string) error {
	sizes, err := output(ctx, "ffprobe", "-v", "error", "-show_entries", "packet=size", "-of", "default=nw=1:nk=1", encoded)
	if err != nil {
		return err
	}
	for text := range bytes.FieldsSeq([]byte(sizes)) {
		size, _ := strconv.ParseFloat(string(text), 64)
		r.bytes += size
	}
	decoded, log := encoded+".y4m", encoded+".log"
	err = errors.Join(
		ffmpeg(ctx, "-i", encoded, "-fps_mode", "passthrough", decoded),
		ffmpeg(ctx, "-i", decoded, "-i", reference, "-lavfi", "[0]settb=1,setpts=N[a];[1]settb=1,setpts=N[b];[a][b]ssim=stats_file="+log, "-f", "null", "-"))
	if err != nil {
		return err
	}
	text, err := os.ReadFile(log)
	if err != nil {
		return err
	}
	var frames []float64
	for _, match := range ssimOfFrame.FindAllSubmatch(text, -1) {
		value, _ := strconv.ParseFloat(string(match[1]), 64)
		frames = append(frames, value)
	}
	decibels := func(ssim float64) float64 { return -10 * math.Log10(max(1e-6, 1-ssim)) }
	r.scores = map[string]float64{meanSSIM: decibels(mean(frames)), worstSSIM: decibels(slices.Min(frames))}
	if *vmaf == "" {
		return nil
	}

	if _, err := output(ctx, *vmaf, "--quiet", "--json", "--reference", reference, "--distorted", decoded, "--output", log); err != nil {
		return err
	}
	var found struct {
		Pooled struct{ VMAF struct{ Min, Mean float64 } } `json:"pooled_metrics"`
	}
	text, err = os.ReadFile(log)
	err = errors.Join(err, json.Unmarshal(text, &found))
	r.scores[meanVMAF], r.scores[worstVMAF] = found.Pooled.VMAF.Mean, found.Pooled.VMAF.Min
	return err
}

func ffmpeg(ctx context.Context, args ...string) error {
	_, err := output(ctx, "ffmpeg", append([]string{"-nostdin", "-v", "error", "-y"}, args...)...)
	return err
}

func output(ctx context.Context, program string, args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stderr = &complaints
	said, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", program, err, &complaints)
	}
	return string(said), nil
}
