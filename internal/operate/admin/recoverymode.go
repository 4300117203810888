package admin

import (
	"context"
	"net/http"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// Between a forced recovery and the restore of a backup, the cluster is in recovery mode. Its ledger may be
// out of date: it may accept tokens that were revoked, and lack titles and revisions. So only the holder of
// the cluster file has authority. Even that operator can't import, delete, back up or empty a node, because
// each of those relies on a complete ledger.
//
// If the backup is the last record, recovery mode goes on until the operator says to serve (reopen.go). The
// ledger is then as complete as it will get, so the operator may make any change, and repeat any takedown.

func (v *view) awaitsRestore() bool { return v.Ledger.AwaitsRestore(v.Consensus.History()) }

func (v *view) awaitsBackup() bool { return v.Ledger.AwaitsBackup(v.Consensus.History()) }

func (v *view) awaitsServe() bool { return v.Ledger.AwaitsServe(v.Consensus.History()) }

// givesAccess lists the reads whose answers open something that the backup may have closed.
var givesAccess = map[*api.Operation]bool{api.ListKeys.Operation: true, api.SignForThisNode.Operation: true}

// emptiesNode lists the routes that go by the ledger's count of a node's copies.
var emptiesNode = map[*api.Operation]bool{api.DrainNode.Operation: true, api.RemoveNode.Operation: true}

// checkRecoveryMode lets the admin token alone do no more than look.
func (g *guard) checkRecoveryMode(r *http.Request) error {
	if !g.awaitsRestore() {
		return nil
	}
	operation := g.operationOf(r)
	onlyLooks := onlyReads(r) && !givesAccess[operation]
	switch {
	case !onlyLooks && g.lacksAbsentNodes():
		return errUnfinishedRecovery
	case emptiesNode[operation] && !forcesRemoval(r) && !g.awaitsServe(): // a dead node may hold the version below what the restore needs
		return g.refuseInRecoveryMode("removes no node")
	case g.holdsClusterFile(r) || onlyLooks:
		return nil
	case g.awaitsServe():
		return refusal(http.StatusConflict, `this token may have been revoked after the backup, and the cluster waits for "wick recover --serve": give --cluster`)
	}
	return refusal(http.StatusConflict, "the cluster waits for its backup, which may revoke this token: give --cluster")
}

// refuseUntilServing is refuseInRecoveryMode, for what would pass off the ledger as one that has every takedown.
func (v *view) refuseUntilServing(what string) error {
	if v.awaitsServe() {
		return refusal(http.StatusConflict, `the cluster was recovered, and %s until "wick recover --serve"`, what)
	}
	return v.refuseInRecoveryMode(what)
}

func (v *view) refuseInRecoveryMode(what string) error {
	if v.awaitsBackup() {
		return refusal(http.StatusConflict, `the cluster was recovered, and %s until "wick ledger restore", or "wick recover --no-backup" if there is no backup`, what)
	}
	return nil
}

// mayImport is current, for a change that gives out ids.
func (v *view) mayImport(ctx context.Context) error {
	if err := v.current(ctx); err != nil {
		return err
	}
	return v.refuseInRecoveryMode("imports nothing")
}
