//go:build libav

package video

import (
	"cmp"
	"errors"
	"math/bits"

	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/likeness"
)

// score is the ratio of two losses. More is better.
type score int

const decibel score = 1000

// losses has those of each of a segment's pictures.
type losses []likeness.Loss

func (all losses) mean() (sum likeness.Loss) {
	for _, loss := range all {
		sum.Detail, sum.Structure = sum.Detail+loss.Detail, sum.Structure+loss.Structure
	}
	return likeness.Loss{Detail: sum.Detail / len(all), Structure: sum.Structure / len(all)}
}

// floored adds to each measure a loss that nobody sees, or a nearly perfect picture would have to stay so.
func floored(loss likeness.Loss) likeness.Loss {
	return likeness.Loss{Detail: max(0, loss.Detail) + likeness.Point, Structure: loss.Structure + 500}
}

// surplus is by how much a loss keeps within an allowance, by the measure that favours it less.
func surplus(loss, allowed likeness.Loss) score {
	loss, allowed = floored(loss), floored(allowed)
	return min(decibels(allowed.Detail)-decibels(loss.Detail), decibels(allowed.Structure)-decibels(loss.Structure))
}

// allowances gives the loss with which each picture is no worse than the quick encode's worst.
//
// A picture that moves can lose more detail unseen. But the estimate errs most between unlike pictures, so each gets
// only a part of what it seems to have to spare.
func allowances(quick losses, masking []int) losses {
	worst := likeness.Loss{Detail: quick[0].Detail - masking[0]}
	for n, loss := range quick {
		worst.Detail, worst.Structure = max(worst.Detail, loss.Detail-masking[n]), max(worst.Structure, loss.Structure)
	}
	allowed := make(losses, len(quick))
	for n, loss := range quick {
		spare := worst.Detail + masking[n] - loss.Detail
		allowed[n] = likeness.Loss{Detail: loss.Detail + spare*7/10, Structure: worst.Structure}
	}
	return allowed
}

// stream is an encode, with the name of libavcodec's decoder for it, and the header that this needs.
type stream struct {
	samples []fmp4.Sample
	decoder string
	header  []byte
}

func h264Stream(samples []fmp4.Sample, sps, pps []byte) stream {
	return stream{samples, "h264", fmp4.Video{SPS: sps, PPS: pps}.Configuration()}
}

// replay decodes the stream, and lends out each of its pictures.
func (st stream) replay(take func(n int, f *libav.Frame) error) (failed error) {
	packets := make([][]byte, len(st.samples))
	for i, sample := range st.samples {
		packets[i] = sample.Data
	}
	count := 0
	err := libav.Replay(st.decoder, st.header, packets, func(f *libav.Frame) {
		defer f.Free()
		if count < len(packets) && failed == nil {
			failed = take(count, f)
		}
		count++
	})
	if err == nil && count != len(packets) {
		err = errors.New("an encode does not decode to all of its pictures")
	}
	return cmp.Or(err, failed)
}

// decibels is ten times the logarithm of a number. It finds each binary place by squaring.
func decibels(n int) score {
	const places, point = 12, 30
	whole := bits.Len(uint(max(1, n))) - 1
	log, rest := whole, uint64(max(1, n))<<(63-whole)>>(63-point) // from 1 up to 2
	for range places {
		rest = rest * rest >> point
		isOver := rest >> (point + 1)
		log, rest = 2*log+int(isOver), rest>>isOver
	}
	const perDoubling = decibel * 30103 / 10000
	return score(log) * perDoubling >> places
}
