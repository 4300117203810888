package videotest

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Rate is the samples a second of a Viewing.
const Rate = 48_000

// Frame is a decoded picture.
type Frame struct {
	At           float64 // seconds
	Number       int
	Grey, Colour [3]int
}

// Viewing is what a decoder made of a file.
type Viewing struct {
	Frames        []Frame
	Width, Height int
	AudioAt       float64   // of the first sample, in seconds
	Audio         []float64 // the left channel
}

// Watch decodes a file, or a playlist's URL, which must have no flaw. The audio may come from a second one.
func Watch(t testing.TB, input string, audio ...string) Viewing {
	t.Helper()
	heard := append(audio, input)[0]
	const columns, rows = 3 * bits, 9 // each cell is read at its centre
	dir := t.TempDir()
	index, pixels, samples := filepath.Join(dir, "index"), filepath.Join(dir, "pixels"), filepath.Join(dir, "samples")
	FFmpeg(t, "-xerror", "-copyts", "-i", input, "-i", heard,
		"-map", "0:v:0", "-map", "1:a:0?", "-c", "copy", "-f", "framecrc", index,
		"-map", "0:v:0", "-fps_mode", "passthrough", "-vf", fmt.Sprintf("scale=%d:%d:flags=area+full_chroma_int", columns, rows),
		"-pix_fmt", "rgb24", "-f", "rawvideo", pixels)
	var v Viewing
	times, hasAudio := v.readIndex(t, string(read(t, index)))
	rgb := read(t, pixels)
	require.Len(t, times, len(rgb)/(columns*rows*3), "packets, against decoded pictures")
	for i, at := range times {
		cell := func(column, band int) (c [3]int) {
			for k := range c {
				c[k] = int(rgb[3*((i*rows+3*band+1)*columns+3*column+1)+k])
			}
			return c
		}
		f := Frame{At: at, Grey: cell(bits/2, 1), Colour: cell(bits/2, 2)}
		for bit := range bits {
			f.Number |= cell(bit, 0)[1] / 128 << bit
		}
		v.Frames = append(v.Frames, f)
	}
	if hasAudio {
		FFmpeg(t, "-xerror", "-i", heard, "-map", "0:a:0", "-af", "pan=mono|c0=c0", "-f", "s16le", samples)
		pcm := read(t, samples)
		for i := 0; i < len(pcm); i += 2 {
			v.Audio = append(v.Audio, float64(int16(pcm[i])|int16(pcm[i+1])<<8)/(1<<15))
		}
	}
	return v
}

// readIndex returns the pictures' times. Audio packets must follow each other exactly.
func (v *Viewing) readIndex(t testing.TB, index string) (times []float64, hasAudio bool) {
	var scale [2]float64
	var nextSample int64
	for line := range strings.Lines(index) {
		var stream, dts, pts int64
		var ticks float64
		if n, _ := fmt.Sscanf(line, "#tb %d: 1/%f", &stream, &ticks); n == 2 {
			scale[stream] = ticks
		}
		_, _ = fmt.Sscanf(line, "#dimensions 0: %dx%d", &v.Width, &v.Height) // one line has them
		switch n, _ := fmt.Sscanf(line, "%d, %d, %d", &stream, &dts, &pts); {
		case n < 3:
		case stream == 0:
			times = append(times, float64(pts)/scale[0])
		case hasAudio:
			require.Equal(t, nextSample, pts, "the time of an AAC frame")
			nextSample += 1024
		default:
			hasAudio, v.AudioAt, nextSample = true, float64(pts)/scale[1], pts+1024
		}
	}
	return times, hasAudio
}

func read(t testing.TB, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func (v Viewing) between(from, to float64) []float64 {
	clamp := func(at float64) int { return max(0, min(len(v.Audio), int((at-v.AudioAt)*Rate))) }
	return v.Audio[clamp(from):clamp(to)]
}

// Tone fits one unbroken tone to a stretch of audio. It returns the tone's amplitude, and the
// largest difference of any sample from it.
func (v Viewing) Tone(from, to float64) (amplitude, worst float64) {
	audio := v.between(from, to)
	var ss, cc, sc, xs, xc float64
	for i, x := range audio {
		s, c := math.Sincos(2 * math.Pi * Tone * float64(i) / Rate)
		ss, cc, sc, xs, xc = ss+s*s, cc+c*c, sc+s*c, xs+x*s, xc+x*c
	}
	a, b := (xs*cc-xc*sc)/(ss*cc-sc*sc), (xc*ss-xs*sc)/(ss*cc-sc*sc)
	for i, x := range audio {
		s, c := math.Sincos(2 * math.Pi * Tone * float64(i) / Rate)
		worst = max(worst, math.Abs(x-a*s-b*c))
	}
	return math.Hypot(a, b), worst
}

// Beep is when the loudest sound of a stretch begins, in seconds.
func (v Viewing) Beep(from, to float64) float64 {
	audio := v.between(from, to)
	loudest := slices.Max(audio)
	return max(from, v.AudioAt) + float64(slices.IndexFunc(audio, func(x float64) bool { return math.Abs(x) > loudest*0.6 }))/Rate
}
