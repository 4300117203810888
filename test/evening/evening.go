// Package evening plays an audience against the real scheduler on a simulated clock. Half an hour of a
// small cluster takes seconds, so a rule can be tried on many audiences.
//
// The viewers are those of package bench. The inbox, the queue, admission, the planner, and every node's gate
// and demand are the real code, which package model drives.
// Encodes take as long as the stand-in's, the ledger is one table that all nodes
// see at once, and messages, copies and commits take fixed times.
package evening

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/sharing"
	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/bench/abr"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/sim/model"
)

// The times that are not the scheduler's doing.
const (
	transit  = time.Millisecond
	copying  = 15 * time.Millisecond
	logging  = 15 * time.Millisecond
	approach = 20 * time.Millisecond // from a verdict to the request for a segment
	failover = 600 * time.Millisecond
)

// Config describes an evening.
type Config struct {
	bench.Config
	Catalogue []api.Title // the most popular first
	Slots     float64     // on nodes of about ten, of which there are at least three
	NoPrewarm bool
	Idle      time.Duration   // for which prewarm had every slot before the evening
	Before    *bench.Config   // the audience of an evening just before that, if there was one
	Prepares  bool            // idle slots make slow H.264 too
	Archive   bool            // has every saved segment, so that the loss of nodes takes none
	Prices    media.PriceList // of every title
	// Threading is how much more a segment costs if its parts begin together. Real video does by about 0.15.
	Threading float64
	// Sparse is how far segments fall short of the bitrates that playlists declare. Real video does by about 0.15.
	Sparse  float64
	Standby []media.Track // rungs that every title has beside its ladder
	// The shares of viewers who drop their tickets, who obey steering, and who buffer 60 MB as hls.js does.
	Nameless, Steered, Deep float64
	// The shares of viewers whose URLs have a Floor, and a low priority.
	WithFloor, WithLowPriority float64
	CDN                        bool   // holds the Opened segments, so that no node sees requests for them
	Opened                     uint32 // segments that are saved beforehand, at the start of every rung of every title
	// At FaultAt, if it is set, the coordinator is replaced and the share Lost of the nodes goes.
	FaultAt time.Duration
	Lost    float64
	// At BurstAt, so many viewers each start one of the least popular titles, and leave once they have.
	BurstAt  time.Duration
	Burst    int
	Crawlers int // who each fetch one random segment of 1080p after another, and no playlist
	// From SlowAt on, the coordinator takes Toil for each thing that it hears or says.
	SlowAt, Toil time.Duration
	// Groups come beside the bench's viewers, of whom there may then be none. They meet no lost node.
	Groups []Group
	// Holes, if set, has every rung of every title saved beforehand, but for this share of its segments.
	Holes float64
	// Sharing, if set, replaces the limits by which the cluster is divided.
	Sharing sharing.Policy
}

// Minute is what happened in one minute, or in several.
type Minute struct {
	Arrivals        [admission.Whole + 1]int // by their rungs, from the refused with none
	Got, Wanted     float64                  // bits
	Played, Stalled float64                  // seconds
	Made, Fetched   float64                  // seconds of video
	Lite, Source    float64                  // seconds that were played in those rungs
	Prepared        float64                  // and in prepared ones
	Slots, Busy     float64                  // slot seconds: all, and those for viewers
	Booked          float64                  // slot seconds, by the coordinator's reckoning
	Toiled          float64                  // seconds of the coordinator's
	Saved           int                      // segments

	Cold            []time.Duration // the times of cold starts and seeks
	Late, LateSeeks int             // starts and seeks that had no answer in the promised time
	Dropped         int             // and those that were refused their segment within it
	LateRefusals    int             // new viewers who were refused only after the promised time
	Shed            int             // refusals of viewers who were watching
	Requests, Slow  int             // for segments: all, and those that waited for over 3 s

	Ranks [LowPriority + 1]RankMinute
}

// Sum adds minutes up.
func Sum(minutes []Minute) (sum Minute) {
	for _, m := range minutes {
		for rungs, n := range m.Arrivals {
			sum.Arrivals[rungs] += n
		}
		for rank, part := range m.Ranks {
			sum.Ranks[rank].add(part)
		}
		sum.Got, sum.Wanted, sum.Played, sum.Stalled = sum.Got+m.Got, sum.Wanted+m.Wanted, sum.Played+m.Played, sum.Stalled+m.Stalled
		sum.Slots, sum.Busy, sum.Toiled, sum.Saved = sum.Slots+m.Slots, sum.Busy+m.Busy, sum.Toiled+m.Toiled, sum.Saved+m.Saved
		sum.Cold, sum.Late, sum.LateSeeks = append(sum.Cold, m.Cold...), sum.Late+m.Late, sum.LateSeeks+m.LateSeeks
		sum.Dropped, sum.Made, sum.Booked = sum.Dropped+m.Dropped, sum.Made+m.Made, sum.Booked+m.Booked
		sum.Fetched, sum.Lite, sum.Source = sum.Fetched+m.Fetched, sum.Lite+m.Lite, sum.Source+m.Source
		sum.Prepared += m.Prepared
		sum.LateRefusals, sum.Shed, sum.Requests, sum.Slow = sum.LateRefusals+m.LateRefusals, sum.Shed+m.Shed, sum.Requests+m.Requests, sum.Slow+m.Slow
	}
	return sum
}

