package evening

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/prepared"
)

// orderLostAhead stands for package prepared, which has the lost segments after a request's made again.
func (v *viewer) orderLostAhead(r demand.Request) {
	if v.lost == 0 || !r.Key.Rendition.IsPrepared() {
		return
	}
	n := v.node
	for ahead := range min(prepared.Sight(&v.title.Plan, r.Key.Rendition), v.title.Plan.Segments()-r.Key.Index-1) {
		key, due := r.Key.At(r.Key.Index+ahead+1), time.Duration(ahead+1)*media.SegmentLength
		record, _, _ := v.Record(key) // a Library never fails
		if !slices.Equal(record.Holders, gone) || n.ordered[key] {
			continue
		}
		n.ordered[key] = true
		n.After(due/8, func() {
			n.origin.Of(key.Title).RebuildAhead(n.Time(), key, due, record, func(demand.Outcome, error) { delete(n.ordered, key) })
		})
	}
}
