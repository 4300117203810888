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

func (v *view) awaitsRestore() bool { return v.Ledger.AwaitsRestore(v.Consensus.History()) }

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
	case emptiesNode[operation] && !forcesRemoval(r): // a dead node may hold the version below what the restore needs
		return g.refuseInRecoveryMode("removes no node")
	case g.holdsClusterFile(r) || onlyLooks:
		return nil
	}
	return refusal(http.StatusConflict, "the cluster waits for its backup, which may revoke this token: give --cluster")
}

func (v *view) refuseInRecoveryMode(what string) error {
	if v.awaitsRestore() {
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
