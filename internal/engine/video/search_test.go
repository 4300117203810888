//go:build libav

package video

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/engine/likeness"
)

// even is an attempt at a middling CRF, all of whose pictures have one surplus.
func even(e slowEncoder, count int, surplus score) *attempt {
	return &attempt{setting: setting{e.coarsest / 2, make([]int, count)}, mean: surplus, surpluses: slices.Repeat([]score{surplus}, count)}
}

func TestAFewBadPicturesAreRefinedButManyGetAFinerCRF(t *testing.T) {
	for form, e := range slowEncoders {
		few, many := even(e, 100, pictureMargin), even(e, 100, pictureMargin)
		few.surpluses[7] = -decibel
		next := e.next(few)
		assert.Equal(t, few.crf, next.crf, form)
		assert.Positive(t, next.finer[7], form)
		assert.Zero(t, slices.Max(slices.Delete(next.finer, 7, 8)), form)

		copy(many.surpluses, slices.Repeat([]score{-decibel}, 50))
		assert.Less(t, e.next(many).crf, many.crf, form)
		assert.Greater(t, e.next(even(e, 100, decibel)).crf, many.crf, form)
	}
}

func TestAnyAttemptLeadsToASettingThatTheEncodersTake(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		for form, e := range slowEncoders {
			a := even(e, 1+random.IntN(70), score(random.IntN(40_000)-20_000))
			a.crf = e.finest() + random.IntN(e.coarsest-e.finest()+1)
			for n := range a.surpluses {
				a.surpluses[n], a.finer[n] = a.mean+score(random.IntN(6000)-3000), random.IntN(e.mostRefined+1)
			}
			next := e.next(a)
			require.True(t, e.finest() <= next.crf && next.crf <= e.coarsest, "%s: CRF %d", form, next.crf)
			require.True(t, 0 <= slices.Min(next.finer) && slices.Max(next.finer) <= e.mostRefined, "%s: %v", form, next.finer)

			next.crf = min(next.crf, slowAV1.coarsest)
			quantizers := av1Quantizers(next)
			require.True(t, 0 < slices.Min(quantizers) && slices.Max(quantizers) <= next.crf, "%v", quantizers)
			require.Zero(t, (len(quantizers)-1)%av1Group, "a group is unfinished")
			require.Less(t, uint(len(quantizers)-len(next.finer)), uint(av1Group))
		}
	}
}

func TestNoPictureMayLookWorseThanTheQuickEncodesWorst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		quick, masking := make(losses, 1+random.IntN(20)), []int{}
		worst := likeness.Loss{Detail: -100 * likeness.Point}
		for n := range quick {
			quick[n], masking = likeness.Loss{Detail: random.IntN(20 * likeness.Point), Structure: random.IntN(50_000)}, append(masking, random.IntN(10*likeness.Point))
			worst.Detail, worst.Structure = max(worst.Detail, quick[n].Detail-masking[n]), max(worst.Structure, quick[n].Structure)
		}
		for n, allowed := range allowances(quick, masking) {
			require.LessOrEqual(t, allowed.Detail-masking[n], worst.Detail)
			require.LessOrEqual(t, allowed.Structure, worst.Structure)
			require.GreaterOrEqual(t, surplus(quick[n], allowed), score(0), "the quick encode itself must pass")
		}
	}
}
