package admin

// An import runs on the node that took its request, and its id begins with that node's. Any node answers for
// it by asking that one, so that callers can go through a load balancer.

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	importPath         = "/v5/import/state"
	runningImportsPath = "/v5/import/running"
	// maxBackgroundImports is how many a node runs for callers that don't wait.
	maxBackgroundImports = 8
	// maxRemembered bounds the imports that have ended and the titles that they list, together.
	maxRemembered = 1_000_000
	// maxImportTitles is the length of a page of an import's titles.
	maxImportTitles = 10_000
	// importAnswerLimit is how long another node gets to answer for its imports.
	importAnswerLimit = 2 * time.Second
)

var errImportCancelled = refusal(http.StatusConflict, "the import was cancelled")

// job is an import that others can follow and cancel.
type job struct {
	id         string
	background bool
	board      *importer.Board
	cancel     context.CancelCauseFunc

	ended   chan struct{} // closed once the rest is set
	outcome api.Import
}

func (j *job) state() api.Import {
	select {
	case <-j.ended:
		return j.outcome
	default:
		return api.Import{ID: j.id, State: api.ImportRunning, ImportEvent: api.ImportEvent{ImportProgress: j.board.Progress()}}
	}
}

func (j *job) weight() int {
	weight, result := 1+j.outcome.Sources, j.outcome.Result
	if failure := j.outcome.Error; failure != nil {
		weight, result = weight+strings.Count(failure.Message, "\n"), failure.Result
	}
	if result != nil {
		weight += len(result.Taken) + len(result.LeftOut) + len(result.Changes) + len(result.Notes)
	}
	return weight
}

// imports are those that this node runs, or ran.
type imports struct {
	mu         sync.Mutex
	byID       map[string]*job
	running    []*job
	ended      []*job // oldest first
	remembered int
}

// add reports false if the node runs too many in the background.
func (s *imports) add(j *job) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	inBackground := 0
	for _, other := range s.running {
		if other.background {
			inBackground++
		}
	}
	if j.background && inBackground >= maxBackgroundImports {
		return false
	}
	if s.byID == nil {
		s.byID = map[string]*job{}
	}
	s.byID[j.id], s.running = j, append(s.running, j)
	return true
}

// end notes how an import ended, and forgets the oldest if there is no room for them. One whose caller has
// waited for the outcome is forgotten at once.
func (s *imports) end(j *job, outcome api.Import) {
	s.mu.Lock()
	defer s.mu.Unlock()
	j.outcome = outcome
	close(j.ended)
	s.running = slices.DeleteFunc(s.running, func(other *job) bool { return other == j })
	if !j.background {
		delete(s.byID, j.id)
		return
	}
	s.remembered += j.weight()
	for s.remembered > maxRemembered && len(s.ended) > 0 {
		s.remembered -= s.ended[0].weight()
		delete(s.byID, s.ended[0].id)
		s.ended = slices.Delete(s.ended, 0, 1)
	}
	s.ended = append(s.ended, j)
}

func (s *imports) listRunning() []api.Import {
	s.mu.Lock()
	defer s.mu.Unlock()
	var states []api.Import
	for _, j := range s.running {
		states = append(states, j.state())
	}
	return states
}

// importQuestion is what one node asks another about an import.
type importQuestion struct {
	ID     string `cbor:"1,keyasint"`
	Cancel bool   `cbor:"2,keyasint,omitempty"`
	Offset int    `cbor:"3,keyasint,omitempty"`
	Limit  int    `cbor:"4,keyasint,omitempty"` // of the titles to list
}

// importAnswer has a state with no id if the node knows no such import.
type importAnswer struct {
	State  api.Import        `cbor:"1,keyasint"`
	Titles []api.ImportTitle `cbor:"2,keyasint,omitempty"`
}

func (s *imports) answer(ctx context.Context, q importQuestion) importAnswer {
	s.mu.Lock()
	j := s.byID[q.ID]
	s.mu.Unlock()
	if j == nil {
		return importAnswer{}
	}
	if q.Cancel {
		j.cancel(errImportCancelled)
		select {
		case <-j.ended:
		case <-ctx.Done():
		case <-time.After(importAnswerLimit / 2): // it is committing a group, and ends after that
		}
	}
	return importAnswer{j.state(), j.board.Titles(q.Offset, q.Limit)}
}

func (h *importHandler) serveImportsToPeers() {
	peer.HandleCall(h.Net, importPath, func(ctx context.Context, _ member.ID, q importQuestion) (importAnswer, error) {
		return h.imports.answer(ctx, q), nil
	})
	peer.HandleCall(h.Net, runningImportsPath, func(context.Context, member.ID, struct{}) ([]api.Import, error) {
		return h.imports.listRunning(), nil
	})
}

// newJob registers an import, and gives the context in which runJob is to run it.
func (h *importHandler) newJob(ctx context.Context, im *importer.Import, background bool) (context.Context, *job, error) {
	j := &job{id: h.Self.String() + "-" + strings.ToLower(rand.Text()), background: background, board: im.Board, ended: make(chan struct{})}
	ctx, j.cancel = context.WithCancelCause(ctx)
	if !h.imports.add(j) {
		j.cancel(nil)
		im.End()
		return nil, nil, refusal(http.StatusServiceUnavailable, "%s runs %d imports already", h.Self, maxBackgroundImports)
	}
	return ctx, j, nil
}

