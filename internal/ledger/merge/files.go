package merge

import (
	"cmp"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// JoinFiles gives each file once, in order.
func JoinFiles(some, others []media.FileID) []media.FileID {
	all := slices.Concat(some, others)
	slices.SortFunc(all, func(a, b media.FileID) int {
		return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(a.Samples, b.Samples), cmp.Compare(a.Digest, b.Digest))
	})
	return slices.Compact(all)
}
