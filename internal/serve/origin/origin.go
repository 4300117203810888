// Package origin is the HTTP server that viewers use. It answers playlists at once, and segments as soon as they
// are saved. Every member of a cluster runs one.
//
// It keeps four rules:
//   - It answers only while its node holds a read lease, so that a takedown reaches every viewer.
//   - A segment's reply starts only when the whole body is in hand and matches the ledger's hash, if there is one.
//   - It gives a 404 only after it has confirmed that its ledger is current.
//   - Once a viewer is admitted, at master.m3u8 or manifest.mpd, and is watching, load makes its requests wait but
//     does not refuse them.
//
// # The path of a request
//
// Origin.ServeHTTP makes an exchange, which holds one request's state. It checks access (access.go), and finds the
// title and the track (permission.go, track.go). A multivariant playlist admits the viewer and gives it a ticket
// (files.go, tickets.go). A request for a segment becomes a delivery (segment.go), which takes these steps:
//
//  1. It finds the segment's record in the ledger, or has package demand order an encode.
//  2. It reads the bytes from a holder (read.go), and encrypts them if the title has keys.
//  3. It keeps them in the outbox (outbox.go) while the reply is sent (reply.go).
//
// Any error becomes a refusal (refusal.go). Server (server.go) owns the connections, and passes them to the next
// process when the node restarts (handover.go).
package origin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/serve/stills"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// Ledger is this node's copy of the ledger, which may lag.
type Ledger interface {
	Title(media.TitleID) (*media.Title, bool, error)
	Live(media.TitleID) (*media.Title, bool, error)
	Newest(media.TitleID) (*media.Title, bool, error)
	Record(media.Key) (ledger.Record, bool, error)
	Pruned(media.Key) (ledger.Record, bool, error)
	TicketKey() []byte
}

// Consensus brings the local ledger up to date.
type Consensus interface {
	Barrier(context.Context) error
}

// Demand is the origin's line to the coordinator.
type Demand interface {
	UnservedFor() time.Duration
	Admit(context.Context, *media.Title, demand.Visitor) wire.Verdict
	Steer(ctx context.Context, title media.TitleID, present wire.Cap, admitted time.Time) wire.Cap
	PollEvery(title *media.Title, told wire.Cap) time.Duration
	Opens(demand.Request)
	WaitsForSlot(media.Key) bool
	HangUp(demand.Request)
	Guess(*media.Plan, wire.Guess)
	Seen(demand.Request) (starts bool)
	Await(context.Context, demand.Request) (demand.Outcome, error)
	Rebuild(ctx context.Context, r demand.Request, failed ledger.Record, p media.Priority) (demand.Outcome, error)
}

// Copies gives the bytes of saved segments, checked against their records.
type Copies interface {
	Read(ctx context.Context, key media.Key, r ledger.Record, stuck func()) (*buffer.Buffer, error)
	Remember(media.Key, ledger.Record, *buffer.Buffer)
}

// Encoder gives what can be known of a title without encoding it.
type Encoder interface {
	Variant(*media.Plan, media.Rendition) (media.Variant, error)
	Init(*media.Plan, media.Rendition) ([]byte, error)
}

// Config wires an Origin.
type Config struct {
	Ledger         Ledger
	Consensus      Consensus
	AwaitReadLease AwaitReadLease
	Demand         Demand
	Copies         Copies
	Encoder        Encoder
	Ladders        Ladders
	Stills         *stills.Maker
	// LendLease, if set, notes that a cache will go by the next answer for some time, or refuses that.
	LendLease func(time.Duration) bool
	// Keys gives the keys of signed URLs, as signing.Follow does.
	Keys func() (signing.Verifier, error)
	// IsEdge, if set, reports whether a token is that of an edge function.
	IsEdge func(token string) bool
	// Vault reads the keys of protected titles.
	Vault *drm.Vault
	// Access gives the present rule, and a new pointer once that has changed.
	Access func() *Access
	Limits Limits
	Spool  Spool
	// Restarted is when this process took the port over from an earlier one, if it did.
	Restarted time.Time
	// WarmElsewhere, if set, reports whether another node's SeemsWarm holds for a path.
	WarmElsewhere func(ctx context.Context, path string) bool
	// AccessLog, if set, gets an entry for each request.
	AccessLog *accesslog.Log
	// OnStart, if set, hears how long each start or seek waited for its segment.
	OnStart func(warm bool, wait time.Duration)
	// OnSetback, if set, hears of each request that the cluster refused, failed or started late.
	OnSetback func(cause string, id media.TitleID)
	// AwaitsRecords, if set, reports whether a restore has yet to come to a title.
	AwaitsRecords func(media.TitleID) bool
	// OnSent, if set, hears of each file that was sent, with the length of its video if it is a segment of that.
	OnSent func(id media.TitleID, bytes int, video time.Duration, isPrepared bool)
	// OnUnknown, if set, hears of each title that is asked for and that the ledger lacks. It must not block.
	OnUnknown func(media.TitleID)
	Log       *slog.Logger
	Metrics   prometheus.Registerer
}

