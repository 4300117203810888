package admin

import (
	"net/http"
	"strings"
)

func (h *Handler) story(r *http.Request) (any, error) {
	viewer := strings.TrimSpace(r.URL.Query().Get("viewer"))
	if viewer == "" {
		return nil, refusal(http.StatusBadRequest, "give the viewer: a ticket, its id, a CMCD session id or an address")
	}
	return h.AccessLogs.Story(r.Context(), viewer), nil
}

func (h *Handler) troubledViewers(r *http.Request) (any, error) {
	return h.AccessLogs.Troubled(r.Context()), nil
}
