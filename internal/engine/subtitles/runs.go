//go:build libav

package subtitles

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

func byFrom(a, b recipe.Run) int { return cmp.Compare(a.From, b.From) }

func union(a, b recipe.Run) recipe.Run {
	return recipe.Run{From: min(a.From, b.From), To: max(a.To, b.To), First: min(a.First, b.First), Last: max(a.Last, b.Last)}
}

// unlisted gives, in order, the runs that none of a container's covers.
func unlisted(runs, listed []recipe.Run) []recipe.Run {
	slices.SortStableFunc(runs, byFrom)
	return slices.DeleteFunc(runs, func(r recipe.Run) bool {
		i, ok := slices.BinarySearchFunc(listed, r, byFrom)
		return ok && union(listed[i], r) == listed[i]
	})
}

// burden is how much of the source is read for a run, by all the segments that it overlaps.
func burden(r recipe.Run) float64 {
	segment := media.SegmentLength.Milliseconds()
	return float64(r.To-r.From+segment) * float64(r.Last-r.First+segment)
}

// condense joins neighbouring runs of each track until they fit in a recipe, and then for as long as that
// is free. It joins those first that add the least burden. A joined run leads to all that its pieces did.
func condense(tracks [][]recipe.Run) {
	extra := func(a, b recipe.Run) float64 { return burden(union(a, b)) - burden(a) - burden(b) }
	for {
		var extras []float64
		count := 0
		for _, runs := range tracks {
			for i := 1; i < len(runs); i++ {
				extras = append(extras, extra(runs[i-1], runs[i]))
			}
			count += len(runs)
		}
		slices.Sort(extras)
		limit := 0.0
		if over := count - recipe.MaxRuns; over > 0 && len(extras) > 0 {
			limit = max(0, extras[min(over, len(extras))/3])
		}
		if len(extras) == 0 || extras[0] > limit {
			return
		}
		for n, runs := range tracks {
			joined := runs[:0]
			for i := 0; i < len(runs); i++ {
				if r := runs[i]; i+1 < len(runs) && extra(r, runs[i+1]) <= limit {
					joined, i = append(joined, union(r, runs[i+1])), i+1
				} else {
					joined = append(joined, r)
				}
			}
			tracks[n] = joined
		}
	}
}
