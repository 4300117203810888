//go:build libav

package video

import (
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/likeness"
	"github.com/wick-cluster/wick/internal/media"
)

// slowEncoder is what a prepared form stands for. None may change once it is released.
type slowEncoder struct {
	// encode takes the segment's pictures, or a strip of each.
	encode func(s *segment, shown pictures, with setting) (stream, error)

	// guess is the CRF to try first, given the quick encode's quantizer and stillness.
	guess    func(quantizer int, stillness score) int
	coarsest int
	// step is the score that one step of CRF usually costs, and halving the steps that halve a size.
	step    score
	halving int
	// refinedStep is what a step of one picture's quantizer usually gains.
	refinedStep score
	mostRefined int
	// tail has the steps by which the last pictures are refined at first, from the very last, if the encoder neglects them.
	tail []int
	// handicap is how much worse a strip comes out than the whole, since things move across its edges.
	handicap score
}

var slowEncoders = map[media.Form]slowEncoder{media.SlowH264: slowH264, media.AV1: slowAV1}

// finest keeps a CRF well above those at which an encoder turns lossless, and so writes other headers.
func (e slowEncoder) finest() int { return e.coarsest / 8 }

// try encodes some pictures, and measures what each has lost.
func (e slowEncoder) try(s *segment, shown pictures, with setting) ([]fmp4.Sample, losses, error) {
	made, err := e.encode(s, shown, with)
	if err != nil {
		return nil, nil, err
	}
	var meter likeness.Meter
	got := make(losses, len(shown))
	err = made.replay(func(n int, f *libav.Frame) (err error) {
		if g := shown[n].Geometry(); f.Geometry() != g { // the encoder had to enlarge it
			f, err = resample(f, g)
			if err != nil {
				return err
			}
			defer f.Free()
		}
		got[n] = meter.Compare(f, shown[n])
		return nil
	})
	return made.samples, got, err
}

// resample repeats or leaves out pixels, so that a picture has another size.
func resample(in *libav.Frame, to libav.Geometry) (*libav.Frame, error) {
	out, err := libav.NewPicture(to)
	if err != nil {
		return nil, err
	}
	from := in.Geometry()
	for plane := range 3 {
		for y := range to.Height >> min(plane, 1) {
			source, row := in.Row(plane, y*from.Height/to.Height), out.Row(plane, y)
			for x := range to.Width >> min(plane, 1) {
				row[x] = source[x*from.Width/to.Width]
			}
		}
	}
	return out, nil
}
