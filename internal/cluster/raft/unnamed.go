package raft

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Release 0.1 gave histories no names. Two of its foundings from one cluster file can therefore agree in every
// index and term, and Raft would join their logs. So a node of an unnamed history has its committed entries
// compared with the cluster's before it takes part: by a leader that readmits it, as every node does, and also after
// a restart handshake.

// sharesBestLog reports whether the holder of a verdict's best log has confirmed that it has this node's committed
// entries.
func (v *rejoiner) sharesBestLog(verdict *message) bool {
	if verdict.Node == v.self || v.blank() {
		return true
	}
	err := v.copyOnce(verdict.Node, copyRequest{Best: verdict.At, Fence: verdict.Term})
	switch {
	case err == nil:
		return true
	case errors.Is(err, errDiverged):
		v.log.Error("this node has committed other entries than the best log; it keeps them, and serves no more", "told_by", verdict.Node)
		v.markDiverged()
	case v.ctx.Err() == nil:
		v.log.Warn("can't compare this node's log with the best one yet", "holder", verdict.Node, "error", err)
	}
	v.holdOff(silence)
	return false
}

// replacedName and an index name the file in the node's folder that keepUncompared writes.
const replacedName = "ledger.replaced"

// keepUncompared saves the state machine before a snapshot replaces it, if nothing can show that the two are of one
// founding. That is so when it has no footprint: the source's log is compacted, so no entries were compared either.
func (n *Node) keepUncompared() error {
	identified := n.History() != member.Unnamed || len(n.machine.Footprint()) > 0
	if identified || n.machine.Applied() == 0 {
		return nil
	}
	_, snapshot, err := n.machine.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	path := n.fs.PathJoin(n.dir, fmt.Sprintf("%s.%d", replacedName, n.machine.Applied()))
	file, err := n.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, snapshot)
	if err := errors.Join(err, file.Sync(), file.Close(), syncFolder(n.fs, n.dir)); err != nil {
		return err
	}
	n.log.Warn("this folder's ledger is too old to be compared with the cluster's, so a backup of it is kept", "file", path)
	return nil
}
