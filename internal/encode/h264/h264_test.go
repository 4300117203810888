package h264_test

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/h264"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
)

var tracedField = regexp.MustCompile(`\] (\d+) +(\S+) +([01]+) = `)

// tracedSizes asks FFmpeg's parser where each slice header of a raw stream ends. It counts no emulation prevention bytes.
func tracedSizes(t *testing.T, path string) (sizes []int) {
	trace, err := exec.Command(need.Program(t, "ffmpeg"), "-i", path, "-c", "copy", "-bsf", "trace_headers", "-f", "null", "-").CombinedOutput()
	require.NoError(t, err, "%s", trace)
	for _, slice := range strings.Split(string(trace), "] Slice Header\n")[1:] {
		end := 0
		for line := range strings.Lines(slice) {
			field := tracedField.FindStringSubmatch(line)
			if field == nil {
				break
			}
			start, _ := strconv.Atoi(field[1])
			end = start + len(field[3])
		}
		sizes = append(sizes, (end+7)/8)
	}
	return sizes
}

func headerSizes(t *testing.T, stream []byte) (sizes []int) {
	var parameters h264.Parameters
	for _, unit := range bytes.Split(stream, []byte{0, 0, 1})[1:] {
		var err error
		parameters, err = parameters.With(unit)
		require.NoError(t, err)
		if h264.IsSlice(unit) {
			size, err := parameters.HeaderSize(unit)
			require.NoError(t, err)
			sizes = append(sizes, size-bytes.Count(unit[:size], []byte{0, 0, 3}))
		}
	}
	return sizes
}

func TestHeadersEndWhereFFmpegSays(t *testing.T) {
	for name, options := range map[string]string{
		"baseline":            "-profile:v baseline",
		"weights and pyramid": "-x264-params ref=9:bframes=5:b-pyramid=normal:weightp=2:deblock=2,-3",
		"open GOPs":           "-x264-params keyint=8:open-gop=1:b-pyramid=strict:bframes=3:b-adapt=0",
		"interlaced slices":   "-x264-params tff=1:slices=3",
		"no deblocking":       "-x264-params no-deblock=1:cabac=0:cqm=jvt",
		"intra refresh":       "-x264-params intra-refresh=1:keyint=8:sps-id=7",
		"4:4:4 at 10 bits":    "-pix_fmt yuv444p10le",
		"grey":                "-pix_fmt gray",
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir() + "/film.h264"
			arguments := "-f lavfi -i testsrc2=size=160x128:duration=2,fade=in:0:30 -pix_fmt yuv420p -c:v libx264 " + options
			videotest.FFmpeg(t, append(strings.Fields(arguments), path)...)
			stream, err := os.ReadFile(path)
			require.NoError(t, err)
			want := tracedSizes(t, path)
			require.GreaterOrEqual(t, len(want), 50)
			assert.Equal(t, want, headerSizes(t, stream))
		})
	}
}

// unitOf packs bits, which are written out with spaces between the syntax elements, and escapes them.
func unitOf(header byte, elements string) []byte {
	digits := strings.ReplaceAll(elements, " ", "")
	unit := []byte{header}
	for ; digits != ""; digits = digits[min(8, len(digits)):] {
		value, _ := strconv.ParseUint((digits + "11111111")[:8], 2, 8)
		if bytes.HasSuffix(unit, []byte{0, 0}) && value <= 3 {
			unit = append(unit, 3)
		}
		unit = append(unit, byte(value))
	}
	return unit
}

// These use syntax that x264 never writes. Each picture is 4 by 4 macroblocks.
const (
	mainProfile = "01001101 00000000 00011110 1 "
	plainSPS    = mainProfile + "1 011 010 0 00100 00100 1"
	plainPPS    = "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0"
)

