package admin

import (
	"net/http"
	"strings"

	"github.com/wick-cluster/wick/internal/operate/admin/starts"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func (h *statusHandler) story(r *http.Request) (api.Story, error) {
	viewer := strings.TrimSpace(r.URL.Query().Get("viewer"))
	if viewer == "" {
		return api.Story{}, refusal(http.StatusBadRequest, "give the viewer: a ticket, its id, a CMCD session id or an address")
	}
	return h.AccessLogs.Story(r.Context(), viewer), nil
}

func (h *statusHandler) troubledViewers(r *http.Request) (api.TroubledViewers, error) {
	return h.AccessLogs.Troubled(r.Context()), nil
}

func (h *statusHandler) starts(r *http.Request) (api.Starts, error) {
	summary := h.Starts(r.Context())
	reply := api.Starts{StartTimes: startTimes(summary.Times), Step: starts.Step.Seconds(), NodesMissing: len(summary.Missing)}
	for _, step := range summary.Steps {
		reply.Steps = append(reply.Steps, startTimes(step))
	}
	return reply, nil
}

func startTimes(t starts.Times) api.StartTimes {
	inSeconds := func(p starts.Percentiles) api.Percentiles {
		return api.Percentiles{Count: p.Count, P50: p.P50.Seconds(), P99: p.P99.Seconds()}
	}
	return api.StartTimes{Cold: inSeconds(t.Cold), Warm: inSeconds(t.Warm)}
}
