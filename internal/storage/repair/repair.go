// Package repair keeps every saved segment on two sound disks or in the archive, and removes the copies that
// nothing needs.
//
// No node directs it. Each one compares its own disk with its replica of the ledger, which is called a survey, and
// mends what falls to it by the rules in rules.go. Two nodes that disagree about who is up may both act. That
// wastes a copy at worst, because a change of holders is a compare-and-swap in the ledger. One node, the keeper,
// also looks after the archive and the segments that have no live holder.
//
// Service.Run runs these jobs side by side:
//
//	survey the disk, and mend what is amiss      survey.go, mend.go, moves.go, reassign.go
//	follow who is up, and who has room           watch.go
//	read copies back to find rot                 scrub.go, evicted.go
//	delete copies that no record names           sweep.go, surplus.go
//	erase deleted titles                         erase.go, orphans.go, bucket.go
//	write every segment through to the archive   upload.go, backfill.go
//	move idle segments to the archive, and back  room.go, archive.go
//	separate two copies that share a host or zone spread.go, zones.go
//	give prepared segments extra copies          extra.go
//	record copies that outlived their ledger     survivors.go
//	mend first the titles that are being warmed  pinned.go
package repair

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// Defaults for the zero values in Config.
const (
	DefaultGrace      = 30 * time.Second
	DefaultScrubRate  = 4 << 20
	defaultSweepAfter = time.Minute
	defaultPoll       = 500 * time.Millisecond
)

const (
	// When all is well, surveys are at least restPolls apart, and a poll for each restLookups
	// that the last one made. While something is amiss, it is a poll for each retryLookups.
	restPolls    = 60
	restLookups  = 30
	retryLookups = 500
	// One lookup takes as long as scanning this many records.
	recordsPerLookup = 32
	// All nodes learn of a failure at once. They begin to act on it about this far apart.
	stagger = 10 * time.Millisecond
	// Under load, the arrival of new copies can hide the loss of a few from a survey's count.
	inventoryEvery = 6 * time.Hour
)

// Members is the address book.
type Members interface{ Members() []member.Member }

// Committer changes the ledger.
type Committer interface {
	Commit(context.Context, ledger.Command) (*ledger.Result, error)
}

// Coordinator is this node's line to the coordinator.
type Coordinator interface {
	// UpNodes lists the nodes that are up, or none while this node is out of touch.
	UpNodes() member.Set
	Restore(context.Context, *media.Title, media.Key) error
}

// Limits are what an operator may tune.
type Limits struct {
	Grace     time.Duration // how long a node may be down before its copies are replaced
	Rate      int           // bytes a second that this node copies; zero is the disks' pace
	ScrubRate int           // bytes a second that it reads back to find rot
}

