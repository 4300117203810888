package admin

import (
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// takenWhileUpgrading lists the routes, other than reads, that are served before the cluster's version has risen.
var takenWhileUpgrading = map[string]bool{
	// These decide nothing.
	"POST /api/v1/sign":  true,
	"POST /api/v1/place": true,

	// Withdrawals and revocations can't wait. The ledger refuses any other PATCH.
	"POST /api/v1/catalog/withdraw": true,
	"PATCH /api/v1/titles/{id}":     true,
	"POST /api/v1/keys/rotate":      true,
	"POST /api/v1/token/rotate":     true,
	"DELETE /api/v1/tokens/{name}":  true,

	// An upgrade may need these to finish.
	"POST /api/v1/node/restart":              true,
	"PUT /api/v1/nodes/{id}/drain":           true,
	"DELETE /api/v1/nodes/{id}/drain":        true,
	"DELETE /api/v1/nodes/{id}":              true,
	"DELETE /api/v1/nodes/{id}/lost-folders": true,
	"POST " + recoveryPath:                   true,

	// An empty ledger has no version yet.
	"POST " + foundPath: true,
}

// checkUpgrade refuses a change that has to wait for the end of an upgrade.
func (h *Handler) checkUpgrade(r *http.Request) error {
	_, route := h.mux.Handler(r)
	if route == "" || onlyReads(r) || takenWhileUpgrading[route] {
		return nil
	}
	if err := h.Ledger.AwaitVersion(r.Context(), member.Newest); err != nil {
		return refusal(http.StatusConflict, "%v", err)
	}
	return nil
}
