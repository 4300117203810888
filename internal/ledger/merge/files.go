package merge

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

var trueLast = map[bool]int{true: 1}

// JoinFiles gives each file once, in order.
func JoinFiles(some, others []media.FileID) []media.FileID {
	all := slices.Concat(some, others)
	slices.SortFunc(all, func(a, b media.FileID) int {
		hashes := cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.Samples, b.Samples), cmp.Compare(a.Digest, b.Digest))
		return cmp.Or(hashes, cmp.Compare(a.Location, b.Location), cmp.Compare(trueLast[a.Gone], trueLast[b.Gone]),
			cmp.Compare(a.Returns, b.Returns), cmp.Compare(a.Removed, b.Removed), cmp.Compare(a.From, b.From), cmp.Compare(a.Until, b.Until),
			cmp.Compare(trueLast[a.Staged], trueLast[b.Staged]), cmp.Compare(trueLast[a.Settled], trueLast[b.Settled]))
	})
	return slices.Compact(all)
}
