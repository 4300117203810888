package raft

import "errors"

// Release 0.1 gave histories no names. Two of its foundings from one cluster file can therefore agree in every
// index and term, and Raft would join their logs. So a node of an unnamed history has its committed entries
// compared with the cluster's before it takes part: by a leader that readmits it, as every node does, and also after
// a roll call.

// sharesBestLog reports whether the holder of a verdict's best log has confirmed that it has this node's committed entries.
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
