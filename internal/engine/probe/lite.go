//go:build libav

package probe

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

// Most of a low rung's price is the decoding of its source. The lite rung decodes only the pictures that others
// refer to, which is about half of them, and encodes a low frame rate. Its figures are worked out from the
// lowest rung's, so it adds no sample encode to an import. See journal/lite-rung.md.

const (
	liteFrameRate = 15
	// liteCoarser keeps the rung under the lowest one's bitrate, though its pictures lie further apart.
	liteCoarser = 2
	// liteShare is the most of the lowest rung's price at which the rung is worth its judder.
	liteShare = 0.85
	// loopFilterShare is by what to divide the time of a decode, to get that of its loop filter.
	loopFilterShare = 6
	// maxOmission is for how long the rung may go on showing a picture in place of those that it leaves out.
	maxOmission = 450 * time.Millisecond
)

// addLite adds the rung if it is cheap enough.
func (v *videoStream) addLite() (err error) {
	lowest, p := v.recipe.Rungs[0], &v.recipe.Video
	lite := recipe.Rung{Width: lowest.Width, Height: lowest.Height, Quantizer: min(video.WorstQuantizer, lowest.Quantizer+liteCoarser)}
	if v.tracks[0].Rendition.Height() > media.R360.Height() {
		lite.Width, lite.Height = fit(v.film.look, media.R360)
	}
	lite.Method.Every = strideFor(v.plan, liteFrameRate)

	decodeCost := p.Decode
	// A picture can be left out only if each has a time of its own, and none is woven with its neighbours.
	if p.Clock == recipe.Stamped && p.Scan == recipe.FramePerPicture && p.Fields == recipe.Together {
		shown := slices.SortedFunc(slices.Values(v.scan.Video.Pictures), func(a, b demux.Picture) int { return cmp.Compare(a.PTS, b.PTS) })
		if v.longestOmission(shown) <= maxOmission {
			decodeCost = decodeTime(v.scan.Video, p, v.film, func(coded demux.Picture) bool { return !coded.Disposable })
		}
		if decode.IsIntraOnly(v.scan.Video.Codec) && p.Regular && p.GOP < 2*p.Step {
			decodeCost /= time.Duration(lite.Stride())
		}
		lite.Method.Sparse = decodeCost < p.Decode
		if lite.Method.Sparse {
			lite.Method.Kept = v.openingPictures(shown)
		}
		lite.Method.Unfiltered = v.driftsLittle(lite)
		if lite.Method.Unfiltered {
			decodeCost -= decodeCost / loopFilterShare
		}
	}

	// Bits grow more slowly than pixels do.
	smaller := math.Pow(float64(lite.Width*lite.Height)/float64(lowest.Width*lowest.Height), 0.75)
	lite.Budget = max(int(smaller*float64(lowest.Budget)), video.LeastBudget(v.plan, &lite))
	// A title's last part has no budget, but is smaller than the lowest rung's.
	lite.Peak = max(int(smaller*float64(lowest.Peak)), v.plan.Peak(func(index uint32) int {
		frames := int(v.plan.Segment(index).Count)
		return lite.Budget*frames + fmp4.Overhead(frames/lite.Stride()+2)
	}))
	lite.Average = int(0.7 * smaller * float64(lowest.Average))

	price := encodePrice(v.plan, p, v.film, &lite, decodeCost, false)
	if price > time.Duration(liteShare*float64(v.tracks[0].Price)) {
		return nil
	}
	lite.SPS, lite.PPS, err = video.ParameterSets(v.plan, p, &lite)
	if err != nil {
		return err
	}
	v.add(lite, media.Track{Rendition: media.RLite, Price: price, Standby: true})
	return nil
}

// longestOmission is the longest time for which the source shows only disposable pictures. It takes all of them in the
// order of showing. At a variable frame rate, a single one may be a whole slide of a talk.
func (v *videoStream) longestOmission(shown []demux.Picture) (longest time.Duration) {
	nextNeeded := v.film.end
	for _, picture := range slices.Backward(shown) {
		if !picture.Disposable {
			nextNeeded = picture.PTS
		} else if picture.PTS >= v.recipe.Video.First {
			longest = max(longest, nextNeeded-picture.PTS)
		}
	}
	return longest
}

// openingPictures gives the times of the pictures that are due at the title's start and at its cues. If one were left
// out, the picture in its place would be one that was trimmed off, or one from before the break.
func (v *videoStream) openingPictures(shown []demux.Picture) recipe.Times {
	var times []time.Duration
	job := video.Job{Plan: v.plan, Recipe: v.recipe}
	for _, frame := range append([]uint32{0}, v.plan.Cues...) {
		due := sort.Search(len(shown), func(i int) bool { return shown[i].PTS > job.Due(int(frame)) }) - 1
		if due > 0 {
			times = append(times, shown[due].PTS)
		}
	}
	return recipe.NewTimes(times)
}
