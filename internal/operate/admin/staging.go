package admin

import (
	"context"
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// maxStaged bounds the titles of one promotion, so that it is one entry of the log and they all change at once.
const maxStaged = 500

var (
	promoting  = bulkChange{verb: "promote", maxTitles: maxStaged, needsPlace: true}
	discarding = bulkChange{verb: "discard what is staged for", maxTitles: maxStaged, needsPlace: true}
)

// promote gives new viewers a title's newest revision.
func (h *changeHandler) promote(ctx context.Context, id string, cmd *ledger.Command) error {
	staged, err := h.findStaged(ctx, id)
	if err != nil {
		return err
	}
	return h.liftHold(cmd, staged, staged.ID)
}

// discard goes back to the live revision. The newest is always the current one, so it lists the same tracks again.
func (h *changeHandler) discard(ctx context.Context, id string, cmd *ledger.Command) error {
	staged, err := h.findStaged(ctx, id)
	if err != nil {
		return err
	}
	if staged.Live == "" {
		return refusal(http.StatusConflict, "%s has no live revision to go back to: delete it instead", id)
	}
	isNamedTwice := slices.ContainsFunc(cmd.Edits, func(e ledger.Edit) bool { return string(e.ID) == id })
	live, known, err := h.Ledger.Title(staged.Live)
	if !known || isNamedTwice {
		return err
	}
	next, err := h.catalog.nextRevision(staged, revise.Again(live))
	if err != nil {
		return err
	}
	cmd.Titles = append(cmd.Titles, *next)
	return h.liftHold(cmd, staged, next.ID)
}

func (h *changeHandler) findStaged(ctx context.Context, id string) (*media.Title, error) {
	if err := h.refuseInRecoveryMode("promotes and discards nothing"); err != nil {
		return nil, err
	}
	title, err := h.catalog.findWholeTitle(ctx, id)
	if err == nil && title.Held == "" {
		return nil, heldBack{refusal(http.StatusConflict, "%s has no staged revision", id)}
	}
	return title, err
}

// liftHold makes a revision the one that viewers get, and deletes the other staged ones. It is a decision about
// the title's media, so an import that was staging another meanwhile is refused.
func (h *changeHandler) liftHold(cmd *ledger.Command, staged *media.Title, current media.TitleID) error {
	cmd.Edits = append(cmd.Edits, ledger.Edit{ID: current.Base(), Media: current, Held: new(media.TitleID)})
	for number := liveRevision(staged) + 1; number < current.Revision(); number++ {
		id := current.At(number)
		revision, known, err := h.Ledger.Title(id)
		if err != nil {
			return err
		}
		airedElsewhere := known && !revision.Staged && id != staged.ID // and came with a backup, as an old revision
		if !airedElsewhere && !h.Ledger.Deleted(id) {
			cmd.Delete = append(cmd.Delete, ledger.Deletion{ID: id})
		}
	}
	return nil
}

// liveRevision is the number of the revision at which a title is held, or 0.
func liveRevision(title *media.Title) int {
	if title.Live == "" {
		return 0
	}
	return title.Live.Revision()
}
