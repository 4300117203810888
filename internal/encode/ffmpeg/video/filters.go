package video

import (
	"fmt"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/ffmpeg/recipe"
)

// exact makes swscale give the same bytes on every processor.
const exact = "flags=bicubic+accurate_rnd+bitexact"

// report writes each picture's time, in microseconds, to file descriptor 3.
const report = `metadata=mode=add:key=seen:value=1,metadata=mode=print:direct=1:file='pipe\:3'`

// entry drops what a decoder makes of the pictures before its first keyframe, and reports the rest.
func entry(p recipe.Video) string {
	if p.Recovers {
		return "settb=AVTB," + report
	}
	return "select='key+selected_n',settb=AVTB," + report
}

// filters turn the source's pictures into the part's frames. Each frame shows the last picture
// that is due by then, and the last picture of all is held for as long as frames are wanted.
func (j Job) filters() string {
	p, rung := j.Recipe.Video, j.Recipe.Rungs[j.Rendition]
	chain := []string{
		entry(p),
		"tpad=stop=-1:stop_mode=clone",
		fmt.Sprintf("setpts=PTS-(%d)", j.zero().Microseconds()),
		fmt.Sprintf("fps=%s:start_time=0", j.rate()),
	}
	if p.Deinterlace {
		// The scaler does nothing, until the pictures change size, which bwdif can't take.
		chain = append(chain, "scale=iw:ih:interl=-1:"+exact, "bwdif=mode=send_frame:deint=interlaced")
	}
	if p.Turn&recipe.Transpose != 0 {
		rung.Width, rung.Height = rung.Height, rung.Width
	}
	chain = append(chain, convert(p.Colour, rung), "format=yuv420p")
	for i, step := range []string{"transpose=cclock_flip", "hflip", "vflip"} {
		if p.Turn&(1<<i) != 0 {
			chain = append(chain, step)
		}
	}
	return strings.Join(append(chain, "setsar=1"), ",")
}

// zero is the source's time that maps to the part's first frame. Frames take pictures by rounding,
// so it is nudged to keep pictures off the midpoints, where two parts might round differently.
func (j Job) zero() time.Duration {
	const nudge = 110 * time.Microsecond
	frame, every := j.Plan.Time(1), time.Duration(max(1, j.Recipe.Video.Every))
	return j.Recipe.Origin + j.Plan.Time(j.Span.First) - (frame/2 - frame/2/every) + nudge
}

func (j Job) rate() string { return fmt.Sprintf("%d/%d", j.Plan.Timescale, j.Plan.FrameTicks) }

// convert scales pictures to a rung, in limited range and a colour system that every player knows.
func convert(colour recipe.Colour, rung recipe.Rung) string {
	scale := fmt.Sprintf("scale=%d:%d:%s", rung.Width, rung.Height, exact)
	if light, wide := toLight[colour]; wide {
		return scale + ":in_color_matrix=bt2020," + toneMap(light) + ",scale=" + exact + ":out_color_matrix=bt709:out_range=tv"
	}
	matrix := tags[colour].scaleMatrix
	return fmt.Sprintf("%s:in_color_matrix=%s:out_color_matrix=%[2]s:out_range=tv", scale, matrix)
}

// tags name the colour systems that are passed on.
var tags = map[recipe.Colour]struct{ scaleMatrix, matrix, primaries string }{
	recipe.BT709:     {"bt709", "bt709", "bt709"},
	recipe.BT601NTSC: {"bt601", "smpte170m", "smpte170m"},
	recipe.BT601PAL:  {"bt601", "bt470bg", "bt470bg"},
}

// labels is the arguments that state the output's colour system, whatever each picture says.
func labels(colour recipe.Colour) string {
	t, ok := tags[colour]
	if !ok {
		t = tags[recipe.BT709]
	}
	return fmt.Sprintf("fullrange=off:colormatrix=%s:colorprim=%s:transfer=bt709:chromaloc=0", t.matrix, t.primaries)
}
