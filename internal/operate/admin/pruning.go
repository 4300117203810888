package admin

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/prune"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/settings"
)

// pruneFor is how long a request goes on to further titles. Each may need trial encodes.
const pruneFor = 5 * time.Second

// prune needs no place: a late one only makes a title cold, and the ledger keeps any that was warmed meanwhile.
func (h *changeHandler) prune(r *http.Request, req api.PruneRequest) (api.Pruned, error) {
	ctx, order := r.Context(), prune.Order{Idle: settings.ParseSpan(req.Idle)}
	if len(req.IDs) == 0 || len(req.IDs) > api.MaxPruned {
		return api.Pruned{}, refusal(http.StatusBadRequest, "name from 1 to %d titles", api.MaxPruned)
	}
	if req.Idle != "" && order.Idle == 0 {
		return api.Pruned{}, refusal(http.StatusBadRequest, "idle is a whole number of minutes, hours or days, such as 90d, and not %.60q", req.Idle)
	}
	if err := h.current(ctx); err != nil {
		return api.Pruned{}, err
	}
	if err := h.refuseUntilServing("prunes nothing"); err != nil {
		return api.Pruned{}, err
	}
	for _, id := range req.IDs {
		if strings.Contains(id, "~") {
			return api.Pruned{}, refusal(http.StatusBadRequest, "a title is pruned in all its revisions, so name %.100q", media.TitleID(id).Base())
		}
		title, err := h.catalog.findTitle(ctx, id)
		if err != nil {
			return api.Pruned{}, err
		}
		order.Titles = append(order.Titles, title)
	}
	if !req.DryRun {
		callerOf(ctx).keyed = nil // a repeat has other commands, and is harmless anyway
		order.Commit = h.commit
	}
	order.Deadline = time.Now().Add(pruneFor)
	report, err := h.Pruner.Prune(ctx, order)
	if silent, ok := errors.AsType[prune.SilentError](err); ok {
		return report, refusal(http.StatusConflict, "%s did not answer, and may know of plays: start or remove them, or name the titles without --idle",
			strings.Join(nodeNames(silent), ", "))
	}
	if !req.DryRun && len(report.Titles) > 0 {
		h.Log.Info("titles pruned", "count", len(report.Titles), "first", report.Titles[0].ID)
	}
	return report, err
}
