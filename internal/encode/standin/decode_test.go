package standin

import (
	"bytes"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/need"
)

// TestDecodesToTheCard holds every macroblock of every frame, as ffmpeg decodes it, against the
// card. The title ends one frame into its last segment, just after the clock passes an hour.
func TestDecodesToTheCard(t *testing.T) {
	need.Program(t, "ffmpeg")
	ids := [...]media.TitleID{"a-very-long-id.that_wraps", "x", "two-line-title", "t00001"}
	for _, r := range media.Ladder {
		t.Run(r.String(), func(t *testing.T) {
			e, f := newEncoder(t), formats[r]
			plan := media.StandInPlan(time.Hour+time.Second/30, media.StandIn{BytesScale: float64(r % 2)})
			file, err := e.Init(&plan, r)
			require.NoError(t, err)
			first := media.Key{Title: ids[r], Rendition: r, Index: 899}
			file = append(file, segment(t, e, &plan, first)...)
			file = append(file, segment(t, e, &plan, first.At(900))...)

			var complaints bytes.Buffer
			ffmpeg := exec.CommandContext(t.Context(), "ffmpeg", "-v", "warning", "-err_detect", "explode", "-xerror", "-i", "-",
				"-fps_mode", "passthrough", "-vf", "extractplanes=y", "-f", "rawvideo", "-")
			ffmpeg.Stdin, ffmpeg.Stderr = bytes.NewReader(file), &complaints
			luma, err := ffmpeg.Output()
			require.NoError(t, err, &complaints)
			require.Empty(t, complaints.String())
			require.Equal(t, 121*f.width*f.height, len(luma))

			for frame := range 121 {
				card := f.card(ids[r], uint32(3596+frame/30))
				for y := 0; y < f.height; y += 16 {
					for x := 0; x < f.width; x += 16 {
						if got, want := luma[(frame*f.height+y)*f.width+x], 30+196*card.row(y / 16)[x/16]; got != want {
							t.Fatalf("frame %d at %d,%d has shade %d, want %d", frame, x, y, got, want)
						}
					}
				}
			}
		})
	}
}
