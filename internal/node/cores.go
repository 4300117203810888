package node

import (
	"runtime"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// shareCores holds the node to Procs threads, but for as long as it is the coordinator or a deputy, whose
// work grows with the cluster.
func (n *node) shareCores() {
	if n.Procs == 0 {
		return
	}
	all := max(runtime.GOMAXPROCS(n.Procs), n.Procs)
	var mu sync.Mutex
	review := func() {
		mu.Lock()
		defer mu.Unlock()
		leader, _ := n.consensus.Leader()
		table := n.ledger.Shares()
		_, hasShare := table.OfDeputy(n.Self)
		if isDeputy := hasShare && table.Divided(); isDeputy || leader == n.Self {
			runtime.GOMAXPROCS(all)
		} else {
			runtime.GOMAXPROCS(n.Procs)
		}
	}
	n.consensus.OnLeader(func(member.ID, member.Epoch) { review() })
	n.ledger.Watch(func(change ledger.Change) {
		if change.Shares {
			review()
		}
	})
}
