package admin

import (
	"context"
	"net/http"
)

// Between a recovery and its restore the ledger is a draft. It may honour tokens that were revoked,
// and lack titles and revisions. So only the cluster file has authority, and not even its holder
// imports, deletes, backs up or empties a node on the draft's word.

func (h *Handler) awaitsRestore() bool { return h.Ledger.AwaitsRestore(h.Consensus.History()) }

// givesAccess lists the reads whose answers open something that the backup may have closed.
var givesAccess = map[string]bool{"GET /api/v1/keys": true, "GET /api/v1/titles/{id}/preview": true}

// emptiesNode lists the routes that go by the ledger's count of a node's copies.
var emptiesNode = map[string]bool{"PUT /api/v1/nodes/{id}/drain": true, "DELETE /api/v1/nodes/{id}": true}

// checkDraft lets the admin token alone do no more than look.
func (h *Handler) checkDraft(r *http.Request) error {
	if !h.awaitsRestore() {
		return nil
	}
	switch _, pattern := h.mux.Handler(r); {
	case emptiesNode[pattern] && !forcesRemoval(r): // a dead node may hold the version below what the restore needs
		return h.refuseInDraft("removes no node")
	case h.holdsClusterFile(r) || onlyReads(r) && !givesAccess[pattern]:
		return nil
	}
	return refusal(http.StatusConflict, "the cluster waits for its backup, which may revoke this token: give --cluster")
}

func (h *Handler) refuseInDraft(what string) error {
	if h.awaitsRestore() {
		return refusal(http.StatusConflict, `the cluster was recovered, and %s until "wick ledger restore", or "wick recover --no-backup" if there is no backup`, what)
	}
	return nil
}

// mayImport is current, for a change that gives out ids.
func (h *Handler) mayImport(ctx context.Context) error {
	if err := h.current(ctx); err != nil {
		return err
	}
	return h.refuseInDraft("imports nothing")
}
