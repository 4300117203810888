package admin

import (
	"context"
	"net/http"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func (h *statusHandler) workers(r *http.Request) (api.Workers, error) {
	ctx, cancel := context.WithTimeout(r.Context(), overviewTimeout)
	defer cancel()
	states, err := h.Coordinator.Workers(ctx)
	if err != nil {
		return api.Workers{}, refusal(http.StatusServiceUnavailable, "the coordinator did not answer: %v", err)
	}
	return api.Workers{Workers: describeWorkers(states)}, nil
}

func describeFleet(o wire.Overview) api.Fleet {
	return api.Fleet{
		Slots: o.View.Fleet.WorkerSlots, SlotsWanted: o.View.Fleet.SlotsWanted, Busy: byClass(o.Workers.Running),
		OutOfService: o.Workers.OutOfService, Examples: describeWorkers(o.Workers.Examples), Carries: (*api.Audience)(o.Carries),
	}
}

func describeWorkers(states []wire.NodeState) []api.Worker {
	workers := []api.Worker{}
	for _, s := range states {
		workers = append(workers, api.Worker{ID: s.ID.String(), Host: s.Host, Slots: s.Slots, Busy: byClass(s.Running), Cost: s.Cost, Fault: s.Fault})
	}
	return workers
}

func describeShares(states []wire.ShareState) (shares []api.Share) {
	for _, s := range states {
		shares = append(shares, api.Share{
			Number: int(s.Number), Deputy: s.Deputy.String(), Titles: s.Titles, Workers: s.Fleet.Workers,
			Slots: s.Fleet.Slots, SlotsWanted: s.Fleet.SlotsWanted, Leases: s.Leases, Busy: s.Busy,
		})
	}
	return shares
}
