// Package admin serves the operators' API: everything under /api/.
package admin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
	"github.com/wick-cluster/wick/internal/operate/admin/importer"
	"github.com/wick-cluster/wick/internal/operate/admin/starts"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/operate/story"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/storage/decisions"
)

const (
	// barrierTimeout is how long a node tries to confirm that it is current before it answers 503.
	barrierTimeout = 2500 * time.Millisecond
	// commitTimeout is how long a change may take once a majority has been seen.
	commitTimeout = 60 * time.Second
)

// Consensus is the replicated log.
type Consensus interface {
	Barrier(ctx context.Context) error
	Leader() (member.ID, member.Epoch)
	Members() []member.Member
	History() member.History
}

// Committer changes the ledger by way of the leader.
type Committer interface {
	Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error)
}

// Coordinator tells what the coordinator knows.
type Coordinator interface {
	View() wire.View
	Overview(ctx context.Context) (wire.Overview, error)
	Workers(ctx context.Context) ([]wire.NodeState, error)
	Jobs(ctx context.Context, id media.TitleID) ([]wire.JobState, error)
}

// Config is what the API acts on.
type Config struct {
	Self        member.ID
	Cluster     *clusterfile.File
	Ledger      *ledger.Ledger
	Consensus   Consensus
	ReadLease   ReadLease
	Commit      Committer
	Coordinator Coordinator
	Sources     importer.Sources
	List        func(ctx context.Context, prefix string) ([]string, error) // the objects in a bucket
	Net         *peer.Network
	Life        context.Context // ends when the node stops
	Starts      func(context.Context) starts.Summary
	Setbacks    func(context.Context) starts.Setbacks
	AccessLogs  *story.Logs
	Roster      Roster
	Suspects    func() []media.TitleID // the titles that may have wrong bytes
	Scratch     string                 // a folder in which to unpack a backup
	// UnlistedFolder gives the archive of this node, as long as the ledger knows nothing of it.
	UnlistedFolder func() *ledger.Archive
	TryArchive     func(context.Context) error
	// Variant describes a rendition.
	Variant func(*media.Plan, media.Rendition) (media.Variant, error)
	// ProbeTracks plans the tracks of a file of subtitles or audio, for a film.
	ProbeTracks func(ctx context.Context, film *media.Plan, location string) (media.Plan, []string, error)
	// EverStored reports whether some node has stored copies of a title, though the ledger may not know it.
	EverStored func(context.Context, media.TitleID) bool
	// SourcePrefixes is where a title token may import from.
	SourcePrefixes source.Prefixes
	Decisions      *decisions.File
	Archive        backup.Archive

	// MayAnswer reports whether the node's ledger has every revocation that has returned, by a time at the latest.
	MayAnswer func(ctx context.Context, until time.Time) bool

	Process    func() api.Process
	Restart    func() // has the node stop once its replies are done, and start again
	Remains    func() api.Remains
	Found      func([]member.Member) bool            // begins a cluster, unless the node has a trace of one
	AcceptLoss func([]member.Member, member.History) // lets the node's recovery go on without a majority of folders

	Log *slog.Logger
}

// Handler serves the API to those who have the token.
type Handler struct {
	Config
	mux         *http.ServeMux
	aboutTitles map[string]bool // the routes that a title token may use
	importer    *importer.Importer
	vault       *drm.Vault
	imports     imports
	restoring   sync.Mutex
}

