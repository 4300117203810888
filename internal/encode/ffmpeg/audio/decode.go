package audio

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
	"github.com/wick-cluster/wick/internal/encode/ffmpeg/tool"
)

const (
	// maxOutput is ample for a segment at 384 kHz, the highest rate of a source.
	maxOutput = 32 << 20
	// warmUp is how long a decoder runs before its samples are used.
	warmUp = 300 * time.Millisecond
	// interleave is how far sound usually lies in a file from the pictures by which ffmpeg seeks.
	interleave = time.Second
)

// frame is what a decoder made of one packet.
type frame struct {
	at  int64 // the first sample's number, by the container's time
	pcm []byte
}

func (f frame) samples() int64 { return int64(len(f.pcm) / sampleBytes) }

// window gives count samples from sample start on, with silence where the source has none.
func window(t tool.Tool, r *recipe.Recipe, start, count int64) ([]byte, error) {
	s, rate := r.Audio, int64(r.Audio.Rate)
	from, to := duration(start, rate), duration(start+count, rate)
	var frames []frame
	var err error
	if from < s.End && to > s.Start {
		err = tool.Seek(from-warmUp-interleave, s.Start, func(point *time.Duration) (err error) {
			frames, err = decode(t, r.Format, s, point, from-2*warmUp, to+warmUp)
			missedStart := len(frames) == 0 || frames[0].at > samples(from-warmUp, rate)
			if err == nil && point != nil && missedStart {
				return tool.ErrLate
			}
			return err
		})
	}
	return place(frames, s, start, count), err
}

// decode seeks to point and gives the stream's frames between two times, in stereo.
func decode(t tool.Tool, format string, s *recipe.Audio, point *time.Duration, from, to time.Duration) ([]frame, error) {
	graph := fmt.Sprintf("[0:%d]atrim=start=%s:end=%s,aformat=sample_fmts=s16:sample_rates=%d:channel_layouts=stereo,asplit[pcm][times]",
		s.Stream, tool.Seconds(from), tool.Seconds(to), s.Rate)
	var pcm, index []byte
	err := t.FFmpeg(child.Command{
		Args: slices.Concat(portable, t.Input(format, point), []string{
			"-filter_complex", graph,
			"-map", "[pcm]", "-f", "s16le", "pipe:1",
			"-map", "[times]", "-c:a", "pcm_s16le", "-f", "framecrc", "pipe:3",
		}),
		Stdout: child.Collect(&pcm, maxOutput),
		Side:   child.Collect(&index, maxOutput),
	})
	if err != nil {
		return nil, err
	}
	return split(pcm, string(index))
}

// split cuts samples into frames by their index, in ffmpeg's framecrc format.
func split(pcm []byte, index string) ([]frame, error) {
	var frames []frame
	for line := range strings.Lines(index) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var stream, dts, pts, length, size int64
		_, err := fmt.Sscanf(line, "%d, %d, %d, %d, %d,", &stream, &dts, &pts, &length, &size)
		if err != nil || size <= 0 || size%sampleBytes != 0 || size > int64(len(pcm)) {
			return nil, fmt.Errorf("ffmpeg's index of audio frames does not fit its samples: %w", io.ErrUnexpectedEOF)
		}
		frames, pcm = append(frames, frame{pts, pcm[:size]}), pcm[size:]
	}
	if len(pcm) > 0 {
		return nil, errors.New("ffmpeg's index of audio frames ends before its samples")
	}
	return frames, nil
}
