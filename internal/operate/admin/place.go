package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Nothing in a bare request shows its age. So a client may first take a place in the log, and name that with
// its change and with each repeat of it. However late the change then comes, it undoes nothing that was decided
// after that place.

const placeFormat = "%x-%d" // a history and an index

// takePlace writes an entry, so that no import that has begun has the same place.
func (h *Handler) takePlace(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	if _, err := h.Commit.Commit(ctx, ledger.Command{}); err != nil {
		return nil, refusal(http.StatusServiceUnavailable, "%s got no place for the change: %v", h.Self, err)
	}
	err := h.current(ctx)
	return api.Place{Place: fmt.Sprintf(placeFormat, uint64(h.Consensus.History()), h.Ledger.Applied())}, err
}

// readPlace notes the place that a change names. Call it once the node is current.
func (h *Handler) readPlace(c *caller) error {
	named := c.Header.Get(api.PlaceHeader)
	if named == "" || onlyReads(c.Request) {
		return nil
	}
	var history uint64
	if _, err := fmt.Sscanf(named, placeFormat, &history, &c.place); err != nil || c.place == 0 {
		return refusal(http.StatusBadRequest, "%s must be an answer of POST /api/v1/place", api.PlaceHeader)
	}
	if member.History(history) != h.Consensus.History() || c.place > h.Ledger.Applied() { // it is from a log that was lost
		return api.ErrOvertaken
	}
	return nil
}

// stamp is Ledger.Stamp. It fails if the credential was decided after the place that the request names.
func (h *Handler) stamp(r *http.Request, cmd *ledger.Command, credential string) error {
	if last, place := h.Ledger.Stamp(cmd, credential), callerOf(r.Context()).place; place != 0 && last >= place {
		return api.ErrOvertaken
	}
	return nil
}