// Share is the share of the arrivals who got so many rungs.
func (m Minute) Share(rungs int) float64 {
	all := 0
	for _, n := range m.Arrivals {
		all += n
	}
	return float64(m.Arrivals[rungs]) / float64(max(1, all))
}

// Bitrate is the share of the wanted bitrate that viewers got.
func (m Minute) Bitrate() float64 { return m.Got / m.Wanted }

// Stalls is the share of viewers' time with an empty buffer.
func (m Minute) Stalls() float64 { return m.Stalled / (m.Played + m.Stalled) }

// ColdAt is the time within which a share of the cold starts came.
func (m Minute) ColdAt(share float64) time.Duration {
	if len(m.Cold) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(m.Cold))[int(share*float64(len(m.Cold)-1))]
}

type world struct {
	Config
	*Library
	model.Timeline
	random  *rand.Rand
	arrived int     // viewers so far
	nodes   []*node // those that are alive first
	alive   int
	leader  *node // nil in a failover
	epoch   member.Epoch
	shares  *share.Table
	minutes []Minute

	outcomes []Outcome // of the Groups
	cache    cache
}

// Run plays an evening, and reports on each of its minutes.
func Run(c Config) ([]Minute, error) {
	minutes, _, err := RunGroups(c)
	return minutes, err
}

// RunGroups is Run, and also reports on each of the Groups. The minutes leave their clients out.
func RunGroups(c Config) (_ []Minute, _ []Outcome, err error) {
	var visits []bench.Visit
	if c.Viewers > 0 || len(c.Groups) == 0 {
		visits, err = bench.Visits(c.Config, c.Catalogue)
		if err != nil {
			return nil, nil, err
		}
	}
	end := c.Ramp + c.Duration
	w := &world{
		Config: c, Library: newLibrary(c.Catalogue, c.Prices, c.Standby), random: rand.New(rand.NewPCG(c.Seed, 0)), Timeline: model.Timeline{Now: -time.Second},
		alive: max(3, int(c.Slots/10)), minutes: make([]Minute, (end+time.Minute-1)/time.Minute),
		cache: cache{held: map[media.Key]bool{}, waiting: map[media.Key][]*fetch{}},
	}
	w.sparse = c.Sparse
	for i := range w.alive {
		w.nodes = append(w.nodes, w.newNode(member.ID(i+1), (int(c.Slots)+i)/w.alive))
	}
	for _, row := range w.rows {
		for i := range c.Opened * uint32(admission.Whole) {
			w.Save(media.Key{Title: row.ID, Rendition: media.Ladder[i/c.Opened], Index: i % c.Opened})
		}
	}
	w.saveAllButHoles()
	if err := w.prewarmWhileIdle(); err != nil {
		return nil, nil, err
	}
	w.lead()
	for _, row := range w.rows[len(w.rows)-c.Burst:] {
		visits = append(visits, bench.Visit{Title: row.ID, Player: abr.Fixed{}, Legs: []bench.Leg{{From: c.BurstAt, To: c.BurstAt, Rendition: media.R1080}}})
	}
	for _, visit := range visits {
		w.At(visit.Legs[0].From, func() { w.newViewer(visit).arrive() })
	}
	for range c.Crawlers {
		w.At(0, w.crawl)
	}
	if c.FaultAt > 0 {
		w.At(c.FaultAt, w.fail)
	}
	w.scheduleGroups()
	w.RunUntil(end - 1)
	return w.minutes, w.outcomes, nil
}

func (w *world) saveAllButHoles() {
	if w.Holes == 0 {
		return
	}
	for _, row := range w.rows {
		for _, rung := range media.Ladder {
			for index := range row.Plan.Segments() {
				if w.random.Float64() >= w.Holes {
					w.Save(media.Key{Title: row.ID, Rendition: rung, Index: index})
				}
			}
		}
	}
}

func (w *world) Time() time.Time { return time.Unix(1e9, 0).Add(w.Now) }

func (w *world) minute() *Minute { return &w.minutes[w.Now/time.Minute] }

// every repeats something for as long as it says so, from a moment of its own.
func (w *world) every(period time.Duration, run func() bool) {
	var again func()
	again = func() {
		if run() {
			w.In(period, again)
		}
	}
	w.In(time.Duration(w.random.Int64N(int64(period))), again)
}

func (w *world) anyNode() *node { return w.nodes[w.random.IntN(w.alive)] }

func (w *world) fail() {
	w.leader.scheduler.StepDown(w.epoch)
	w.leader, w.alive = nil, w.alive-int(w.Lost*float64(w.alive)+0.5)
	if !w.Archive {
		w.lost = w.Lost
	}
	for _, n := range w.nodes[w.alive:] {
		n.die()
	}
	w.In(failover, w.lead)
}