// Config describes one node's repair.
type Config struct {
	Self    member.ID
	Net     Members
	Ledger  *ledger.Ledger
	Store   *disk.Store
	Copies  *copies.Service
	Archive *archive.Archive
	Commit  Committer
	Demand  Coordinator
	// SlotsAreShort, if set, reports whether viewers are getting less than they want.
	SlotsAreShort func() bool
	// CommitLag, if set, is for how long the coordinator has been unable to commit.
	CommitLag func() time.Duration

	Limits
	SweepAfter time.Duration // how long a copy may wait for its record
	Poll       time.Duration // how often it looks at who is up

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Service is one node's part in repair.
type Service struct {
	cfg      Config
	log      *slog.Logger
	repaired *prometheus.CounterVec
	scrubbed prometheus.Counter
	swept    prometheus.Counter

	clusterView    atomic.Pointer[clusterView] // nil while this node can't tell who is up
	wake           chan struct{}               // calls for a survey
	lost           atomic.Int64                // copies that this node owes and lacks
	sharedLosses   atomic.Int64                // those of them that the other holder lacks too, and counts
	unheld         atomic.Pointer[unheldCount]
	unproven       atomic.Int64
	inOneZone      atomic.Pointer[zoneCount]
	savedInOneZone atomic.Uint64             // new segments that this node could not move to another zone
	heldUntil      atomic.Pointer[time.Time] // since commits lag
	wiped          atomic.Bool               // the disk was empty at the start, and no survey has finished
	toSweep        chan []stray
	toErase        chan struct{}
	toMakeRoom     chan struct{}
	soundness      soundness
	transfers      transferPool // to and from the archive
	uploading      sync.Map     // disk.Copy to a channel that is closed when its upload ends
	awaitingUpload atomic.Int64
	sweeping       atomic.Bool
	walked         atomic.Bool // to the end of the disk, which tells the store how much it holds
	lastLost       int         // as the last survey found
}

// New prepares a service. Nothing happens until Run.
func New(cfg Config) *Service {
	cfg.Grace, cfg.Poll = cmp.Or(cfg.Grace, DefaultGrace), cmp.Or(cfg.Poll, defaultPoll)
	cfg.ScrubRate = cmp.Or(cfg.ScrubRate, DefaultScrubRate)
	cfg.SweepAfter = cmp.Or(cfg.SweepAfter, defaultSweepAfter)
	auto := promauto.With(cfg.Metrics)
	s := &Service{
		cfg:        cfg,
		log:        cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		toSweep:    make(chan []stray, 1),
		toErase:    make(chan struct{}, 1),
		toMakeRoom: make(chan struct{}, 1),
		wake:       make(chan struct{}, 1),
		repaired: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "wick_repairs_total", Help: "Segments that this node mended, by what was done.",
		}, []string{"action"}),
		scrubbed: auto.NewCounter(prometheus.CounterOpts{Name: "wick_scrubbed_bytes_total", Help: "Bytes read back and found sound."}),
		swept:    auto.NewCounter(prometheus.CounterOpts{Name: "wick_swept_copies_total", Help: "Copies deleted because no record names them."}),
	}
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "wick_node_under_replicated", Help: "This node's share of the segments that have fewer than two live copies.",
	}, func() float64 { return float64(s.UnderReplicated()) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "wick_unproven_copies", Help: "Copies on this node that outlived their ledger, have no record, and are kept.",
	}, func() float64 { return float64(s.unproven.Load()) })
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "wick_archive_pending", Help: "Newly saved segments that this node has yet to write to the archive.",
	}, func() float64 { return float64(s.awaitingUpload.Load()) })
	cfg.Archive.SetUploader(s.upload)
	s.repaired.WithLabelValues(recordAgain)
	for a := range nothing {
		s.repaired.WithLabelValues(a.String())
	}
	s.wiped.Store(cfg.Store.Empty())
	s.followRestores()
	cfg.Copies.BeforeSaves(s.recordIfEvicted)
	return s
}

// awaitTurn keeps the nodes from all acting on the same news in the same instant.
func (s *Service) awaitTurn(ctx context.Context) {
	sleep.For(ctx, rand.N(stagger*time.Duration(len(s.cfg.Net.Members())+1)))
}

// Run repairs until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.transfers.running.Wait()
	var parts sync.WaitGroup
	defer parts.Wait()
	for _, part := range []func(context.Context){
		s.watch, s.scrub, s.sweep, s.recordSurvivors, s.bequeathLost, s.eraseDeleted, s.spreadFresh,
		s.writeThrough, s.backfillArchive, s.mendPinned,
		s.makeRoom, s.tendArchive, s.searchArchive, s.scrubArchive, s.eraseLateUploads, s.recallWatched, s.cfg.Archive.Probe, s.cfg.Archive.KeepUses,
	} {
		parts.Go(func() { s.keepRunning(ctx, part) })
	}

	var inventoried time.Time
	var justShed bool
	retry := s.cfg.Poll
	rest := time.NewTimer(0)
	defer rest.Stop()
	for {
		select {
		case <-s.wake:
			retry = s.cfg.Poll
		case <-rest.C:
		case <-ctx.Done():
			return
		}
		s.awaitTurn(ctx)
		select {
		case <-s.wake: // this survey answers it too
		default:
		}
		view := s.clusterView.Load()
		if view == nil {
			inventoried = time.Time{} // another process may have taken copies in this node's name
			continue
		}
		// What was shed frees no room until it is swept, so nothing more is shed before that.
		exact := time.Since(inventoried) > inventoryEvery
		v, complete := s.surveyAndMend(ctx, view, exact, !justShed && !s.sweeping.Load())
		if exact && complete {
			inventoried = time.Now()
		}
		if v.shedding > 0 {
			justShed = true
		} else if complete {
			justShed = false
		}

		lookups := v.cost()
		switch absent, _ := s.absentCopies(view); {
		case v.mended.Load() > 0:
			retry = s.cfg.Poll
			rest.Reset(retry)
		case v.tasks.Load() > 0 || s.lost.Load() > 0 || absent > 0 || view.short || !complete:
			retry = s.backOff(retry)
			rest.Reset(max(retry, s.cfg.Poll*time.Duration(lookups/retryLookups)))
		default:
			rest.Reset(s.restAfter(lookups))
		}
		sleep.For(ctx, s.cfg.Poll) // lets this node's replica apply the moves
	}
}

