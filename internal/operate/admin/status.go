package admin

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/roster"
	"github.com/wick-cluster/wick/internal/operate/admin/starts"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/operate/webhook"
	"github.com/wick-cluster/wick/internal/source/renew"
)

const (
	overviewTimeout = 2 * time.Second
	maxDoubles      = 1000
	maxDisputed     = 1000
)

// statusHandler shows the cluster, its workers and its viewers.
type statusHandler struct {
	*view
	machines  *machineFiles
	leftovers *deletionHandler
	files     *owners.Index
}

func (h *statusHandler) status(*http.Request) (api.Status, error) {
	return h.statusFrom(h.Coordinator.View()), nil
}

func (h *statusHandler) statusFrom(view wire.View) api.Status {
	leader, epoch := h.Consensus.Leader()
	members := h.Consensus.Members()
	status := api.Status{
		Node:            h.Self.String(),
		Epoch:           uint64(max(epoch, view.Epoch)),
		Nodes:           len(members),
		Workers:         view.Fleet.Workers,
		Leases:          view.Leases,
		UnderReplicated: view.UnderReplicated,
	}
	deposed := view.Epoch > epoch // a node that wakes may hear the new coordinator before its consensus does
	if leader != member.None && !deposed {
		status.Coordinator = leader.String()
	}
	for _, m := range members {
		switch {
		case !view.Up.Has(m.ID):
		case view.Room.Voteless.Has(m.ID):
			status.Voteless++
		default:
			status.NodesUp++
		}
	}
	return status
}

// cluster gives what this node knows even when the coordinator does not answer.
func (h *statusHandler) cluster(r *http.Request) (api.Cluster, error) {
	ctx, cancel := context.WithTimeout(r.Context(), overviewTimeout)
	defer cancel()
	var setbacks starts.Setbacks
	var doubles []owners.Double
	var doublesErr error
	var files map[member.Member]nodeFiles
	var asking sync.WaitGroup
	health := r.URL.Query().Get("health") == "1"
	if health {
		asking.Go(func() { files = h.machines.askAfterRotations(ctx) })
		asking.Go(func() { setbacks = h.Setbacks(ctx) })
		asking.Go(func() { doubles, doublesErr = h.files.Doubles(ctx) })
	}
	var empty []string
	if leader, _ := h.Consensus.Leader(); health && leader == member.None {
		asking.Go(func() { empty = h.emptyNodes(ctx) })
	}
	overview, err := h.Coordinator.Overview(ctx)
	asking.Wait()
	if doublesErr != nil {
		return api.Cluster{}, doublesErr
	}
	if err != nil {
		overview = wire.Overview{View: h.Coordinator.View()}
	}
	_, paused := h.Ledger.Setting(ledger.PrewarmPaused)
	_, restoring := h.Ledger.Setting(ledger.Restoring)
	status, room := h.statusFrom(overview.View), overview.View.Room
	reply := api.Cluster{
		Node: status.Node, Coordinator: status.Coordinator, Epoch: status.Epoch,
		NodesUp: status.NodesUp, Leases: status.Leases, UnderReplicated: status.UnderReplicated,
		Workers: status.Workers, Fleet: describeFleet(overview), Shares: describeShares(overview.Shares),
		Version: int(h.Ledger.Version()), NewestVersion: int(member.Newest),
		Titles:        h.Ledger.TitleCount(),
		SavedSegments: h.Ledger.Records(),
		PrewarmPaused: paused,
		Restoring:     restoring,
		Empty:         empty,
		Warming:       []string{},
		Profile:       api.Profile(h.Cluster.Profile),
		Queued:        byClass(overview.Queued),
		Need:          overview.Need,
		Full:          overview.View.Full,
		Ladders:       map[string]int{},
		Nodes:         h.nodes(overview),
		Failures:      []api.Failure{},
		Settings:      h.Settings().Describe(),
		Backups:       h.scheduledBackups(),
		Room: api.Room{
			Bytes: room.Bytes, Lasts: int64(room.Lasts.Seconds()), Burst: room.Burst, Refusal: room.Refusal, Closed: room.Closed,
			Evicted: h.Ledger.Evicted(), Archive: h.Settings().Archive, ArchiveFault: room.ArchiveFault,
		},
	}
	if err != nil {
		reply.Partial = err.Error()
	}
	process := h.Process()
	reply.ReadLeaseLeft = h.ReadLease.Left().Seconds()
	reply.Unready, reply.History = process.Unready, process.History
	reply.Recovered, reply.AwaitsRestore = h.Consensus.History().Recovered(), h.awaitsRestore()
	reply.ServesRestored = reply.AwaitsRestore && !h.Ledger.ServesNothing(h.Consensus.History())
	reply.AwaitsServe, reply.AbsentNodes = h.awaitedServe(), h.absentNodes()
	h.machines.describe(&reply, files)
	for _, id := range roster.InDoubt(h.Ledger, h.Consensus.Members()) {
		reply.RemovalInDoubt = append(reply.RemovalInDoubt, id.String())
	}
	reply.FailingWebhooks = h.failingWebhooks()
	reply.RemovedWithSecret, reply.Blank = h.removedWithSecret(), h.Ledger.Applied() == 0
	// A node that is up has followed this history since it was heard.
	reply.Apart = slices.DeleteFunc(process.Apart, func(id string) bool {
		return slices.ContainsFunc(reply.Nodes, func(n api.Node) bool { return n.ID == id && n.Up })
	})
	reply.Deleting, err = h.leftovers.deleting(h.leftovers.unlistedFolder())
	if err != nil {
		return api.Cluster{}, err
	}
	for _, f := range h.leftovers.lostWithDeletions() {
		if !slices.Contains(reply.LostFolders, f.Node) {
			reply.LostFolders = append(reply.LostFolders, f.Node)
		}
	}
	disputed, err := h.Ledger.Disputed(maxDisputed)
	if err != nil {
		return api.Cluster{}, err
	}
	for _, id := range disputed {
		reply.Disputed = append(reply.Disputed, string(id))
	}
	for _, double := range doubles[:min(len(doubles), maxDoubles)] {
		reply.Doubles = append(reply.Doubles, api.Double{ID: string(double.ID), Of: string(double.Of)})
	}
	for _, pin := range h.Ledger.SettingsUnder(ledger.WarmPrefix, ledger.WarmPreparedPrefix) {
		_, id, _ := strings.Cut(pin.Name, "/")
		reply.Warming = append(reply.Warming, id)
	}
	slices.Sort(reply.Warming)
	reply.Warming, reply.Prepared = slices.Compact(reply.Warming), describePrepared(overview.Prepared)
	for _, r := range media.Ladder {
		reply.Ladders[r.String()] = int(math.Round(overview.Given[r+1]))
	}
	reply.TooCostly = int(math.Round(overview.TooCostly))
	for _, f := range overview.Failures {
		reply.Failures = append(reply.Failures, api.Failure{Segment: h.spell(f.Key), Reason: f.Reason, RetryIn: f.RetryIn.Seconds()})
	}
	for _, id := range h.Suspects() {
		reply.Suspect = append(reply.Suspect, string(id))
	}
	reply.Zones = attention.JudgeZones(reply, room.InOneZone, room.CountedIn == member.LayoutOf(h.Consensus.Members()))
	reply.Broken = h.broken()
	if health {
		addHealth(&reply, setbacks)
	}
	return reply, nil
}

