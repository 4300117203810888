package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// Roster changes the membership.
type Roster interface {
	Add(ctx context.Context, m member.Member) (member.Member, error)
	SetZones(ctx context.Context, zoneOfHost map[string]string) error
	Drain(ctx context.Context, id member.ID) error
	Undrain(ctx context.Context, id member.ID) error
	Remove(ctx context.Context, id member.ID, force bool) error
	Stop(ctx context.Context) error
}

// nodeHandler adds, drains, removes and restarts nodes.
type nodeHandler struct {
	*decider
}

func (h *nodeHandler) addNode(r *http.Request, req api.Member) (api.Member, error) {
	if req.ID != "" {
		return api.Member{}, refusal(http.StatusBadRequest, "leave the id out: the cluster gives it")
	}
	var added member.Member
	err := h.changeRoster(r, func(ctx context.Context) (err error) {
		added, err = h.Roster.Add(ctx, member.Member{Host: req.Host, Zone: req.Zone, URL: req.URL, PeerAddr: req.PeerAddr})
		return err
	})
	return clusterfile.Describe(added), err
}

func (h *nodeHandler) setZones(r *http.Request, req api.ZonesRequest) (api.None, error) {
	return api.None{}, h.changeRoster(r, func(ctx context.Context) error { return h.Roster.SetZones(ctx, req.Hosts) })
}

// changeNode serves a change to the node that the path names.
func (h *nodeHandler) changeNode(change func(r Roster, ctx context.Context, id member.ID) error) func(*http.Request) (api.None, error) {
	return func(r *http.Request) (api.None, error) {
		id, err := member.ParseID(r.PathValue("id"))
		if err != nil {
			return api.None{}, refusal(http.StatusNotFound, "%v", err)
		}
		return api.None{}, h.changeRoster(r, func(ctx context.Context) error { return change(h.Roster, ctx, id) })
	}
}

func (h *nodeHandler) removeNode(r *http.Request) (api.None, error) {
	reply, err := h.changeNode(func(nodes Roster, ctx context.Context, id member.ID) error {
		return nodes.Remove(ctx, id, forcesRemoval(r))
	})(r)
	if err == nil {
		if err := h.merger.WriteDisks(r.Context()); err != nil { // this node may be the one that has just left
			h.Log.Warn("a removal is in the ledger, but not known to be on enough disks", "error", err)
		}
	}
	return reply, err
}

// forcesRemoval reports whether a request is to remove a node that is down, whatever it holds.
func forcesRemoval(r *http.Request) bool {
	return r.Method == http.MethodDelete && r.URL.Query().Get("force") == "1"
}

func (h *nodeHandler) changeRoster(r *http.Request, change func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	c := callerOf(ctx)
	place := c.place
	if c.keyed != nil {
		if h.operationOf(r) != api.RemoveNode.Operation { // which nobody can undo, since no id is used twice
			place, err = h.firstPlace(ctx, h.Ledger.Applied())
		}
		if err != nil {
			return err
		}
		c.keyed.hasSent.Store(true)
	}
	err = change(roster.AskedAt(ctx, place))
	if errors.Is(err, roster.ErrOvertaken) {
		return api.ErrOvertaken
	}
	if refused, ok := errors.AsType[roster.Refusal](err); ok {
		return refusal(http.StatusConflict, "%v", refused)
	}
	if err != nil {
		return outcomeUnknown(err)
	}
	h.logDecision(ctx)
	_ = h.current(ctx) // the change is durable either way
	return nil
}

func (h *nodeHandler) pausePrewarm(paused bool) func(*http.Request) (api.None, error) {
	return func(r *http.Request) (api.None, error) {
		_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
			cmd.Settings = []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, paused)}
			return nil
		})
		return api.None{}, err
	}
}

// stopTimeout outlasts an election, and the coordinator's check of the others' disks.
const stopTimeout = 20 * time.Second

// restart answers with the process that is about to be replaced, once the cluster can spare it.
func (h *nodeHandler) restart(r *http.Request) (api.Process, error) {
	if h.DiskHangs() {
		return api.Process{}, refusal(http.StatusServiceUnavailable, "its disk is stalled, so it could not start again: mend or remove it, or restart the others by name")
	}
	// The node goes on if its caller hangs up. Leave that it got and never used would keep the others from restarting.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), stopTimeout)
	defer cancel()
	err := h.Roster.Stop(ctx)
	if refused, ok := errors.AsType[roster.Refusal](err); ok {
		return api.Process{}, refusal(http.StatusConflict, "%v", refused)
	}
	if err != nil {
		return api.Process{}, refusal(http.StatusServiceUnavailable, "no coordinator has let the node stop: %v", err)
	}
	h.logDecision(ctx)
	h.Restart()
	return h.Process(), nil
}
