//go:build libav

package video

import (
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Drift is the mean squared error of brightness that recipe.Method.Unfiltered gives a rung's picture at a time
// on the source's clock. It is not known where the source is damaged.
func Drift(r *decode.Decoder, of *recipe.Recipe, rung recipe.Rung, at time.Duration) (meanSquare float64, known bool) {
	defer libav.Listen(r.NoteLog)()
	var both [2]*libav.Frame
	for i, unfiltered := range []bool{false, true} {
		rung.Method.Unfiltered = unfiltered
		frame, err := fittedAt(r, of, &rung, at)
		if err != nil {
			return 0, false
		}
		defer frame.Free()
		if r.Damaged() {
			return 0, false
		}
		both[i] = frame
	}
	sum := 0
	for y := range rung.Height {
		right, drifted := both[0].Row(0, y), both[1].Row(0, y)
		for x := range rung.Width {
			difference := int(right[x]) - int(drifted[x])
			sum += difference * difference
		}
	}
	return float64(sum) / float64(rung.Width*rung.Height), true
}

// fittedAt gives a rung's picture for a time.
func fittedAt(r *decode.Decoder, of *recipe.Recipe, rung *recipe.Rung, at time.Duration) (*libav.Frame, error) {
	r.DecodeFor(rung.Method)
	if err := r.Cue(decode.Window{From: at, To: at}, decode.Mode{Threads: 1}); err != nil {
		return nil, err
	}
	_, shot, _, err := r.At(at)
	if err != nil {
		return nil, err
	}
	f := fitter{p: &of.Video, rung: rung, by: of.Rules().Scaler}
	defer f.close()
	return f.fit(view{shot.Clone(), LookOf(shot.Frame, &of.Video)})
}
