// Package admin serves the operators' API: everything under /api/.
//
// Package api declares the routes, and routes.go binds each to the handler for its subject. Every handler is built
// on one of three layers: a view reads the ledger, a guard also checks tokens, and a decider also commits changes.
package admin

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/catalog/prune"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/starts"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/operate/story"
	"github.com/wick-cluster/wick/internal/recovery/backup"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/settings"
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
	Joining() []member.ID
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
	// ReadStart gives up to so many bytes of a file that List has found.
	ReadStart  func(ctx context.Context, location string, most int64) ([]byte, error)
	Net        *peer.Network
	Life       context.Context // ends when the node stops
	Starts     func(context.Context) starts.Summary
	Setbacks   func(context.Context) starts.Setbacks
	AccessLogs *story.Logs
	Traffic    Traffic
	Pruner     *prune.Pruner
	Roster     Roster
	Suspects   func() []media.TitleID // the titles that may have wrong bytes
	Scratch    string                 // a folder in which to unpack a backup
	// DiskStalled reports whether the node's disk hangs.
	DiskStalled func() bool
	// DiskHangs tests the disk first, which takes seconds if it does hang.
	DiskHangs func() bool
	// DiskFull reports whether the disk lacks the room to keep the ledger.
	DiskFull func() bool
	// Superseded reports whether the cluster has gone on in another history than this node's.
	Superseded func() bool
	// Settings gives those that act on this node.
	Settings func() *settings.Acting
	// UnlistedFolder gives the archive of this node, as long as the ledger knows nothing of it.
	UnlistedFolder func() *ledger.Archive
	TryArchive     func(context.Context) error
	// ArchiveReach, if set, gives the state of the archive.
	ArchiveReach func() saved.ArchiveState
	// FindLost names the nodes and folders that have tracks of a title which the ledger does not know.
	FindLost func(context.Context, media.TitleID) ([]string, error)
	// RemainingHolders, if set, gives those of each segment of a revision of which some holder lacks its copy.
	RemainingHolders func(context.Context, *media.Title) (map[media.Key][]member.ID, error)
	// Variant describes a rendition.
	Variant func(*media.Plan, media.Rendition) (media.Variant, error)
	// ProbeTracks plans the tracks of a file of subtitles or audio, for a film.
	ProbeTracks func(ctx context.Context, film *media.Plan, location string) (media.Plan, []string, error)
	// EverStored reports whether some node has stored copies of a title, though the ledger may not know it.
	EverStored func(context.Context, media.TitleID) bool
	Decisions  *decisions.File
	Archive    backup.Archive

	// MayAnswer reports whether the node's ledger has every revocation that has returned, by a time at the latest.
	MayAnswer func(ctx context.Context, until time.Time) bool

	// FileOnDisk reads the node's cluster file afresh.
	FileOnDisk func() FileTrust

	Process    func() api.Process
	Restart    func() // has the node stop once its replies are done, and start again
	Remains    func() api.Remains
	Found      func([]member.Member) bool            // begins a cluster, unless the node has a trace of one
	AcceptLoss func([]member.Member, member.History) // lets the node's recovery go on without a majority of folders

	Log *slog.Logger
}

// Handler checks each request's token and place, and passes it to the part of the API that serves its route.
type Handler struct {
	*decider
	handlers
	mux         *http.ServeMux
	operations  map[string]*api.Operation // by their patterns
	largeBodies chan struct{}             // has one value for each that is being served
	attempts    sync.Map                  // has the id of each that runs here
}

// New returns the API's handler.
func New(cfg Config) *Handler {
	h := &Handler{mux: http.NewServeMux(), operations: map[string]*api.Operation{}, largeBodies: make(chan struct{}, maxLargeBodies)}
	h.decider = &decider{guard: &guard{view: &view{&cfg}, operationOf: h.findOperation}}
	h.handlers = newHandlers(h.decider)
	if err := os.RemoveAll(cfg.Scratch); err != nil {
		h.Log.Warn("could not remove what an unfinished restore left", "error", err)
	}
	h.importing.serveImportsToPeers()
	h.serveAttemptsToPeers()
	h.merger.ServeDiskToPeers()
	h.secrets.files.serveToPeers()
	h.monitor.serveEmptinessToPeers()
	h.catalog.serveSizesToPeers()
	h.routeTitles()
	h.routeCredentials()
	h.routeCluster()
	return h
}

// Run does the API's own work until ctx ends: it draws the first signing key, keeps the decisions on the node's disk,
// and finishes reductions of the read lease.
func (h *Handler) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { h.signer.drawFirstKey(ctx) })
	tasks.Go(func() { h.merger.Run(ctx) })
	tasks.Go(func() { h.leases.finishReductions(ctx) })
	tasks.Wait()
}

// noRoute is the operation of a request that the API has no route for.
var noRoute = &api.Operation{Options: api.Options{WhileUpgrading: true}}

func (h *Handler) findOperation(r *http.Request) *api.Operation {
	_, pattern := h.mux.Handler(r)
	if pattern == "" {
		return noRoute
	}
	return cmp.Or(h.operations[pattern], &api.Operation{Method: r.Method}) // Go's profiles are for the admin token
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	r = h.asCaller(w, r)
	if err := h.authorize(r); err != nil {
		h.refuse(w, r, err)
		return
	}
	if err := h.checkUpgrade(r); err != nil {
		h.refuseUnlessMade(w, r, err)
		return
	}
	if err := h.readPlace(callerOf(r.Context())); err != nil {
		h.refuse(w, r, err)
		return
	}
	if h.operationOf(r) == noRoute {
		h.refuseNoRoute(w, r)
		return
	}
	h.tellPlace(callerOf(r.Context()))
	h.serveOnce(w, r)
}
