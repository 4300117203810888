//go:build linux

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
	"strings"

	"golang.org/x/sync/errgroup"
)

// scoredSegments is how many are scored, from a title's start.
const scoredSegments = 2

// anchors are the qualities, coarsest first, at which x264's medium preset encodes the same pictures.
var anchors = []int{34, 29, 24, 19, 14}

// scored is a video, and how each of its frames compares with the source's at the same size.
type scored struct {
	path      string
	width     int
	height    int
	rate      string
	keyframes []int
	frames    int
	bytes     float64
	scores    map[string][]float64 // by metric
}

// scorePicture prints, for each system and metric, how steady the picture is and what it costs in
// bits. The source must be progressive, SDR, upright and of a steady frame rate.
func scorePicture(ctx context.Context, source string, systems []system, height int) error {
	dir, err := os.MkdirTemp("", "wick-picture-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	all := make([]scored, len(systems)+len(anchors))
	for i := range all {
		all[i].path = filepath.Join(dir, fmt.Sprint(i, ".mp4"))
	}
	made, curve := all[:len(systems)], all[len(systems):]
	for i, s := range systems {
		if err := errors.Join(download(ctx, s, height, made[i].path), made[i].probe(ctx)); err != nil {
			return err
		}
	}
	like, reference := made[0], filepath.Join(dir, "reference.y4m")
	scale := fmt.Sprintf("scale=%d:%d:flags=bicubic+accurate_rnd:out_range=tv,setsar=1,format=yuv420p", like.width, like.height)
	if _, err := output(ffmpeg(ctx, "-i", source, "-vf", scale, "-r", like.rate, "-frames:v", fmt.Sprint(like.frames), reference)); err != nil {
		return err
	}
	var work errgroup.Group
	for i := range all {
		work.Go(func() error {
			if n := i - len(made); n >= 0 {
				_, err := output(ffmpeg(ctx, "-i", reference, "-c:v", "libx264", "-preset", "medium", "-threads", "1", "-crf", fmt.Sprint(anchors[n]),
					"-force_key_frames", fmt.Sprintf("expr:not(mod(n,%d))", like.frames/scoredSegments), "-forced-idr", "1", all[i].path))
				if err := errors.Join(err, all[i].probe(ctx)); err != nil {
					return err
				}
			}
			return all[i].score(ctx, reference)
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	for _, metric := range []string{"ssim", "vmaf"} {
		for i, s := range made {
			if s.scores[metric] != nil {
				fmt.Printf("%s %dp %s, system %d: %s\n", filepath.Base(source), height, metric, i+1, s.report(metric, curve))
			}
		}
	}
	return nil
}

func download(ctx context.Context, s system, height int, path string) error {
	master, err := s.fresh(ctx)
	if err != nil {
		return err
	}
	v, err := open(ctx, master, height)
	if err != nil {
		return err
	}
	if v[0].Map == nil || len(v[0].Segments) < scoredSegments {
		return errors.New("the title is too short, or not in MP4")
	}
	file, _, err := get(ctx, v[0].url, v[0].Map.URI)
	for i := 0; i < scoredSegments && err == nil; i++ {
		var body []byte
		body, _, err = get(ctx, v[0].url, v[0].Segments[i].URI)
		file = append(file, body...)
	}
	return errors.Join(err, os.WriteFile(path, file, 0o600))
}

func ffmpeg(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "ffmpeg", append([]string{"-nostdin", "-v", "error"}, args...)...)
}

func output(cmd *exec.Cmd) ([]byte, error) {
	var said bytes.Buffer
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", cmd.Path, err, &said)
	}
	return out, nil
}

func (s *scored) probe(ctx context.Context) error {
	out, err := output(exec.CommandContext(ctx, "ffprobe", "-v", "error", "-of", "json", "-show_entries", "stream=width,height,r_frame_rate:packet=size,flags", s.path))
	var found struct {
		Streams [1]struct {
			Width, Height int
			Rate          string `json:"r_frame_rate"`
		}
		Packets []struct {
			Size  float64 `json:",string"`
			Flags string
		}
	}
	if err != nil {
		return err
	}
	err = json.Unmarshal(out, &found)
	s.width, s.height, s.rate, s.frames = found.Streams[0].Width, found.Streams[0].Height, found.Streams[0].Rate, len(found.Packets)
	for n, p := range found.Packets {
		s.bytes += p.Size
		if n > 0 && strings.HasPrefix(p.Flags, "K") {
			s.keyframes = append(s.keyframes, n)
		}
	}
	return err
}

var decibels = regexp.MustCompile(`\((.+)\)`)

// score compares frame by frame, whatever their times say.
func (s *scored) score(ctx context.Context, reference string) error {
	const identical = 60 // dB
	log, err := output(ffmpeg(ctx, "-i", s.path, "-i", reference, "-lavfi", "[0]settb=1/25,setpts=N[a];[1]settb=1/25,setpts=N[b];[a][b]ssim=f=-", "-f", "null", "-"))
	s.scores = map[string][]float64{}
	for _, match := range decibels.FindAllSubmatch(log, -1) {
		score, _ := strconv.ParseFloat(string(match[1]), 64)
		s.scores["ssim"] = append(s.scores["ssim"], min(score, identical))
	}
	if err != nil || *vmaf == "" {
		return err
	}
	decode := ffmpeg(ctx, "-i", s.path, "-fps_mode", "passthrough", "-f", "yuv4mpegpipe", "-")
	compare := exec.CommandContext(ctx, *vmaf, "-q", "-r", reference, "-d", "/dev/stdin", "--json", "-o", s.path+".json")
	pictures, err := decode.StdoutPipe()
	if err := errors.Join(err, decode.Start()); err != nil {
		return err
	}
	compare.Stdin = pictures
	_, err = output(compare)
	if err := errors.Join(err, pictures.Close(), decode.Wait()); err != nil {
		return err
	}
	var found struct {
		Frames []struct{ Metrics struct{ VMAF float64 } }
	}
	log, err = os.ReadFile(s.path + ".json")
	if err != nil {
		return err
	}
	err = json.Unmarshal(log, &found)
	for _, frame := range found.Frames {
		s.scores["vmaf"] = append(s.scores["vmaf"], frame.Metrics.VMAF)
	}
	return err
}

func (s *scored) mean(metric string) (mean float64) {
	for _, score := range s.scores[metric] {
		mean += score / float64(len(s.scores[metric]))
	}
	return mean
}

// report leaves the first frame out of the worst, since VMAF rates it as a still.
func (s *scored) report(metric string, curve []scored) string {
	scores := s.scores[metric]
	var jump, swing float64
	for _, n := range s.keyframes {
		jump += math.Abs(scores[n]-scores[n-1]) / float64(len(s.keyframes))
	}
	for n := 2; n < len(scores); n++ {
		swing = max(swing, math.Abs(scores[n]-scores[n-1]))
	}
	bits, mean := "off the curve", s.mean(metric)
	for i, high := range curve[1:] {
		if low := curve[i]; low.mean(metric) <= mean && mean < high.mean(metric) {
			along := (mean - low.mean(metric)) / (high.mean(metric) - low.mean(metric))
			bits = fmt.Sprintf("%.2f", s.bytes/low.bytes/math.Pow(high.bytes/low.bytes, along))
		}
	}
	return fmt.Sprintf("%.0f kB, mean %.2f, worst %.2f, jump at a keyframe %.2f, worst swing %.2f, bits over medium's %s",
		s.bytes/1000, mean, slices.Min(scores[1:]), jump, swing, bits)
}
