package sharing

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/queue"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
)

// Seat says which queue one process of a member should run. It runs at most one.
type Seat struct {
	Self member.ID
	Boot member.Boot

	last share.Lease
}

// Review takes the ledger's table, and the epoch in which the node leads, or 0. It reports whether the queue that runs
// may go on, and describes the one that is to begin, if any. No lease is begun twice, since workers would take the second
// queue for the first.
func (s *Seat) Review(table *share.Table, leads member.Epoch) (keep bool, begin *queue.Config) {
	config := queue.Config{Self: s.Self, Epoch: leads, Lease: table.Holder(0, s.Self, leads).Lease}
	isDeposed := table != nil && table.Epoch > leads
	holds := leads != 0 && !isDeposed
	if table.Divided() {
		n, isDeputy := table.OfDeputy(s.Self)
		row := table.Shares[n]
		holds = isDeputy && row.Boot == s.Boot
		config.Epoch, config.Share, config.Lease = table.Epoch, n, row.Lease
		config.Fleet = wire.Fleet{Workers: row.Guests, SlotsWanted: row.SlotsWanted}
	}
	if holds && s.last.Before(config.Lease) {
		s.last = config.Lease
		return false, &config
	}
	return holds && config.Lease == s.last, nil
}