// keepRunning begins a job again, as after a start of the node, whenever it panics.
func (s *Service) keepRunning(ctx context.Context, job func(context.Context)) {
	for {
		err := contain.Run(func() error { job(ctx); return nil })
		if err == nil {
			return
		}
		s.log.Error("a job of repair has failed, and will begin again", "error", err)
		if !sleep.For(ctx, s.restAfter(0)) {
			return
		}
	}
}

// backOff is the next wait after a try that mended nothing.
func (s *Service) backOff(last time.Duration) time.Duration {
	return min(2*last, restPolls*s.cfg.Poll/4)
}

// restAfter is the time between surveys of some cost, when all is well.
func (s *Service) restAfter(lookups int) time.Duration {
	return s.cfg.Poll * time.Duration(max(restPolls, lookups/restLookups))
}

// surveyAndMend stops early when the view of the cluster changes, since other segments may then be in more danger.
// Its encodes wait for slots, which can take hours, so they hold up no survey that is called for or due.
// Their jobs go on, and the next survey waits for them again.
func (s *Service) surveyAndMend(ctx context.Context, view *clusterView, exact, mayShed bool) (v *surveyor, complete bool) {
	working, stop := context.WithCancel(ctx)
	defer stop()
	v = s.newSurveyor(view)
	go func() {
		for busy := time.Now(); sleep.For(working, s.cfg.Poll); {
			if !v.onlyEncodes.Load() {
				busy = time.Now()
			} else if len(s.wake) > 0 || time.Since(busy) > s.restAfter(v.cost()) {
				stop()
			}
			if s.clusterView.Load() != view {
				stop()
			}
		}
	}()
	if mayShed {
		v.toShed = int64(s.cfg.Store.Health().PlaybackShare() / 2)
	}
	v.run(ctx, working, func() {
		v.survey(working, exact)
		complete = working.Err() == nil
		if complete {
			v.publish()
		}
	})
	s.sharedLosses.Store(v.sharedLossesFound.Load())
	return v, v.report(ctx) && complete
}

// report logs how a round went, and says whether its survey saw everything.
func (v *surveyor) report(ctx context.Context) (complete bool) {
	s, complete := v.Service, true
	if trouble := v.trouble.Load(); trouble != nil && ctx.Err() == nil {
		complete = false
		s.log.Error("the survey of copies is incomplete", "error", *trouble)
	}
	if failure := v.failure.Load(); failure != nil {
		s.log.Warn("some repairs failed, and will be tried again", "mended", v.mended.Load(), "failed", v.failed.Load(), "first", *failure)
	} else if v.mended.Load() > 0 {
		s.log.Info("repaired segments", "mended", v.mended.Load()-v.evicted.Load(), "evicted", v.evicted.Load())
	}
	return complete
}

// publish takes the findings of a survey that reached its end.
func (v *surveyor) publish() {
	v.lost.Store(int64(v.lostHere) - v.regained.Load())
	v.wiped.Store(false)
	v.inOneZone.Store(&zoneCount{member.LayoutOf(v.view.members), v.sharingZone, v.coveredSaves})
	if v.lostHere > 0 && v.lostHere != v.lastLost {
		v.log.Info("this disk has lost copies", "copies", v.lostHere)
	}
	v.lastLost = v.lostHere
	if was := v.Service.unproven.Swap(int64(v.unproven)); was != int64(v.unproven) && v.unproven > 0 {
		v.log.Warn("keeping copies that have no record and may have been saved before a recovery or an upgrade; after a recovery, import their titles or restore a backup",
			"copies", v.unproven, "titles", len(v.unrecorded))
	}
	v.handToSweep()
}

func (v *surveyor) handToSweep() {
	if len(v.strays) > 0 && !v.view.restoring && v.sweeping.CompareAndSwap(false, true) {
		v.toSweep <- v.strays
	}
}
