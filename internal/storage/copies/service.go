// Package copies is a member's part in storing segments. Each saved segment has copies on two nodes, its holders,
// and a record in the ledger that names them.
//
// As a holder, a Service syncs a copy to its disk and gives a receipt for it (hold.go, custody.go). As a reader, it
// gets a segment from memory, its own disk, another holder or the archive, and checks it against the record
// (fetch.go). protocol.go has the requests between nodes. Package client chooses the holders of a new segment, and
// package repair replaces lost copies.
package copies

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/client"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/provenance"
	"github.com/wick-cluster/wick/internal/storage/room"
)

const defaultCacheBytes = 64 << 20

// Ledger is what the service reads of this node's replica.
type Ledger interface {
	provenance.Catalog
	Settings(prefix string) []ledger.Setting
	Deleted(media.TitleID) bool
	Applied() member.LogIndex
	Boot(member.ID) member.Boot
	Voided(member.ID) member.LogIndex
	Record(media.Key) (ledger.Record, bool, error)
	Pruned(media.Key) (ledger.Record, bool, error)
	Setting(name string) ([]byte, bool)
	AwaitedTitles(member.ID) string
	HasLost(media.TitleID) bool
}

// Config describes one node's service.
type Config struct {
	Self    member.ID
	Boot    member.Boot
	Store   *disk.Store
	Net     *peer.Network
	Ledger  Ledger
	History func() member.History
	// Up and Room are the coordinator's last word. They only order attempts, so they may be wrong.
	Up         func(member.ID) bool
	Room       func() room.Outlook
	Archive    Archive // may be nil
	CacheBytes int     // of segments in memory; zero is 64 MiB
	// LedgerStalled, if set, reports whether this node's ledger has stopped while the cluster goes on.
	LedgerStalled func() bool
	// LedgerDisk watches the ledger's disk, if that is not the store's.
	LedgerDisk *disk.Sentinel
	// Join makes a segment of its parts, as the encoder does.
	Join    func(*media.Plan, media.Key, [][]byte) ([]byte, error)
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Service saves and fetches segments for this node, and holds copies for the others.
type Service struct {
	*client.Client
	Provenance *provenance.Book

	cfg     Config
	log     *slog.Logger
	metrics *metrics
	ctx     context.Context // of work that outlives a request
	stop    context.CancelFunc

	cache      *cache
	crowds     *crowds
	aheads     aheads
	flights    flights
	announced  atomic.Pointer[member.History]
	recording  atomic.Pointer[time.Time] // since when
	beforeSave atomic.Pointer[func(context.Context, media.Key)]

	holding holding
	damage  damage
	shunned transfer.Shunned
	traffic *transfer.Traffic
	growth  growth
	fresh   chan disk.Copy
	gets    *transfer.Hedger // by how long a holder takes to begin its answer
}

// New starts to answer other nodes.
func New(cfg Config) *Service {
	if cfg.Room == nil {
		cfg.Room = func() room.Outlook { return room.Outlook{} }
	}
	cfg.Archive = cmp.Or[Archive](cfg.Archive, noArchive{})
	s := &Service{
		cfg:     cfg,
		log:     cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		cache:   newCache(cmp.Or(cfg.CacheBytes, defaultCacheBytes)),
		crowds:  newCrowds(),
		traffic: transfer.NewTraffic(),
		growth:  growth{at: time.Now()},
		fresh:   make(chan disk.Copy, MaxFresh),
		gets:    transfer.NewHedger(transfer.ReadPatience),
	}
	s.Provenance = provenance.Open(cfg.Store, cfg.Ledger, cfg.History)
	s.holding.custody = Custody{Node: cfg.Self, Boot: cfg.Boot}
	s.damage.complain.Interval = time.Second
	s.metrics = newMetrics(cfg.Metrics, s.health, cfg.Room)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.Client = client.New(s.ctx, client.Config{
		Self: cfg.Self, Net: cfg.Net, Own: &client.OwnDisk{Hold: s.hold, KeepPart: s.keepOwnPart},
		Up: s.up, Room: cfg.Room, Draining: s.Draining, Traffic: s.traffic, Shunned: &s.shunned,
		Metrics: s.metrics.Metrics,
	})
	cfg.Net.Mux().HandleFunc("PUT "+transfer.Route, s.servePut)
	cfg.Net.Mux().HandleFunc("GET "+transfer.Route, s.serveGet)
	cfg.Net.Mux().HandleFunc("PUT "+transfer.AheadRoute, s.serveAhead)
	cfg.Net.Mux().HandleFunc("GET "+transfer.AheadRoute, s.serveCollect)
	cfg.Net.Mux().HandleFunc("PUT "+transfer.JoinRoute, s.serveJoin)
	cfg.Net.OpenToWorkers("PUT "+transfer.Route, "PUT "+transfer.AheadRoute, "GET "+transfer.AheadRoute, "PUT "+transfer.JoinRoute)
	peer.HandleCall(cfg.Net, sizesPath, s.serveSizes)
	peer.HandleCall(cfg.Net, storedPath, s.serveStored)
	peer.HandleCall(cfg.Net, lostPath, s.serveLost)
	peer.HandleCall(cfg.Net, inheritPath, s.serveInherit)
	peer.HandleCall(cfg.Net, checkPath, s.serveCheck)
	return s
}

// Close abandons the fetches in progress.
func (s *Service) Close() { s.stop() }

// Save is Client.Save, once no copy of the segment that outlived its ledger can still be recorded.
func (s *Service) Save(ctx context.Context, key media.Key, body []byte, priority media.Priority, origin member.ID) (ledger.Claim, error) {
	if err := s.awaitSurvivors(ctx, key); err != nil {
		return ledger.Claim{}, err
	}
	return s.Client.Save(ctx, key, body, priority, origin)
}

// up reports whether a node and its disk both seem to answer.
func (s *Service) up(id member.ID) bool {
	if id == s.cfg.Self {
		return !s.cfg.Store.Stalled()
	}
	return s.cfg.Up(id) && !s.cfg.Room().Stalled.Has(id)
}

// suspect reports whether there is already a reason to think that a node will be slow.
func (s *Service) suspect(id member.ID) bool { return !s.up(id) || s.shunned.Has(id) }

// Draining reports whether an operator has asked for a node to be emptied.
func (s *Service) Draining(id member.ID) bool {
	_, ok := s.cfg.Ledger.Setting(ledger.DrainPrefix + id.String())
	return ok
}
