package node

import (
	"errors"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// errRescue restarts the node as the one from which a cluster that lost most of its folders goes on.
var errRescue = errors.New("asked to accept a loss")

// remains is what the node has of the ledger, and every member that it has heard of.
func (n *node) remains() api.Remains {
	version, _ := n.consensus.Membership()
	parent, fork := n.consensus.Fork()
	leader, _ := n.consensus.Leader()
	r := api.Remains{
		Process: n.describe(), LogIndex: uint64(n.ledger.Applied()), Titles: n.ledger.TitleCount(), SavedSegments: n.ledger.Records(),
		Members: clusterfile.DescribeAll(n.consensus.Members()), MembersVersion: version, Listed: clusterfile.DescribeAll(n.Cluster.Members),
		Callers: idsOf(n.consensus.Callers()), Removed: idsOf(roster.Removed(n.ledger)),
		Listening: n.consensus.Listening(), Recovering: n.recovering(), Led: leader != member.None,
		Parent: parent.String(), Fork: uint64(fork),
	}
	noted := n.removals.Load()
	r.NotedRemoved, r.NotedMembers = idsOf(noted.Removed), clusterfile.DescribeAll(noted.Members)
	r.New = !n.consensus.Founded() && r.LogIndex == 0 && len(r.Callers) == 0 && n.mayFound()
	return r
}

func idsOf(ids []member.ID) (names []string) {
	for _, id := range ids {
		names = append(names, id.String())
	}
	return names
}

func (n *node) recovering() bool { return n.rescueWith.Load() != nil || n.consensus.Recovering() }

// acceptLoss has the node begin a new history with the given members, or with those that it knows.
// A second history would split the cluster, so one that has begun, or has a leader, is left alone.
func (n *node) acceptLoss(members []member.Member) {
	if leader, _ := n.consensus.Leader(); leader != member.None || n.recovering() {
		return
	}
	if len(members) == 0 {
		members = n.consensus.Members()
	}
	if n.rescueWith.CompareAndSwap(nil, &members) {
		n.Log.Warn("the operator accepts the loss of whatever no surviving folder holds")
		n.halt(errRescue)
	}
}

// rescue stops the node, and begins a new history from whatever its folder holds.
func (n *node) rescue() error {
	if err := n.close(); err != nil {
		return err
	}
	if err := raft.AcceptLoss(n.Dir, n.Self, *n.rescueWith.Load(), n.ledger.Applied()); err != nil {
		return err
	}
	return ErrRestart
}
