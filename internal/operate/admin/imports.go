package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	importPath = "/v1/import/state"
	// maxRunningImports is how many a node runs in the background.
	maxRunningImports = 8
	// maxRemembered bounds the imports that have ended and the titles that their results list, together.
	maxRemembered = 1_000_000
)

// imports are those that this node runs, or ran, in the background. Their ids begin with the node's.
type imports struct {
	mu         sync.Mutex
	byID       map[string]*api.Import
	ended      []*api.Import // oldest first
	remembered int
}

func (s *imports) add(i *api.Import) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.byID)-len(s.ended) >= maxRunningImports {
		return false
	}
	if s.byID == nil {
		s.byID = map[string]*api.Import{}
	}
	s.byID[i.ID] = i
	return true
}

// end notes how an import ended, and forgets the oldest if there is no room for them.
func (s *imports) end(i *api.Import, result *api.ImportResult, failure *api.Error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i.State, i.Result = api.ImportDone, result; failure != nil {
		i.State, i.Result, i.Error = api.ImportFailed, nil, failure
	}
	for s.remembered += weight(i); s.remembered > maxRemembered && len(s.ended) > 0; s.ended[0], s.ended = nil, s.ended[1:] {
		s.remembered -= weight(s.ended[0])
		delete(s.byID, s.ended[0].ID)
	}
	s.ended = append(s.ended, i)
}

func weight(i *api.Import) int {
	if i.Result == nil {
		return 1 + strings.Count(i.Error.Message, "\n")
	}
	return 1 + len(i.Result.Taken) + len(i.Result.LeftOut) + len(i.Result.Changes) + len(i.Result.Notes)
}

func (s *imports) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit()
}

// find gives an import with no id if there is none.
func (s *imports) find(id string) api.Import {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.byID[id]; i != nil {
		return *i
	}
	return api.Import{}
}

func (h *Handler) serveImportsToPeers() {
	peer.HandleCall(h.Net, importPath, func(_ context.Context, _ member.ID, id string) (api.Import, error) {
		return h.imports.find(id), nil
	})
}

// startImport reads the rows, and imports them after it has answered.
func (h *Handler) startImport(w http.ResponseWriter, r *http.Request) {
	im, err := h.readImport(w, r)
	if err != nil {
		h.refuse(w, r, err)
		return
	}
	// A hang-up shows only once the body is read, and the barrier gives it the time.
	if err := h.authorizeAfresh(r); err != nil || r.Context().Err() != nil {
		im.End()
		h.refuse(w, r, cmp.Or[error](err, errGone))
		return
	}
	started := api.Import{ID: h.Self.String() + "-" + strings.ToLower(rand.Text()), State: api.ImportRunning}
	state := new(started)
	if !h.imports.add(state) {
		im.End()
		h.refuse(w, r, refusal(http.StatusServiceUnavailable, "%s runs %d imports already", h.Self, maxRunningImports))
		return
	}
	go func() {
		result, err := h.runImport(withCaller(h.Life, callerOf(r.Context())), im, func(probed, sources int) {
			h.imports.change(func() { state.Probed, state.Sources = probed, sources })
		})
		if err != nil {
			h.imports.end(state, nil, h.explain(r, err))
		} else {
			h.imports.end(state, &result, nil)
		}
	}()
	w.Header().Set("Location", "/api/v1/imports/"+started.ID)
	writeJSON(w, http.StatusAccepted, started)
}

// importState asks the node that runs an import, so that callers can go through a load balancer.
func (h *Handler) importState(r *http.Request) (any, error) {
	id := r.PathValue("id")
	name, _, _ := strings.Cut(id, "-")
	node, _ := member.ParseID(name)
	state := h.imports.find(id)
	if node != h.Self && slices.ContainsFunc(h.Consensus.Members(), func(m member.Member) bool { return m.ID == node }) {
		ctx, cancel := context.WithTimeout(r.Context(), 2*time.Second)
		defer cancel()
		if err := h.Net.Call(ctx, node, importPath, id, &state); err != nil {
			return nil, refusal(http.StatusServiceUnavailable, "%s, which runs the import, does not answer: if it is down, start the import again", node)
		}
	}
	if state.ID == "" {
		return nil, refusal(http.StatusNotFound, "there is no import %.100q: if it is not one that ended long ago, its node has restarted, so start it again", id)
	}
	return state, nil
}
