package queue

import (
	"iter"
	"math/bits"
)

// bitset is a set of workers, by their indexes.
type bitset []uint64

func (p *bitset) set(at int, in bool) {
	for at/64 >= len(*p) {
		*p = append(*p, 0)
	}
	(*p)[at/64] &^= 1 << (at % 64)
	if in {
		(*p)[at/64] |= 1 << (at % 64)
	}
}

// from goes once round the numbers below count, from first on, and yields those in the set, or all.
func (p bitset) from(first, count int, all bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, lap := range [2][2]int{{first, count}, {0, first}} {
			for at := lap[0]; at < lap[1]; at++ {
				if !all {
					word := p[at/64] >> (at % 64)
					if word == 0 {
						at |= 63
						continue
					}
					at += bits.TrailingZeros64(word)
				}
				if at < lap[1] && !yield(at) {
					return
				}
			}
		}
	}
}