// New returns the API's handler.
func New(cfg Config) *Handler {
	h := &Handler{Config: cfg, mux: http.NewServeMux(), aboutTitles: map[string]bool{}}
	h.importer = &importer.Importer{
		Ledger: cfg.Ledger, Profile: cfg.Cluster.Profile, Sources: cfg.Sources, ProbeTracks: cfg.ProbeTracks,
		Current: h.mayImport, Commit: h.commit, NeedPlace: h.needPlace, KeysFor: h.keysFor,
	}
	h.vault = drm.NewVault(cfg.Ledger)
	if err := os.RemoveAll(cfg.Scratch); err != nil {
		h.Log.Warn("could not remove what an unfinished restore left", "error", err)
	}
	h.serveImportsToPeers()
	h.serveDiskToPeers()
	for pattern, serve := range h.titleRoutes() {
		h.mux.HandleFunc(pattern, serve)
		h.aboutTitles[pattern] = true
	}

	h.handle("GET /api/v1/cluster", h.cluster)
	h.handle("GET /api/v1/workers", h.workers)
	h.handle("GET /api/v1/node", func(*http.Request) (any, error) { return h.Process(), nil })
	h.handle("GET /api/v1/titles/{id}/preview", h.preview)
	h.handle("PUT /api/v1/profiles/{name}", h.setProfile)
	h.handle("DELETE /api/v1/profiles/{name}", h.deleteProfile)
	h.handle("GET /api/v1/profiles", h.profiles)
	h.handle("GET /api/v1/imports", h.runningImports)
	h.handle("GET /api/v1/starts", h.starts)
	h.handle("GET /api/v1/story", h.story)
	h.handle("GET /api/v1/troubled-viewers", h.troubledViewers)
	h.handle(signRoute, h.sign)
	h.handle("GET /api/v1/keys", h.keys)
	h.handle("POST /api/v1/keys/rotate", h.restricts(h.rotateKeys))
	h.handle("POST /api/v1/token/rotate", h.restricts(h.rotateToken))
	h.handle("POST /api/v1/authorities", h.restricts(h.trustAuthority))
	h.handle("PUT /api/v1/authorities", h.restricts(h.keepAuthority))
	h.handle("GET /api/v1/tokens", h.listTokens)
	h.handle("POST /api/v1/tokens/{name}", h.createToken)
	h.handle("DELETE /api/v1/tokens/{name}", h.restricts(h.revokeToken))

	h.handle("GET /api/v1/webhooks", h.listWebhooks)
	h.handle("POST /api/v1/webhooks/{name}", h.addWebhook)
	h.handle("DELETE /api/v1/webhooks/{name}", h.removeWebhook)

	h.handle("GET /api/v1/read-lease", h.readLeaseLength)
	h.handle("PUT /api/v1/read-lease", h.setReadLeaseLength)
	h.handle("POST /api/v1/prewarm/pause", h.pausePrewarm(true))
	h.handle("POST /api/v1/prewarm/resume", h.pausePrewarm(false))
	h.handle("POST /api/v1/node/restart", h.restart)
	h.handle("POST /api/v1/nodes", h.addNode)
	h.handle("PUT /api/v1/nodes/{id}/drain", h.changeNode(Roster.Drain))
	h.handle("DELETE /api/v1/nodes/{id}/drain", h.changeNode(Roster.Undrain))
	h.handle("DELETE /api/v1/nodes/{id}", h.removeNode)
	h.handle("DELETE /api/v1/nodes/{id}/lost-folders", h.forgetLostFolders)
	h.mux.HandleFunc("GET /api/v1/ledger", h.sendBackup)
	h.mux.HandleFunc("POST /api/v1/ledger", h.restoreBackup)
	h.handle("GET "+recoveryPath, h.recoveryState)
	h.handle("POST "+recoveryPath, h.acceptLoss)
	h.handle("POST "+foundPath, h.found)
	h.handle("POST "+revokePath, h.revokeOthers)
	h.handle("POST "+reopenPath, h.restricts(h.reopen))

	h.mux.Handle("GET /api/debug/pprof/", http.StripPrefix("/api", http.HandlerFunc(pprof.Index)))
	h.mux.HandleFunc("GET /api/debug/pprof/profile", pprof.Profile)
	h.mux.HandleFunc("GET /api/debug/pprof/trace", pprof.Trace)
	return h
}