func addHealth(c *api.Cluster, setbacks starts.Setbacks) {
	for _, s := range setbacks.List {
		setback := api.Setback{Cause: s.Cause, Count: s.Count}
		for _, id := range s.Titles {
			setback.Titles = append(setback.Titles, string(id))
		}
		c.Setbacks = append(c.Setbacks, setback)
	}
	for _, id := range setbacks.Missing {
		c.Unreached = append(c.Unreached, id.String())
	}
	c.Attention = attention.List(*c, false)
}

func (h *statusHandler) nodes(overview wire.Overview) []api.Node {
	states := make(map[member.ID]wire.NodeState, len(overview.Nodes))
	for _, state := range overview.Nodes {
		states[state.ID] = state
	}
	nodes, joining := []api.Node{}, h.Consensus.Joining()
	for _, m := range h.Consensus.Members() {
		state := states[m.ID]
		_, draining := h.Ledger.Setting(ledger.DrainPrefix + m.ID.String())
		nodes = append(nodes, api.Node{
			Member: clusterfile.Describe(m),
			Up:     overview.View.Up.Has(m.ID), Slots: state.Slots, Busy: byClass(state.Running), Leases: state.Leases,
			Cost: state.Cost, Copies: h.Ledger.Held(m.ID), Draining: draining, Reads: int(h.Ledger.Reads(m.ID)),
			Fault: state.Fault, Notice: state.Notice, DiskTight: state.Tight, Stored: state.Stored, Unrecorded: h.Ledger.Bequeaths(m.ID),
			Voteless: overview.View.Room.Voteless.Has(m.ID), NoRepair: overview.View.Room.NoRepair.Has(m.ID),
			Joining: slices.Contains(joining, m.ID), Join: h.Ledger.Machine(m.ID).Join,
		})
	}
	return nodes
}

func byClass(n wire.ByClass) api.ByClass {
	return api.ByClass{Playback: n[wire.Playback], Lookahead: n[wire.Lookahead], Prewarm: n[wire.Prewarm]}
}

// broken gives one fault for each revision, though several of its tracks may have met it.
func (h *statusHandler) broken() (titles []api.BrokenTitle) {
	named := map[media.TitleID]bool{}
	for _, f := range renew.Broken(h.Ledger) {
		revision, listed, _ := h.Ledger.RevisionWith(f.Title) // a failed read counts as no
		if listed && !named[revision.ID] {
			named[revision.ID] = true
			titles = append(titles, api.BrokenTitle{ID: string(revision.ID), Node: f.Node.String(), Reason: f.Reason})
		}
	}
	return titles
}

// spell names a segment for an operator: by its newest revision, and not by its track's hash.
func (h *statusHandler) spell(key media.Key) string {
	if revision, listed, _ := h.Ledger.RevisionWith(key.Title); listed { // a failed read counts as no
		key.Title = revision.ID
	}
	return key.String()
}

// removedWithSecret lists the removed nodes that have run from the operator's present file.
func (h *statusHandler) removedWithSecret() (ids []string) {
	for _, id := range roster.Removed(h.Ledger) {
		noted, _ := h.Ledger.Setting(secretsPrefix + id.String())
		if h.Cluster.Shared || string(noted) == h.Net.Authority().String() {
			ids = append(ids, id.String())
		}
	}
	return ids
}

// failingWebhooks lists the names of those that have an event which failed.
func (h *statusHandler) failingWebhooks() (names []string) {
	for _, hook := range webhook.All(h.Ledger) {
		if hook.Trouble(h.Ledger) != "" {
			names = append(names, hook.Name)
		}
	}
	return names
}