var rareSyntax = map[string]struct{ sps, pps, slice string }{
	"a field, with order type 1": {
		mainProfile + "1 010 0 1 1 011 010 011 010 0 00100 00100 0", "1 1 0 1 1 1 1 0 00 1 1 1 0 0 0",
		"011 1 0000 1 1 00110 0 1",
	},
	"a frame, with both deltas of order type 1": {
		mainProfile + "1 010 0 1 1 1 010 0 00100 00100 0", "1 1 0 1 1 1 1 0 00 1 1 1 0 0 0",
		"011 1 0000 0 00110 00111 0 1",
	},
	"scaling lists in the SPS": {
		"01100100 00000000 00011110 1 010 1 1 0 1 1 000010001 0 1 1111111111111111 0 0 0 0 0 00101 011 010 0 00100 00100 1", plainPPS,
		"011 1 00000000 0 1",
	},
	"separate colour planes, and weights without chroma": {
		"11110100 00000000 00011110 1 00100 1 1 1 0 0 1 011 010 0 00100 00100 1", "1 1 0 0 1 1 1 1 00 1 1 1 0 0 0",
		"1 1 10 0000 0 0 00110 1 00100 00101 0 1",
	},
	"explicit weights of a B slice": {
		plainSPS, "1 1 0 0 1 1 1 0 01 1 1 1 0 0 0",
		"010 1 0000 1 1 1 010 0 0 1 1 0 0 1 010 011 0 0 1 010 010 011 011 0 1",
	},
	"long-term references": {
		plainSPS, plainPPS,
		"1 1 0000 0 1 011 010 00100 1 00100 010 011 00101 011 00110 00111 1 011 010 1 1",
	},
	"an SP slice that is redundant": {
		plainSPS, "1 1 0 0 1 1 1 0 00 1 1 1 0 0 1",
		"00100 1 0000 010 0 0 0 1 0 00101",
	},
	"slice groups that change": {
		plainSPS, "1 1 0 0 010 00101 0 010 1 1 0 00 1 1 1 0 0 0",
		"011 1 0000 0 1 0100",
	},
	"a map of slice groups": {
		plainSPS, "1 1 0 0 011 00111 000010000 00011000011000011000011000011000 1 1 0 00 1 1 1 1 0 0",
		"011 1 0000 0 1 1 00100 00101",
	},
	"emulation prevention within the header": {
		mainProfile + "0001101 1 0001101 010 0 00100 00100 1", plainPPS,
		"011 1 0000000000000000 0000000000000000 0 1",
	},
}

func parametersOf(sps, pps []byte) (h264.Parameters, error) {
	parameters, err := h264.Parameters{}.With(sps)
	if err != nil {
		return parameters, err
	}
	return parameters.With(pps)
}

func TestRareSyntax(t *testing.T) {
	for name, c := range rareSyntax {
		parameters, err := parametersOf(unitOf(0x67, c.sps), unitOf(0x68, c.pps))
		require.NoError(t, err, name)
		// The first macroblock's code moves the header's end through a byte, so that a miscount of two bits shows.
		for _, firstMacroblock := range []string{"1", "010", "00100", "0001000"} {
			header := unitOf(0x41, firstMacroblock+c.slice)
			size, err := parameters.HeaderSize(append(header, "the slice's data"...))
			require.NoError(t, err, name)
			assert.Equal(t, len(header), size, name)
			_, err = parameters.HeaderSize(header[:len(header)-1])
			assert.Error(t, err, name)
		}
	}
}

func FuzzHeaderSize(f *testing.F) {
	for _, c := range rareSyntax {
		f.Add(unitOf(0x67, c.sps), unitOf(0x68, c.pps), unitOf(0x41, "1"+c.slice+"0101010101010101"))
	}
	f.Fuzz(func(t *testing.T, sps, pps, slice []byte) {
		_, _, _ = h264.ParseConfiguration(sps)
		parameters, _ := parametersOf(sps, pps)
		size, err := parameters.HeaderSize(slice)
		if err != nil {
			return
		}
		// Whatever follows the header is encrypted, so the answer must not depend on it.
		again, err := parameters.HeaderSize(slice[:size])
		require.NoError(t, err)
		require.Equal(t, size, again)
	})
}