// titleRoutes are what a content management system needs. docs/openapi.yaml describes them.
func (h *Handler) titleRoutes() map[string]http.HandlerFunc {
	return map[string]http.HandlerFunc{
		"GET /api/v1/status":                            h.json(h.status),
		"GET /api/v1/search":                            h.json((&searcher{ledger: h.Ledger}).search),
		"GET /api/v1/titles":                            h.json(h.titles),
		"GET /api/v1/titles/{id}":                       h.json(h.title),
		"PUT /api/v1/titles/{id}":                       h.putTitle,
		"PATCH /api/v1/titles/{id}":                     h.putTitle,
		"DELETE /api/v1/titles/{id}":                    h.json(h.restricts(h.forEach(deleting, h.deleteTitle))),
		"POST /api/v1/titles/{id}/tracks":               h.json(h.addTrack),
		"PATCH /api/v1/titles/{id}/tracks/{track}":      h.json(h.setTrack),
		"DELETE /api/v1/titles/{id}/tracks/{track}":     h.json(h.removeTrack),
		"GET /api/v1/titles/{id}/jobs":                  h.json(h.jobs),
		"GET /api/v1/segments/{id}/{rendition}/{index}": h.json(h.segment),
		"POST /api/v1/catalog":                          h.importCatalog,
		"POST /api/v1/catalog/withdraw":                 h.json(h.restricts(h.forEach(withdrawing, h.withdraw(true)))),
		"POST /api/v1/catalog/release":                  h.json(h.forEach(releasing, h.withdraw(false))),
		"POST /api/v1/catalog/protect":                  h.json(h.restricts(h.protectTitles)),
		"POST /api/v1/catalog/unprotect":                h.json(h.forEach(unprotecting, h.unprotect)),
		"POST /api/v1/catalog/promote":                  h.json(h.forEach(promoting, h.promote)),
		"POST /api/v1/catalog/discard":                  h.json(h.restricts(h.forEach(discarding, h.discard))),
		"POST /api/v1/catalog/delete":                   h.json(h.restricts(h.forEach(deleting, h.deleteTitle))),
		"GET /api/v1/catalog/deletions":                 h.json(h.deletions),
		"POST /api/v1/imports":                          h.startImport,
		"GET /api/v1/imports/{id}":                      h.json(h.importState),
		"DELETE /api/v1/imports/{id}":                   h.json(h.cancelImport),
		"GET /api/v1/imports/{id}/titles":               h.json(h.importTitles),
		"POST /api/v1/place":                            h.json(h.takePlace),
		"POST /api/v1/warm":                             h.json(h.forEach(pinning, h.pin)),
		"POST /api/v1/warm/cancel":                      h.json(h.forEach(unpinning, h.unpin)),
	}
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Wick-Reads", strconv.Itoa(int(member.Newest))) // the commands of 0.4 import nothing without it
	r = h.asCaller(w, r)
	if err := h.authorize(r); err != nil {
		h.refuse(w, r, err)
	} else if err := h.checkUpgrade(r); err != nil {
		h.refuse(w, r, err)
	} else if err := h.readPlace(callerOf(r.Context())); err != nil {
		h.refuse(w, r, err)
	} else {
		h.tellPlace(callerOf(r.Context()))
		h.serveOnce(w, r)
	}
}

func (h *Handler) handle(pattern string, answer func(*http.Request) (any, error)) {
	h.mux.HandleFunc(pattern, h.json(answer))
}

// json serves a route whose answer is JSON. An error that is not an *api.Error is a 500.
func (h *Handler) json(answer func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		reply, err := answer(r)
		if err == nil && onlyReads(r) { // the node may have caught up with a revocation meanwhile
			err = h.checkCaller(callerOf(r.Context()))
		}
		if err != nil {
			h.refuse(w, r, err)
			return
		}
		writeJSON(w, http.StatusOK, reply)
	}
}

// current returns once this node's ledger holds all that was committed before the call.
func (h *Handler) current(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if h.Consensus.Barrier(ctx) != nil {
		return refusal(http.StatusServiceUnavailable, "%s can't confirm that it is current: it is catching up, or reaches no majority", h.Self)
	}
	if c := callerOf(ctx); c != nil { // a read goes by the ledger that its first barrier leaves
		c.caughtUp.Do(func() { h.tellPlace(c) })
	}
	return nil
}
