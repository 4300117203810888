//go:build libav

package video

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// All of the search's arithmetic is in whole numbers, since a rounding that differed between processors would change
// a segment's bytes. Nothing here may change once it is released.

// segment is one rung's, with the quick encode that it has to match.
type segment struct {
	job      *Job
	rung     *recipe.Rung
	pictures pictures
	quick    []fmp4.Sample // one for each picture
	// quantizers is the sum of the quick pictures'.
	quantizers int
}

// add takes the segment's next part.
func (s *segment) add(g *gop) {
	s.pictures, s.quick = append(s.pictures, *g.kept...), append(s.quick, g.samples...)
	for n, planned := range g.quantizers {
		s.quantizers += planned + g.steered[n]
	}
}

// stillness is how much larger the quick keyframes are than the other pictures. The stiller a scene, the more a slow
// encoder refines the pictures that others refer to, and so the coarser a CRF will do.
func (s *segment) stillness() score {
	var keyframes, keyBytes int
	for _, sample := range s.quick {
		if sample.Sync {
			keyframes, keyBytes = keyframes+1, keyBytes+len(sample.Data)
		}
	}
	ratio := decibels(keyBytes*(len(s.quick)-keyframes)) - decibels((sizeOf(s.quick)-keyBytes)*keyframes)
	return min(max(0, ratio), 15*decibel)
}

// setting is what differs between one slow encode of a segment and another.
type setting struct {
	crf   int
	finer []int // for each picture, the steps of the quantizer by which it is refined
}

// attempt is a slow encode, and how it compares with the quick one. A surplus is negative if it is the worse.
type attempt struct {
	setting
	samples []fmp4.Sample
	size    int

	mean      score   // the surplus of its mean loss
	surpluses []score // of each picture, over its allowance
}

// target is what a slow encode has to match.
type target struct{ quick, allowed losses }

func (t target) judge(with setting, samples []fmp4.Sample, got losses) *attempt {
	a := &attempt{setting: with, samples: samples, size: sizeOf(samples), mean: surplus(got.mean(), t.quick.mean())}
	for n, loss := range got {
		a.surpluses = append(a.surpluses, surplus(loss, t.allowed[n]))
	}
	return a
}

const (
	// An attempt still counts as good if its mean or a picture falls this little short, which the measures can hardly tell.
	meanTolerance, pictureTolerance = decibel * 12 / 100, decibel * 30 / 100
	// pictureMargin is the surplus that each picture is meant to have.
	pictureMargin = decibel * 15 / 100
	// waste is what a second attempt has to promise, and a third twice that. A decibel takes about a third more bits.
	waste        = decibel * 40 / 100
	mostAttempts = 3
)

// shortfall is zero for an attempt that is good.
func (a *attempt) shortfall() score {
	return max(0, -a.mean-meanTolerance, -slices.Min(a.surpluses)-pictureTolerance)
}

func (a *attempt) beats(other *attempt) bool {
	return other == nil || cmp.Or(cmp.Compare(a.shortfall(), other.shortfall()), cmp.Compare(a.size, other.size)) < 0
}

// next is the coarsest setting that should be good, to judge by an attempt.
func (e slowEncoder) next(a *attempt) setting {
	for crf := e.coarsest; ; crf-- {
		if next, holds := e.refine(a, crf); holds || crf == e.finest() {
			return next
		}
	}
}

// refine gives an attempt's setting another CRF, and makes those pictures finer that would then fall short. That holds
// if the mean should too, and if the pictures are few. To refine more takes more bits than a finer CRF does.
func (e slowEncoder) refine(a *attempt, crf int) (next setting, holds bool) {
	count, cost := len(a.surpluses), score(crf-a.crf)*e.step
	next = setting{crf, make([]int, count)}
	gained, short, beyondHelp := score(0), 0, false
	for n, surplus := range a.surpluses {
		steps := -divideDown(int(surplus-cost-pictureMargin), int(e.refinedStep))
		if steps > 0 {
			short, beyondHelp = short+1, beyondHelp || a.finer[n]+steps > e.mostRefined
		} else {
			steps /= 2 // it may owe its surplus to the pictures around it
		}
		next.finer[n] = min(max(0, a.finer[n]+steps), e.mostRefined)
		gained += score(next.finer[n]-a.finer[n]) * e.refinedStep
	}
	return next, a.mean+gained/score(count) >= cost && short <= count*3/10 && !beyondHelp
}

