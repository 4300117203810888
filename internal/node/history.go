package node

import (
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/raft"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/storage/provenance"
)

// "wick found" and "wick recover" ask every node what it has (remains), and then have one of them begin
// a history. That node stops, amends its log, and starts again.

// listenFor is how long a running member may need to reach a node that has just started. It outlasts
// a dial that was lost, and the pause between two campaigns or restart handshakes.
const listenFor = 3 * time.Second

var errNewHistory = errors.New("asked to begin a history")

// newHistory is what the operator has asked for.
type newHistory struct {
	members  []member.Member
	recovery bool
	id       member.History // of a recovery
}

// remains is what the node has of the ledger, and every member that it has heard of.
func (n *node) remains() api.Remains {
	version, members := n.consensus.Membership()
	parent, fork := n.consensus.Fork()
	leader, _ := n.consensus.Leader()
	remains := api.Remains{
		Process:        n.describe(),
		LogIndex:       uint64(n.ledger.Applied()),
		Titles:         n.ledger.TitleCount(),
		SavedSegments:  n.ledger.Records(),
		Members:        clusterfile.DescribeAll(members),
		MembersVersion: version,
		Listed:         clusterfile.DescribeAll(n.Cluster.Members),
		Parent:         parent.String(),
		Fork:           uint64(fork),
		Listening:      time.Since(n.started) < listenFor,
		Recovering:     n.recovering(),
		Led:            leader != member.None,
		DiskStalled:    n.diskStalled(),
		DiskFull:       n.diskLooksFull(),
		New:            n.isNew(),
	}
	n.describeMachines(&remains)
	for _, id := range roster.Removed(n.ledger) {
		remains.Removed = append(remains.Removed, id.String())
	}
	return remains
}

// isNew reports whether the node shows no trace of any cluster.
func (n *node) isNew() bool {
	knowsACluster := n.consensus.Founded() || n.consensus.History() != 0 || n.ledger.Applied() > 0
	return !knowsACluster && n.newHistory.Load() == nil && n.diskIsNew()
}

// diskIsNew reports whether the segments' disk has no copies, and no decisions that a new cluster would undo.
func (n *node) diskIsNew() bool {
	return n.store.Empty() && !provenance.Open(n.store, nil, nil).Remembers() && decisions.Empty(n.store)
}

func (n *node) recovering() bool {
	asked := n.newHistory.Load()
	if asked != nil {
		return asked.recovery
	}
	return n.consensus.Recovering()
}

// found has the node begin a new cluster. It reports false, and does nothing, unless the node is new.
func (n *node) found(members []member.Member) bool {
	if !n.isNew() || !n.newHistory.CompareAndSwap(nil, &newHistory{members: members}) {
		return false
	}
	n.Log.Info("the operator founds the cluster", "nodes", len(members))
	n.halt(errNewHistory)
	return true
}

// acceptLoss has the node begin a new history from what it has. A second history would split the
// cluster, so one that has begun, or has a leader, is left alone.
func (n *node) acceptLoss(members []member.Member, next member.History) {
	leader, _ := n.consensus.Leader()
	if leader != member.None || n.recovering() {
		return
	}
	if n.newHistory.CompareAndSwap(nil, &newHistory{members: members, recovery: true, id: next}) {
		n.Log.Warn("the operator accepts the loss of whatever no surviving folder holds")
		n.halt(errNewHistory)
	}
}

// beginHistory stops the node and amends its log. If the ledger was not stored whole, the node starts again
// with its log as it was, and the operator can repeat the command.
func (n *node) beginHistory() error {
	if err := n.close(); err != nil {
		n.Log.Error("began no history, since the node's data could not be closed", "error", err)
		return errors.Join(err, ErrRestart)
	}
	var err error
	if asked := n.newHistory.Load(); asked.recovery {
		err = raft.AcceptLoss(n.Dir, n.Self, asked.members, n.ledger.Applied(), asked.id)
	} else {
		err = raft.Found(n.Dir, n.Self, asked.members, n.Cluster.Members...)
	}
	if errors.Is(err, raft.ErrFounded) {
		n.Log.Warn("founded nothing, since a cluster has called meanwhile")
	} else if err != nil {
		return err
	}
	return ErrRestart
}
