package copies

import (
	"errors"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// growthWindow is about how far back the pace of viewers' copies is averaged.
const growthWindow = 10 * time.Minute

// trendAfter is how long they must keep coming to be more than a burst.
const trendAfter = 15 * time.Minute

var errTight = errors.New("the disk's room is kept for more urgent copies")

// Disk describes this node's disk. It never blocks.
func (s *Service) Disk() room.Disk {
	d := s.health()
	if !d.Stalled && s.cfg.LedgerStalled != nil && s.cfg.LedgerStalled() { // the node can do nothing for its copies
		d.Stalled, d.Fault = true, strings.TrimPrefix(d.Fault+", and its ledger stands still", ", and ")
	}
	d.Ledger = s.cfg.Store.Space()
	if s.cfg.LedgerDisk != nil {
		d.Ledger = s.cfg.LedgerDisk.Space()
	}
	d.Growth, d.Burst = s.growth.add(0), s.growth.isBurst()
	d.Evicts, d.ArchiveFault = s.cfg.Archive.State()
	d.ArchiveUnread = s.cfg.Archive.Unread()
	since := s.recording.Load()
	d.Recording = since != nil && time.Since(*since) > time.Second // a shorter wait is no cause for refusals
	return d
}

// health is the store's, but a hang of the ledger's disk is a fault too. The copies can still be read, so they count.
func (s *Service) health() room.Disk {
	d := s.cfg.Store.Health()
	if s.cfg.LedgerDisk.Stalled() && !d.Stalled {
		d.Fault = "ledger's disk stalled"
	}
	return d
}

// Room is the cluster's room, as this node last heard.
func (s *Service) Room() room.Outlook { return s.cfg.Room() }

// Tight reports whether this node should make no prewarm: it has no room for any, or can't keep up.
func (s *Service) Tight() bool { return !s.hasRoom(media.Prewarm) || s.Client.Tight() }

// hasRoom reports whether work of this priority may take more of this node's disk.
func (s *Service) hasRoom(p media.Priority) bool {
	switch p {
	case media.Prewarm:
		return s.cfg.Store.Health().TakesPrewarm() && !s.cfg.Room().NoPrewarm.Has(s.cfg.Self)
	case media.Restore, media.Pinned:
		return s.cfg.Store.Health().TakesRepair()
	default:
		return true
	}
}

// growth is the pace at which viewers' copies arrive.
type growth struct {
	mu      sync.Mutex
	bytes   float64 // both fade with growthWindow
	seconds float64
	at      time.Time

	first, last time.Time // the copies since the last gap of growthWindow
}

// add counts so many bytes, and gives the pace in bytes a second.
func (g *growth) add(bytes int) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if bytes > 0 {
		if now.Sub(g.last) > growthWindow {
			g.first = now
		}
		g.last = now
	}
	kept := math.Exp(-now.Sub(g.at).Seconds() / growthWindow.Seconds())
	g.bytes, g.seconds, g.at = g.bytes*kept+float64(bytes), g.seconds*kept+(1-kept)*growthWindow.Seconds(), now
	return uint64(g.bytes / max(g.seconds, time.Minute.Seconds())) // a first few segments are no trend
}

func (g *growth) isBurst() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.last.Sub(g.first) < trendAfter
}
