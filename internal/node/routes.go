package node

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wick-cluster/wick/internal/dispatch/directory"
	"github.com/wick-cluster/wick/internal/operate/admin"
	"github.com/wick-cluster/wick/internal/operate/admin/starts"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/page"
	"github.com/wick-cluster/wick/internal/operate/story"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/serve/prepared"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/storage/home"
)

// maxScrapes bounds the work that /metrics, which takes no token, can cause at once.
const maxScrapes = 8

// routes is everything that the node serves to viewers and operators.
func (n *node) routes() http.Handler {
	history := starts.New(n.net, n.demand.Up)
	probes := n.probePool()
	accessLog := n.startAccessLog()
	ladders := prepared.New(n.ledger, n.demand, n.copies, n.archive.Reach)
	media := origin.New(origin.Config{
		OnUnknown: probes.Missed, OnSent: n.meter.Sent, AccessLog: accessLog, Restarted: n.Restarted, WarmElsewhere: n.warmElsewhere,
		Ledger: n.ledger, Consensus: n.consensus, AwaitReadLease: n.mayAnswerViewers, AwaitsRecords: n.awaitsRecords, Demand: n.demand, Copies: n.copies, Encoder: n.encoder, Stills: n.stills, Ladders: ladders,
		Keys: n.signingKeys(), Vault: drm.NewVault(n.ledger), Access: n.access, Spool: origin.Spool{Dir: n.Dir, Free: n.spare},
		IsEdge:    func(token string) bool { return admin.IsEdge(n.ledger, token) },
		LendLease: n.readLease.Lend, Limits: n.Limits, OnStart: history.Add, OnSetback: history.AddSetback, Log: n.Log, Metrics: n.metrics,
	})
	n.tellWhatIsWarm(media)
	mux := http.NewServeMux()
	viewers := home.Teach(n.Self, n.copies.HomeFor, media)
	mux.Handle(hls.Root, viewers)
	mux.Handle(signing.Root, viewers)
	operators := admin.New(admin.Config{
		Self: n.Self, Cluster: n.Cluster, Ledger: n.ledger, Consensus: n.consensus, Commit: n.commit.Within(n.roomToGrow),
		Coordinator: n.demand, Sources: probes, List: n.sources.List, ReadStart: n.sources.ReadStart, Net: n.net, Life: n.life(), Starts: history.Gather, Setbacks: history.GatherSetbacks, Log: n.Log,
		Roster: n.roster, Traffic: n.meter, Pruner: n.startPruning(n.meter, ladders), Suspects: n.suspects.Titles, AccessLogs: story.New(n.net, accessLog),
		ReadLease: stoppingLease{n.readLease, n.leaving.Load}, MayAnswer: n.mayAnswer,
		Scratch: filepath.Join(n.Dir, scratchDir), DiskStalled: n.diskStalled, DiskHangs: n.diskHangs, DiskFull: n.diskFull,
		EverStored: n.copies.EverStored, ProbeTracks: n.pool.ProbeTracks, Variant: n.encoder.Variant,
		Settings: n.settings, UnlistedFolder: n.archive.Unlisted, TryArchive: n.archive.Try, ArchiveReach: n.archive.Reach, FindLost: n.repairer.FindLost, RemainingHolders: n.inquiry.Holders,
		Archive: disksFirst{n.archive, n.copies}, Decisions: n.decisions, FileOnDisk: n.fileOnDisk,
		Superseded: n.consensus.Superseded, Remains: n.remains, Process: n.describe, Restart: func() { n.halt(ErrRestart) }, Found: n.found, AcceptLoss: n.acceptLoss,
	})
	n.spawn(n.sendWebhooks, operators.Run, ladders.Run)
	n.scheduleBackups(operators.Backup)
	mux.Handle("/api/", operators)
	n.peerAPI.set(operators)
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{
		ErrorHandling:       promhttp.ContinueOnError,
		DisableCompression:  true, // a compressor outweighs the few kilobytes that it would save
		MaxRequestsInFlight: maxScrapes,
	}))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		media.TellOfLease(w, r)
		n.serveReady(w, r, media)
	})
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {}) // for a supervisor, so it needs no majority
	mux.HandleFunc("GET "+directory.SuccessionsPath, n.serveSuccessions)
	page.Mount(mux, func() []string { return n.settings().LicenceSites() })
	mux.HandleFunc("/", page.NotFound)
	return refuseParentSteps(mux)
}

// lateHandler holds requests until it has been given a handler. The peer port opens before the
// admin API exists, and a 404 from it would tell a command that its title or token is gone.
type lateHandler struct {
	handler http.Handler
	isSet   chan struct{}
}

func newLateHandler() *lateHandler { return &lateHandler{isSet: make(chan struct{})} }

func (l *lateHandler) set(handler http.Handler) {
	l.handler = handler
	close(l.isSet)
}

func (l *lateHandler) hasHandler() bool {
	select {
	case <-l.isSet:
		return true
	default:
		return false
	}
}

func (l *lateHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case <-l.isSet:
		l.handler.ServeHTTP(w, r)
	case <-r.Context().Done():
		http.Error(w, "the node has not started", http.StatusServiceUnavailable)
	}
}

// answerProbesEarly says that the node is alive but not ready, while it opens its folder. A front would take
// silence for a frozen node, and cut the replies that this process has inherited.
func answerProbesEarly(routes *lateHandler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/readyz" && !routes.hasHandler():
			sayUnready(w, errCatchingUp)
		case r.URL.Path == "/livez" && !routes.hasHandler():
		default:
			routes.ServeHTTP(w, r)
		}
	})
}

// refuseParentSteps answers 404 to a path of the API that has a "..". A mux would redirect it to the parent, where a
// client repeats its method: the removal of a track that is called ".." would delete the whole title.
func refuseParentSteps(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/api/") && api.StepsUp(r.URL.Path) {
			http.NotFound(w, r)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// spare is the room on the node's disk, or none while a disk has a fault.
func (n *node) spare() uint64 {
	if health := n.store.Health(); health.Fault == "" && !n.ledgerDisk.Stalled() {
		return health.Free
	}
	return 0
}

func (n *node) serveReady(w http.ResponseWriter, r *http.Request, media *origin.Origin) {
	unready := n.unreadyForViewers
	switch r.URL.Query().Get("for") {
	case "commands":
		unready = n.unreadyForCommands
	case "saved":
		unready = func() error { return n.unreadyForSaved(r.Context()) }
	}
	if err := unready(); err != nil {
		media.HandBackAll()
		sayUnready(w, err)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	fmt.Fprintln(w, "ready")
}

func sayUnready(w http.ResponseWriter, why error) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Retry-After", "1")
	http.Error(w, why.Error(), http.StatusServiceUnavailable)
}
