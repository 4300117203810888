package admin

import (
	"context"
	"net/http"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/protect"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

var unprotecting = bulkChange{verb: "unprotect", maxTitles: catalog.MaxTitles, needsPlace: true}

func (h *changeHandler) protectTitles(r *http.Request, asked api.ProtectRequest) (api.IDs, error) {
	ctx := r.Context()
	request, err := h.contentKeys.readProtect(r, &asked.Protect)
	if err != nil {
		return api.IDs{}, err
	}
	if len(asked.IDs) == 0 {
		return api.IDs{}, refusal(http.StatusBadRequest, "name at least one title")
	}
	var edits []ledger.Edit
	for _, id := range asked.IDs {
		if _, unknown := h.catalog.findWholeTitle(ctx, id); unknown != nil {
			_, err := h.decide(ctx, func(*ledger.Command) error { return unknown }) // which succeeds for a repeat
			return api.IDs{IDs: asked.IDs}, err
		}
		edits = append(edits, ledger.Edit{ID: media.TitleID(id)})
	}
	if err := h.editWithKeys(ctx, request, edits...); err != nil {
		return api.IDs{}, err
	}
	h.Log.Info("titles changed", "change", "protect", "count", len(edits), "first", asked.IDs[:min(len(edits), 20)])
	return api.IDs{IDs: asked.IDs}, nil
}

// editWithKeys makes edits, and in the same step protects their titles, unless the request is nil.
func (h *changeHandler) editWithKeys(ctx context.Context, request *protect.Request, edits ...ledger.Edit) error {
	if request == nil {
		return h.editTitles(ctx, edits...)
	}
	var ids []media.TitleID
	for _, edit := range edits {
		ids = append(ids, edit.ID)
	}
	keys, err := h.contentKeys.keysFor(ctx, request, ids, false)
	if err != nil {
		return err
	}
	for i, id := range ids {
		edits[i].Protection = keys[id]
	}
	return h.editTitles(ctx, edits...)
}

func (h *changeHandler) unprotect(ctx context.Context, id string, cmd *ledger.Command) error {
	title, err := h.catalog.findWholeTitle(ctx, id)
	if err != nil {
		return err
	}
	cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), Protection: new(media.Protection)})
	return nil
}
