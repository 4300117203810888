package admin

import (
	"context"
	"net/http"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// Between a recovery and its restore the ledger is a draft. It may honour tokens that were revoked,
// and lack titles and revisions. So only the cluster file has authority, and not even its holder
// imports, deletes, backs up or empties a node on the draft's word.

func (v *view) awaitsRestore() bool { return v.Ledger.AwaitsRestore(v.Consensus.History()) }

// givesAccess lists the reads whose answers open something that the backup may have closed.
var givesAccess = map[*api.Operation]bool{api.ListKeys.Operation: true, api.SignForThisNode.Operation: true}

// emptiesNode lists the routes that go by the ledger's count of a node's copies.
var emptiesNode = map[*api.Operation]bool{api.DrainNode.Operation: true, api.RemoveNode.Operation: true}

// checkDraft lets the admin token alone do no more than look.
func (g *guard) checkDraft(r *http.Request) error {
	if !g.awaitsRestore() {
		return nil
	}
	operation := g.operationOf(r)
	onlyLooks := onlyReads(r) && !givesAccess[operation]
	switch {
	case emptiesNode[operation] && !forcesRemoval(r): // a dead node may hold the version below what the restore needs
		return g.refuseInDraft("removes no node")
	case g.holdsClusterFile(r) || onlyLooks:
		return nil
	}
	return refusal(http.StatusConflict, "the cluster waits for its backup, which may revoke this token: give --cluster")
}

func (v *view) refuseInDraft(what string) error {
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
	return v.refuseInDraft("imports nothing")
}
