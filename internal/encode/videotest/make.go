// Package videotest makes video files for tests, and reads back what a decoder sees in them.
//
// The picture has three bands: its own number in binary, a grey, and a colour. The audio is a
// pure tone with a beep at half past each second.
package videotest

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/need"
)

// Tone is the audio's frequency. A segment holds no whole number of its cycles.
const Tone = 441.3

// The bands' colours, as 8-bit RGB.
var (
	Grey   = [3]int{128, 128, 128}
	Colour = [3]int{60, 170, 90}
)

const bits = 12

// Video is a filter graph that draws numbered pictures, in BT.709 unless they are small. The
// size is like 640:360.
func Video(size, rate string, frames int) string {
	matrix := "bt601"
	if width := strings.Index(size, ":"); width >= 4 {
		matrix = "bt709"
	}
	return Pattern(rate, frames) + fmt.Sprintf(",scale=%s:flags=neighbor:out_color_matrix=%s,setsar=1,format=yuv420p", size, matrix)
}

// Pattern is Picture at its smallest, in RGB.
func Pattern(rate string, frames int) string {
	band := func(i int) string {
		return fmt.Sprintf("'if(lt(Y,2),255*gt(bitand(N,pow(2,trunc(X/2))),0),if(lt(Y,4),%d,%d))'", Grey[i], Colour[i])
	}
	return fmt.Sprintf("color=size=%dx6:rate=%s,trim=end_frame=%d,format=gbrp,geq=r=%s:g=%s:b=%s",
		2*bits, rate, frames, band(0), band(1), band(2))
}

// Audio is a filter graph that plays the tone and the beeps in mono.
func Audio(rate int, seconds float64) string {
	return fmt.Sprintf("aevalsrc='0.2*sin(2*PI*%g*t)+0.6*between(mod(t,1),0.5,0.55)*sin(2*PI*2000*t)':s=%d,atrim=end=%g",
		Tone, rate, seconds)
}

// Make writes a file into a temporary folder. Each graph is an input, and options, which are split
// at spaces, say how to encode them.
func Make(t testing.TB, name, options string, graphs ...string) string {
	t.Helper()
	var args []string
	for _, graph := range graphs {
		args = append(args, "-f", "lavfi", "-i", graph)
	}
	return Clip(t, name, append(args, strings.Fields(options)...)...)
}

// Ordinary writes an MP4 of H.264 at 30 frames a second with AAC.
func Ordinary(t testing.TB, seconds int) string {
	t.Helper()
	return Make(t, "ordinary.mp4", "-c:v libx264 -preset veryfast -g 75 -c:a aac -movflags faststart",
		Video("640:360", "30", 30*seconds), Audio(48_000, float64(seconds)))
}

// FFmpeg runs ffmpeg, which must not complain, and returns its output.
func FFmpeg(t testing.TB, args ...string) []byte {
	t.Helper()
	need.Program(t, "ffmpeg")
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-nostdin", "-v", "error", "-y"}, args...)...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	require.NoError(t, err, "%s", &complaints)
	require.Empty(t, complaints.String())
	return output
}

// Probe runs ffprobe, and returns its output.
func Probe(t testing.TB, args ...string) string {
	t.Helper()
	need.Program(t, "ffprobe")
	output, err := exec.CommandContext(t.Context(), "ffprobe", append([]string{"-v", "error"}, args...)...).Output()
	require.NoError(t, err)
	return string(output)
}
