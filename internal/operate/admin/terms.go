package admin

import (
	"context"
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// termsOf refuses terms under which a signed URL would not play.
func (h *signingHandler) termsOf(ctx context.Context, req api.SignRequest, title *media.Title) (signing.Terms, error) {
	terms := signing.Terms{Preview: req.Preview, MaxHeight: req.MaxHeight}
	if terms == (signing.Terms{}) {
		return terms, nil
	}
	if err := h.Ledger.AwaitVersion(ctx, member.Version5); err != nil {
		return terms, refusal(http.StatusConflict, "%v", err)
	}
	if terms.MaxHeight == 0 {
		return terms, nil
	}
	if !terms.Preview && title.Live != "" {
		live, err := h.catalog.findTitle(ctx, title.Live.Exact())
		if err != nil {
			return terms, err
		}
		title = live
	}
	rung := title.Plan.Ladder()[0]
	lowest, err := h.Variant(title.Plan.OfFile(rung.File), rung.Rendition)
	if err == nil && !terms.Allows(lowest.Width, lowest.Height) {
		return terms, refusal(http.StatusBadRequest, "the smallest picture of %s is %dx%d, so nothing would play under a height of %d",
			title.ID.Base(), lowest.Width, lowest.Height, terms.MaxHeight)
	}
	return terms, err
}
