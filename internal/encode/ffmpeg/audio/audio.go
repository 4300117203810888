// Package audio encodes one segment of a title's audio as stereo AAC, such that segments made
// apart join without a click.
//
// Segments are cut between AAC frames. Each is encoded with some frames to spare on both sides,
// which are then dropped, so the frames that overlap at a join were made from the same samples.
// Those samples are decoded first and placed here, since a container's times may be too coarse
// for ffmpeg to put them in the same place after two different seeks.
package audio

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/flv"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// Rate is the output's samples a second.
	Rate = 48_000
	// Bitrate is the output's average, in bits a second.
	Bitrate = 128_000

	frameSamples = 1024
	spareFrames  = 3 // on each side; the outermost also takes the resampler's ramp
	primingFrame = 1
	sampleBytes  = 4 // 16-bit stereo
)

// Track describes the output.
var Track = fmp4.Audio{Rate: Rate, Channels: 2, Config: []byte{0x11, 0x90}}

// portable turns off the vector code of decoders, resampler and encoder, whose rounding differs by processor.
var portable = []string{"-cpuflags", "0", "-filter_threads", "1", "-filter_complex_threads", "1", "-threads", "1"}

var aac = []string{
	"-c:a", "aac", "-aac_coder", "fast", "-aac_pns", "0", "-b:a", strconv.Itoa(Bitrate), "-flags", "+bitexact", "-f", "flv", "pipe:1",
}

// SelfTest is the arguments that put a fixed sound through the resampler and the encoder.
func SelfTest() []string {
	graph := fmt.Sprintf("sine=frequency=440:beep_factor=5:sample_rate=44100:duration=0.2,aresample=%d", Rate)
	return slices.Concat(portable, []string{"-filter_complex", graph, "-ac", "2"}, aac)
}

// Frames gives the AAC frames of a segment: those that start within it, and never none.
func Frames(plan *media.Plan, index uint32) (first, count int64) {
	starting := func(frame uint32) int64 {
		unit := int64(plan.Timescale) * frameSamples
		return (int64(frame)*int64(plan.FrameTicks)*Rate + unit - 1) / unit
	}
	span := plan.Segment(index)
	first = starting(span.First)
	return first, max(1, starting(span.First+span.Count)-first)
}

// Start is the decode time of a segment's first AAC frame.
func Start(plan *media.Plan, index uint32) uint64 {
	first, _ := Frames(plan, index)
	return uint64(first * frameSamples)
}

// Encode makes count AAC frames of a title, from frame first on.
func Encode(t tool.Tool, r *recipe.Recipe, first, count int64) ([]fmp4.Sample, error) {
	rate := int64(r.Audio.Rate)
	from, to := (first-spareFrames)*frameSamples, (first+count+spareFrames)*frameSamples
	// The resampler must start where the two rates' samples coincide, or its phase differs by segment.
	unit := Rate / recipe.GCD(Rate, rate)
	aligned := from - mod(from, unit)
	start := samples(r.Origin-r.Audio.Lag, rate) + aligned*rate/Rate
	pcm, err := window(t, r, start, (to-aligned)*rate/Rate)
	if err != nil {
		return nil, err
	}
	return compress(t, pcm, r.Audio.Rate, from-aligned, count)
}

// compress encodes stereo samples. It skips so many at the output's rate, then the spare frames,
// and returns the next count frames.
func compress(t tool.Tool, pcm []byte, rate int, skip, count int64) ([]fmp4.Sample, error) {
	var frames []fmp4.Sample
	err := t.FFmpeg(child.Command{
		Args: slices.Concat(portable, []string{
			"-protocol_whitelist", "pipe", "-nofind_stream_info", "-f", "s16le", "-ar", strconv.Itoa(rate), "-ac", "2", "-i", "pipe:0",
			"-af", fmt.Sprintf("aresample=%d,atrim=start_sample=%d,asetpts=N", Rate, skip),
		}, aac),
		Stdin: bytes.NewReader(pcm),
		Stdout: func(r io.Reader) error {
			for packet, err := range flv.Packets(io.LimitReader(r, maxOutput)) {
				if err != nil {
					return err
				}
				if !packet.Config {
					frames = append(frames, fmp4.Sample{Data: packet.Data, Duration: frameSamples, Sync: true})
				}
			}
			return nil
		},
	})
	if err != nil {
		return nil, err
	}
	const lead = primingFrame + spareFrames
	if int64(len(frames)) < lead+count {
		return nil, fmt.Errorf("ffmpeg wrote %d AAC frames in place of %d", len(frames), lead+count)
	}
	return frames[lead : lead+count], nil
}

// samples is the number of samples nearest to a time.
func samples(d time.Duration, rate int64) int64 {
	rest := time.Duration(mod(int64(d), int64(time.Second)))
	return int64((d-rest)/time.Second)*rate + (int64(rest)*rate+int64(time.Second/2))/int64(time.Second)
}

func duration(samples, rate int64) time.Duration {
	return time.Duration(samples/rate)*time.Second + time.Duration(samples%rate)*time.Second/time.Duration(rate)
}

// mod is never negative.
func mod(a, b int64) int64 { return (a%b + b) % b }
