package admin

import (
	"context"
	"net/http"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/protect"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

var unprotecting = bulkChange{verb: "unprotect", maxTitles: catalog.MaxTitles, needsPlace: true}

func (h *changeHandler) protectTitles(r *http.Request, asked api.ProtectRequest) (api.Protected, error) {
	ctx := r.Context()
	request, err := h.contentKeys.readProtect(r, &asked.Protect)
	if err != nil {
		return api.Protected{}, err
	}
	if len(asked.IDs) == 0 {
		return api.Protected{}, refusal(http.StatusBadRequest, "name at least one title")
	}
	if len(asked.IDs) > maxProtected { // before their present keys are read
		return api.Protected{}, errTooManyProtected
	}
	var edits []ledger.Edit
	var had []media.Protection
	for _, id := range asked.IDs {
		title, unknown := h.catalog.findWholeTitle(ctx, id)
		if unknown != nil {
			_, err := h.decide(ctx, func(*ledger.Command) error { return unknown }) // which succeeds for a repeat
			return api.Protected{IDs: asked.IDs}, err
		}
		edits = append(edits, ledger.Edit{ID: media.TitleID(id)})
		had = append(had, title.Protection)
	}
	if err := h.editWithKeys(ctx, request, edits...); err != nil {
		return api.Protected{}, err
	}
	h.Log.Info("titles changed", "change", "protect", "count", len(edits), "first", asked.IDs[:min(len(edits), 20)])
	reply := api.Protected{IDs: asked.IDs}
	for i, edit := range edits {
		if *edit.Protection == had[i] {
			reply.Kept++
		}
	}
	return reply, h.takedowns.checkDoubles(ctx, wholeTitles(asked.IDs)...)
}

// editWithKeys makes edits, and in the same step protects their titles, unless the request is nil.
// It puts each title's keys into its edit.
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
