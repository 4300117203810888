package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// termsOf refuses terms under which a signed URL would not play.
func (h *signingHandler) termsOf(ctx context.Context, req api.SignRequest, title *media.Title) (signing.Terms, error) {
	terms := signing.Terms{Preview: req.Preview, MaxHeight: req.MaxHeight}
	if err := h.addRank(ctx, &terms, req); err != nil {
		return terms, err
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

// addRank gives a URL its floor and its priority.
func (h *signingHandler) addRank(ctx context.Context, terms *signing.Terms, req api.SignRequest) error {
	terms.MinHeight, terms.LowPriority = req.MinHeight, req.Priority == api.PriorityLow
	switch {
	case !slices.Contains([]string{"", api.PriorityNormal, api.PriorityLow}, req.Priority):
		return refusal(http.StatusBadRequest, "the priority is %.100q, and must be %s or %s", req.Priority, api.PriorityNormal, api.PriorityLow)
	case req.MinHeight < 0:
		return refusal(http.StatusBadRequest, "the least height is %d, and must be a number of lines, such as 720", req.MinHeight)
	case req.MaxHeight > 0 && req.MinHeight > req.MaxHeight:
		return refusal(http.StatusBadRequest, "the least height, %d, is above the greatest, %d", req.MinHeight, req.MaxHeight)
	case terms.MinHeight > 0 || terms.LowPriority:
		return h.awaitNewTerms(ctx, "a floor or a priority")
	}
	return nil
}

// awaitNewTerms refuses to sign what a node of version 9 would not play.
func (h *signingHandler) awaitNewTerms(ctx context.Context, what string) error {
	if err := h.Ledger.AwaitUpgrade(ctx); err != nil {
		return refusal(http.StatusConflict, "no URL can have %s yet: %v", what, err)
	}
	return nil
}
