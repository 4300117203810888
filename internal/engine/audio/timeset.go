//go:build libav

package audio

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// timeSet is a set of times. All methods but add need it in order and apart, as joined leaves it.
type timeSet []recipe.TimeRange

// add takes a stretch in, and joins it to the last if it starts no further than near after that.
func (s *timeSet) add(from, to, near time.Duration) {
	if last := len(*s) - 1; last >= 0 && (*s)[last].From <= from && from <= (*s)[last].To+near {
		(*s)[last].To = max((*s)[last].To, to)
	} else if from <= to {
		*s = append(*s, recipe.TimeRange{From: from, To: to})
	}
}

// joined sorts the stretches, and fills what lies between those that are so near.
func (s timeSet) joined(near time.Duration) (all timeSet) {
	for _, x := range slices.SortedFunc(slices.Values(s), func(a, b recipe.TimeRange) int { return cmp.Compare(a.From, b.From) }) {
		all.add(x.From, x.To, near)
	}
	return all
}

// without gives the pieces that the others leave, if they are longer than least.
func (s timeSet) without(others timeSet, least time.Duration) (left timeSet) {
	keep := func(from, to time.Duration) {
		if to-from > least {
			left = append(left, recipe.TimeRange{From: from, To: to})
		}
	}
	for _, x := range s {
		for ; len(others) > 0 && others[0].From < x.To; others = others[1:] {
			keep(x.From, others[0].From)
			x.From = max(x.From, others[0].To)
			if x.From >= x.To {
				break
			}
		}
		keep(x.From, x.To)
	}
	return left
}

// within gives the pieces that lie in a stretch.
func (s timeSet) within(bounds recipe.TimeRange) (inside timeSet) {
	for _, x := range s {
		if from, to := max(x.From, bounds.From), min(x.To, bounds.To); from < to {
			inside.add(from, to, 0)
		}
	}
	return inside
}

func (s timeSet) length() (total time.Duration) {
	for _, x := range s {
		total += x.To - x.From
	}
	return total
}