// Origin is the http.Handler for the paths under hls.Root and signing.Root.
type Origin struct {
	cfg        Config
	born       time.Time
	playlists  *playlists
	encrypters *encrypters
	allowance  *allowance
	outbox     *outbox
	remade     *remade
	metrics    *metrics
	starts     *startTimer
	refusals   *refusalLog
	unshared   *unsharedWatch
	slowStarts *rate.Limiter

	stillsInLine *quota[netip.Addr, hls.File]
	unanswered   unanswered
	fronts       frontClocks
}

// New returns an Origin. It runs no goroutine of its own.
func New(cfg Config) *Origin {
	cfg.Limits = cfg.Limits.orDefaults()
	if cfg.OnSetback == nil {
		cfg.OnSetback = func(string, media.TitleID) {}
	}
	metrics := newMetrics(cfg.Metrics)
	return &Origin{
		cfg:        cfg,
		born:       time.Now(),
		playlists:  newPlaylists(),
		encrypters: newEncrypters(),
		allowance:  newAllowance(cfg.Limits),
		outbox:     newOutbox(cfg.Limits.outboxBytes(), newSpool(cfg.Spool, spoolFiles())),
		remade:     &remade{limit: cfg.Limits.remadeBytes()},
		metrics:    metrics,
		unshared:   newUnsharedWatch(cfg),
		starts:     &startTimer{metrics: metrics, hear: cfg.OnStart, late: cfg.OnSetback, failed: map[startKey][]*attempt{}},
		slowStarts: rate.NewLimiter(1, slowStartBurst),
		refusals:   &refusalLog{log: cfg.Log, reasons: map[string]logged{}},

		stillsInLine: newQuota[netip.Addr, hls.File](stillsPerAddress),
		unanswered:   unanswered{conns: map[*exchange]net.Conn{}},
	}
}

func (o *Origin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := exchange{Origin: o, w: w, r: r}
	x.arrived, x.firstArrived = arrival(r, o.fronts.unstatedWait(r))
	x.readEdge()
	x.judgeAccess() // even a refusal needs its headers
	if r.Method == http.MethodOptions {
		answerPreflight(w, r)
		return
	}
	o.unanswered.add(&x)
	defer o.unanswered.remove(&x)
	err := x.serve()
	if err != nil && x.leaveToSuccessor() {
		return
	}
	if err != nil {
		x.refuse(err)
	} else {
		x.countReply()
	}
	if !errors.Is(err, errAroundCache) { // the same request is about to come again
		x.logRequest()
	}
}

// exchange is one request that may be answered.
type exchange struct {
	*Origin
	permission
	w       http.ResponseWriter
	r       *http.Request
	arrived time.Time
	ticket  signedTicket
	logged  accesslog.Entry
	edge    edgeRequest
	filter  offer.Filter
	// firstArrived is earlier than arrived if the request has waited elsewhere for over mostWaited.
	firstArrived time.Time
	// judgedBy is the rule by which the request was last judged, and denied is why that keeps it out.
	judgedBy *Access
	denied   error
	// etagPrefix lets a browser return its ticket.
	etagPrefix string
	// byNumber says that the path leads to a Named revision by its number, which another may come to have.
	byNumber bool
	// heldByRestart says that it is a start, and has lost much of its time to a restart in place.
	heldByRestart bool
}

// serve writes a reply, or returns an error and writes nothing.
func (x *exchange) serve() error {
	if x.r.Method != http.MethodGet && x.r.Method != http.MethodHead {
		return errMethod
	}
	if err := x.awaitFirstLease(); err != nil {
		return err
	}
	if x.edge.wantsRules {
		return x.serveRules()
	}
	if err := x.permitOnArrival(); err != nil {
		return err
	}
	x.ticket = x.checkTicket(x.r.URL.Query().Get(offer.TicketParameter))
	if err := x.findFile(); err != nil {
		return err
	}
	if x.edge.wantsApproval {
		return x.serveApproval()
	}
	if x.file.Kind.IsStill() {
		return x.serveStills()
	}
	switch x.file.Kind {
	case hls.Steering:
		return x.serveSteering()
	case hls.MasterPlaylist, hls.Manifest:
		return x.serveMultivariant()
	case hls.MediaPlaylist:
		return x.serveMediaPlaylist()
	case hls.Init:
		return x.serveInit()
	default:
		return x.serveSegment(x.file.Key)
	}
}