// match gives a slow encode that is as good as the quick one, and little better. If none is within the segment's
// limit, it gives the best that is.
func (s *segment) match(e slowEncoder) ([]fmp4.Sample, error) {
	want, next, err := s.survey(e)
	if err != nil {
		return nil, err
	}
	limit := s.limit()
	var best *attempt
	for tried := map[string]bool{}; !tried[fmt.Sprint(next)]; {
		tried[fmt.Sprint(next)] = true
		samples, got, err := e.try(s, s.pictures, next)
		if err != nil {
			return nil, err
		}
		a := want.judge(next, samples, got)
		if a.size <= limit && a.beats(best) {
			best = a
		}
		next = e.next(a)
		promises := best == a && score(next.crf-a.crf)*e.step > waste*score(len(tried))
		suffices := best != nil && best.shortfall() == 0 && !promises
		exhausted := best != nil && len(tried) >= mostAttempts
		if suffices || exhausted {
			break
		}
		fitting := a.crf - divideDown(int(decibels(limit)-decibels(a.size))*e.halving, int(decibels(2)))
		if best == nil {
			fitting += len(tried) - 1 // noise does not shrink as detail does
		}
		if fitting >= e.coarsest && best == nil {
			next = s.plain(e.coarsest)
		} else if fitting > next.crf {
			next = setting{min(fitting, e.coarsest), a.finer}
		}
	}
	if best == nil {
		return s.blurred(e)
	}
	return best.samples, nil
}

// plain refines no picture.
func (s *segment) plain(crf int) setting { return setting{crf, make([]int, len(s.pictures))} }

// guess is the setting to try first.
func (s *segment) guess(e slowEncoder) setting {
	first := s.plain(min(max(e.guess(s.quantizers/len(s.quick), s.stillness()), e.finest()), e.coarsest))
	for n, steps := range e.tail[:min(len(e.tail), len(first.finer))] {
		first.finer[len(first.finer)-1-n] = steps
	}
	return first
}

// limit is the most bytes of pictures with which the segment keeps to its rung's peak, and so to any cap.
func (s *segment) limit() int {
	var ticks int64
	for _, sample := range s.quick {
		ticks += int64(sample.Duration)
	}
	peak := recipe.PreparedPeak(s.rung)
	whole := int(int64(peak) * ticks / 8 / int64(s.job.Plan.Timescale))
	// A short segment may be over its share, since a peak is taken together with the one before it.
	asQuick := sizeOf(s.quick) * peak / max(peak, s.rung.Peak)
	return max(asQuick, whole*998/1000-fmp4.Overhead(len(s.quick))) // playlists round a segment's length
}

// blurred is the last resort for noise under a low cap. The quick encoder then drops ever more detail, which these
// can't be made to, so it is taken out beforehand.
func (s *segment) blurred(e slowEncoder) ([]fmp4.Sample, error) {
	for side := 4; ; side *= 2 {
		for _, f := range s.pictures {
			flatten(f, side)
		}
		made, err := e.encode(s, s.pictures, s.plain(e.coarsest))
		if err != nil || sizeOf(made.samples) <= s.limit() || side >= max(s.rung.Width, s.rung.Height) {
			return made.samples, err
		}
	}
}

// flatten fills each square of a picture with its mean.
func flatten(f *libav.Frame, side int) {
	for plane := range 3 {
		shift := min(plane, 1)
		width, height, side := f.Geometry().Width>>shift, f.Geometry().Height>>shift, side>>shift
		for top := 0; top < height; top += side {
			for left := 0; left < width; left += side {
				var square [][]byte
				sum := 0
				for y := top; y < min(top+side, height); y++ {
					square = append(square, f.Row(plane, y)[left:min(left+side, width)])
					for _, sample := range square[y-top] {
						sum += int(sample)
					}
				}
				mean := bytes.Repeat([]byte{byte(sum / (len(square) * len(square[0])))}, side)
				for _, row := range square {
					copy(row, mean)
				}
			}
		}
	}
}

func sizeOf(samples []fmp4.Sample) (size int) {
	for _, s := range samples {
		size += len(s.Data)
	}
	return size
}

// divideDown rounds towards minus infinity.
func divideDown(a, b int) int {
	if a < 0 {
		a -= b - 1
	}
	return a / b
}
