package admin

import (
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// checkUpgrade refuses a change that has to wait for the end of an upgrade.
func (h *Handler) checkUpgrade(r *http.Request) error {
	operation := h.operationOf(r)
	if operation.Reads() || operation.WhileUpgrading {
		return nil
	}
	if err := h.Ledger.AwaitVersion(r.Context(), member.Newest); err != nil {
		return refusal(http.StatusConflict, "%v", err)
	}
	return nil
}