func (h *importHandler) runJob(ctx context.Context, j *job, im *importer.Import, progress func(api.ImportProgress)) (api.ImportResult, error) {
	defer j.cancel(nil)
	result, err := h.runImport(ctx, im, progress)
	if err == nil && !im.DryRun && !im.Defaults {
		err = refuseLosses(result)
	}
	outcome := j.state()
	if err == nil {
		outcome.State, outcome.Result = api.ImportDone, &result
	} else {
		outcome.State, outcome.Error = api.ImportFailed, h.explain(callerOf(ctx).Request, err)
		if context.Cause(ctx) == errImportCancelled { //nolint:errorlint // a cause is never wrapped
			outcome.State = api.ImportCancelled
		}
	}
	h.imports.end(j, outcome)
	return result, err
}

// startImport reads the rows, and imports them after it has answered.
func (h *importHandler) startImport(w http.ResponseWriter, r *http.Request) {
	im, err := h.readImport(w, r)
	if err != nil {
		h.refuse(w, r, err)
		return
	}
	// A hang-up shows only once the body is read, and the barrier gives it the time.
	if err := h.authorizeAfresh(r); err != nil || checkClient(r.Context()) != nil {
		im.End()
		h.refuse(w, r, cmp.Or[error](err, errGone))
		return
	}
	ctx, j, err := h.newJob(withCaller(h.Life, callerOf(r.Context())), im, true)
	if err != nil {
		h.refuse(w, r, err)
		return
	}
	started := j.state()
	start := func(isAnnounced bool) {
		if isAnnounced {
			go func() { _, _ = h.runJob(ctx, j, im, func(api.ImportProgress) {}) }() // the job keeps its outcome
			return
		}
		j.cancel(nil)
		im.End()
		h.imports.end(j, api.Import{ID: j.id, State: api.ImportCancelled})
	}
	// Of two attempts with one key, the caller hears the id of one, and so could never cancel the other.
	if keyed := callerOf(ctx).keyed; keyed != nil {
		keyed.onAnswer = start
	} else {
		start(true)
	}
	w.Header().Set("Location", "/api/v1/imports/"+j.id)
	writeJSON(w, http.StatusAccepted, started)
}

// askAboutImport puts a question to the node that runs an import.
func (h *importHandler) askAboutImport(ctx context.Context, q importQuestion) (importAnswer, error) {
	name, _, _ := strings.Cut(q.ID, "-")
	node, _ := member.ParseID(name)
	isMember := slices.ContainsFunc(h.Consensus.Members(), func(m member.Member) bool { return m.ID == node })
	var answer importAnswer
	if node == h.Self {
		answer = h.imports.answer(ctx, q)
	} else if isMember {
		ctx, cancel := context.WithTimeout(ctx, importAnswerLimit)
		defer cancel()
		if err := h.Net.Call(ctx, node, importPath, q, &answer); err != nil {
			return answer, refusal(http.StatusServiceUnavailable, "%s, which runs the import, does not answer: if it is down, start the import again", node)
		}
	}
	if answer.State.ID == "" {
		return answer, refusal(http.StatusNotFound, "there is no import %.100q: if it is not one that has ended, its node has restarted, so start it again", q.ID)
	}
	return answer, nil
}

func (h *importHandler) importState(r *http.Request) (api.Import, error) {
	answer, err := h.askAboutImport(r.Context(), importQuestion{ID: r.PathValue("id")})
	return answer.State, err
}

func (h *importHandler) cancelImport(r *http.Request) (api.Import, error) {
	answer, err := h.askAboutImport(r.Context(), importQuestion{ID: r.PathValue("id"), Cancel: true})
	return answer.State, err
}

func (h *importHandler) importTitles(r *http.Request) (api.ImportTitles, error) {
	offset, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("offset"), "0"))
	if err != nil || offset < 0 {
		return api.ImportTitles{}, refusal(http.StatusBadRequest, `"offset" must be a number from 0 up`)
	}
	limit, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("limit"), "1000"))
	if err != nil || limit < 1 || limit > maxImportTitles {
		return api.ImportTitles{}, refusal(http.StatusBadRequest, `"limit" must be a number from 1 to %d`, maxImportTitles)
	}
	answer, err := h.askAboutImport(r.Context(), importQuestion{ID: r.PathValue("id"), Offset: offset, Limit: limit})
	return api.ImportTitles{Titles: append([]api.ImportTitle{}, answer.Titles...), Total: answer.State.Sources}, err
}

// runningImports asks every node. It is for the admin alone, since an import's id is what lets a token cancel it.
func (h *importHandler) runningImports(r *http.Request) (api.Imports, error) {
	ctx, cancel := context.WithTimeout(r.Context(), importAnswerLimit)
	defer cancel()
	members := h.Consensus.Members()
	lists, faults := make([][]api.Import, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		if m.ID == h.Self {
			lists[i] = h.imports.listRunning()
			continue
		}
		calls.Go(func() { faults[i] = h.Net.Call(ctx, m.ID, runningImportsPath, struct{}{}, &lists[i]) })
	}
	calls.Wait()
	reply := api.Imports{Imports: []api.Import{}}
	for i, m := range members {
		if faults[i] != nil {
			reply.Silent = append(reply.Silent, m.ID.String())
			continue
		}
		reply.Imports = append(reply.Imports, lists[i]...)
	}
	return reply, nil
}
