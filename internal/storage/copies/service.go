// Package copies puts each segment on two hosts, and gets it back from wherever it is.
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
	"github.com/wick-cluster/wick/internal/storage/disk"
	"github.com/wick-cluster/wick/internal/storage/provenance"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// Wanted is how many copies a saved segment has.
const Wanted = 2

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
	Setting(name string) ([]byte, bool)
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
	// LedgerStands, if set, reports whether this node's ledger has stopped while the cluster goes on.
	LedgerStands func() bool
	// Join makes a segment of its parts, as the encoder does.
	Join    func(*media.Plan, media.Key, [][]byte) ([]byte, error)
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Service saves and fetches segments for this node, and holds copies for the others.
type Service struct {
	Provenance *provenance.Book

	cfg     Config
	log     *slog.Logger
	metrics *metrics
	ctx     context.Context // of work that outlives a request
	stop    context.CancelFunc

	cache     *cache
	crowds    *crowds
	aheads    aheads
	ring      atomic.Pointer[ring]
	flights   flights
	announced atomic.Pointer[member.History]
	recording atomic.Pointer[time.Time] // since when

	holding    holding
	damage     damage
	shunned    shunned
	traffic    *traffic
	growth     growth
	fresh      chan disk.Copy
	puts, gets *hedger // by how long a copy takes to store, and a holder to begin its answer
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
		traffic: newTraffic(),
		growth:  growth{at: time.Now()},
		fresh:   make(chan disk.Copy, MaxFresh),
		puts:    newHedger(0),
		gets:    newHedger(readPatience),
	}
	s.Provenance = provenance.Open(cfg.Store, cfg.Ledger, cfg.History)
	s.holding.custody = Custody{Node: cfg.Self, Boot: cfg.Boot}
	s.damage.complain.Interval = time.Second
	s.metrics = newMetrics(cfg.Metrics, cfg.Store, cfg.Room)
	s.ctx, s.stop = context.WithCancel(context.Background())
	cfg.Net.Mux().HandleFunc("PUT "+route, s.servePut)
	cfg.Net.Mux().HandleFunc("GET "+route, s.serveGet)
	cfg.Net.Mux().HandleFunc("PUT "+aheadRoute, s.serveAhead)
	cfg.Net.Mux().HandleFunc("PUT "+joinRoute, s.serveJoin)
	peer.HandleCall(cfg.Net, sizesPath, s.serveSizes)
	peer.HandleCall(cfg.Net, storedPath, s.serveStored)
	peer.HandleCall(cfg.Net, checkPath, s.serveCheck)
	return s
}

// Close abandons the fetches in progress.
func (s *Service) Close() { s.stop() }

// up reports whether a node and its disk both seem to answer.
func (s *Service) up(id member.ID) bool {
	if id == s.cfg.Self {
		return !s.cfg.Store.Stalled()
	}
	return s.cfg.Up(id) && !s.cfg.Room().Stalled.Has(id)
}

// suspect reports whether there is already a reason to think that a node will be slow.
func (s *Service) suspect(id member.ID) bool { return !s.up(id) || s.shunned.has(id) }

// Draining reports whether an operator has asked for a node to be emptied.
func (s *Service) Draining(id member.ID) bool {
	_, ok := s.cfg.Ledger.Setting(ledger.DrainPrefix + id.String())
	return ok
}
