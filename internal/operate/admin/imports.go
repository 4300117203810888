package admin

import (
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
	// A node runs so many imports in the background, and remembers so many in all.
	maxRunningImports = 8
	maxKeptImports    = 64
)

// imports are those that this node runs, or ran, in the background. Their ids begin with the node's.
type imports struct {
	mu   sync.Mutex
	list []*api.Import // oldest first
}

func isRunning(i *api.Import) bool { return i.State == api.ImportRunning }

func (s *imports) add(i *api.Import) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(slices.DeleteFunc(slices.Clone(s.list), func(i *api.Import) bool { return !isRunning(i) })) >= maxRunningImports {
		return false
	}
	if len(s.list) >= maxKeptImports {
		oldest := slices.IndexFunc(s.list, func(i *api.Import) bool { return !isRunning(i) })
		s.list = slices.Delete(s.list, oldest, oldest+1)
	}
	s.list = append(s.list, i)
	return true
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
	if at := slices.IndexFunc(s.list, func(i *api.Import) bool { return i.ID == id }); at >= 0 {
		return *s.list[at]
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
	im, err := h.readImport(r)
	if err != nil {
		h.refuse(w, r, err)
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
		result, err := h.runImport(withCaller(h.Life, r), im, func(probed, sources int) {
			h.imports.change(func() { state.Probed, state.Sources = probed, sources })
		})
		h.imports.change(func() {
			if state.State, state.Result = api.ImportDone, &result; err != nil {
				state.State, state.Result, state.Error = api.ImportFailed, nil, h.explain(r, err)
			}
		})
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
		return nil, refusal(http.StatusNotFound, "there is no import %.100q: if its node has restarted, start it again", id)
	}
	return state, nil
}
