// Package bench plays simulated viewers against a cluster, which it sees only from outside.
//
// The load is open loop: a seed fixes when every viewer arrives, seeks, switches and leaves, and a slow
// cluster moves none of those moments. Between them a viewer is a player: it fetches one segment at a
// time until its buffer is full.
//
// Run, in run.go, is the entry point. script.go draws all sessions from the seed, and viewer.go plays each
// one, with a habit from kinds.go. watcher.go reads the cluster's status and metrics meanwhile. logbook.go
// collects what they saw in a record.Record, from which report.go works out the figures and package check
// judges the promises.
package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Config describes a run. Start from Standard.
type Config struct {
	Seed uint64
	// Viewers is how many watch at once, on average. If it is 0, it is solved for Load.
	Viewers float64
	// Load is the wanted offered load, or 0. With Viewers, it is Head that is solved for.
	Load float64
	// Fold is how many of the most popular titles are warmed first. All plays of the top Head ranks
	// go to them, which stands in for a warm head that would take hours to encode.
	Fold, Head int

	Ramp     time.Duration // builds up the audience; left out of the figures
	Duration time.Duration // is measured
	// Rise, if set, is the time from the beginning in which the audience grows evenly from nobody, as on an evening.
	Rise time.Duration

	Zipf      float64
	Misranked float64              // share of the titles whose true ranks are shuffled among them
	Mix       [media.Tiers]float64 // weights of the renditions
	Resume    float64              // share that starts in mid-title
	Session   time.Duration        // mean
	Buffer    time.Duration
	Seeks     float64 // mean number in a session
	Switches  float64 // mean number in a session
	CMCD      bool    // tell the cluster about buffers and deadlines
	Players   Players
	Line      float64 // an adapting viewer's line, as a multiple of the peak bitrate of the rendition that it wants
	// Impatient is the share of viewers who give up any request after 4 s.
	Impatient float64
	// Deep is the share of viewers who buffer as hls.js ships: 60 MB, and at most ten minutes.
	Deep float64
	// Ticketless is the share of viewers who neither carry a ticket nor obey steering.
	Ticketless float64
	// MidSegment lets resumes and seeks land anywhere in a segment.
	MidSegment bool

	// Televisions is the share of Viewers that are televisions. Resting and Fast are shares of the other sessions.
	Televisions, Resting, Fast float64
	// Downloads is a number, and Preloads a number each second. They come on top of the viewers.
	Downloads int
	Preloads  float64

	Premiere Premiere
	// Flood is how many newcomers arrive in the window's first FloodOver. Each starts a title of its own, from the
	// least popular up. Before them exactly Viewers arrive, in the first third of the ramp, and nobody else does.
	Flood     int
	FloodOver time.Duration

	// Shard, from 0, is this process's place among the Shards that share the script.
	Shard, Shards int
	// StartAt is when the ramp begins. The zero value means as soon as all is ready.
	// Several shards go by the nodes' clocks, since their own may differ.
	StartAt time.Time

	// Front, if set, is the URL of a load balancer or cache through which viewers send every request.
	Front string
	// Progress, if set, is told what the run is doing.
	Progress func(line string)
	// OnBegin, if set, is called just before the ramp with the moment at which it begins. It must not block.
	OnBegin func(began time.Time)
	// OnMiss, if set, is called for each start that is refused or fails. It must not block.
	OnMiss func()
}

// Premiere is a crowd that starts one title from its beginning.
type Premiere struct {
	Viewers int
	At      time.Duration // after the ramp
	Over    time.Duration
	// Title is the crowd's title. If it is empty, a new one is imported seconds before.
	Title media.TitleID
	// Roams makes the crowd resume and seek like other viewers, as on a title that trends.
	Roams bool
}

// Limits of one script.
const (
	maxSessions  = 20_000_000
	maxViewers   = 2_000_000
	maxDownloads = 10_000
	maxPreloads  = 10_000 // a second
)

// Standard returns the standard viewers, with neither Viewers nor Load set.
func Standard() Config {
	c := Config{
		Ramp: 90 * time.Second, Duration: 2 * time.Minute,
		Zipf: 1, Resume: 1.0 / 3, Session: 5 * time.Minute, Buffer: 30 * time.Second, Seeks: 0.5, Switches: 0.2,
		Premiere: Premiere{At: 5 * time.Second, Over: 10 * time.Second},
		Shards:   1, Players: Fixed, Line: 3,
	}
	for _, r := range media.Ladder {
		c.Mix[r] = r.Share()
	}
	return c
}

// Realistic returns the standard viewers with the habits of real players that cost a cluster most.
func Realistic() Config {
	c := Standard()
	c.Deep, c.Ticketless, c.MidSegment = 0.25, 0.1, true
	return c
}

// Validate says what is wrong with c, if anything.
func (c *Config) Validate() error {
	var problems []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	within := func(x, limit float64) bool { return x >= 0 && x <= limit }
	mix := 0.0
	for _, share := range c.Mix {
		need(within(share, 1e9), "the mix has a weight below 0")
		mix += share
	}
	need(mix > 0, "the mix is empty")
	need(c.Viewers > 0 || c.Load > 0 || c.Premiere.Viewers > 0, "nobody would watch: give viewers, a load or a premiere")
	need(within(c.Viewers, maxViewers) && within(float64(c.Premiere.Viewers), maxViewers) && within(float64(c.Flood), maxViewers), "viewers must be 0 to %d", maxViewers)
	need(within(c.Load, 10), "the load must be 0 to 10, where 0.8 means 80%%")
	need(c.Fold >= 0 && c.Head >= 0, "the fold and the head can't be negative")
	need(c.Fold > 0 || c.Head == 0, "a head needs a fold of at least one title")
	solvesForHead := c.Fold > 0 && c.Head == 0
	need(c.Viewers == 0 || c.Load == 0 || solvesForHead,
		"with both viewers and a load, the warm head is solved for: give a fold and no head")
	need(c.Duration > 0 && c.Ramp >= 0 && c.Ramp+c.Duration <= 24*time.Hour, "the duration must be above 0 and, with the ramp, at most a day")
	need(c.Session >= time.Second, "sessions must last at least 1s")
	need(c.Buffer >= 0 && c.Buffer <= time.Hour, "the buffer must be 0 to 1h")
	need(within(c.Zipf, 10), "the Zipf exponent must be 0 to 10")
	need(within(c.Misranked, 1), "the share of misranked titles must be 0 to 1")
	need(c.Misranked == 0 || c.Fold == 0, "a fold needs titles that are ranked rightly")
	need(c.Rise >= 0 && c.Rise <= c.end(), "the rise must end within the run")
	need(c.Players.valid(), "the players must be fixed, hls.js, shaka or mixed")
	need(c.Line >= 1 && c.Line <= 1000, "the line must be 1 to 1000 times a viewer's bitrate")
	need(within(c.Impatient, 1), "the share of impatient viewers must be 0 to 1")
	need(within(c.Deep, 1), "the share of viewers with deep buffers must be 0 to 1")
	need(within(c.Ticketless, 1), "the share of viewers without a ticket must be 0 to 1")
	need(within(c.Televisions, 1), "the share of televisions must be 0 to 1")
	need(within(c.Resting, 1) && within(c.Fast, 1) && c.Resting+c.Fast <= 1, "the shares of resting and fast viewers must be 0 to 1 together")
	need(within(float64(c.Downloads), maxDownloads), "downloads must be 0 to %d", maxDownloads)
	need(within(c.Preloads, maxPreloads), "preloads must be 0 to %d a second", maxPreloads)
	need(within(c.Resume, 1), "the share that resumes must be 0 to 1")
	need(within(c.Seeks, 100) && within(c.Switches, 100), "seeks and switches must be 0 to 100 a session")
	premiereFits := c.Premiere.At >= 0 && c.Premiere.Over >= 0 && c.Premiere.At+c.Premiere.Over <= c.Duration
	need(c.Premiere.Viewers == 0 || premiereFits, "the premiere's crowd must arrive within the duration")
	floodFits := c.FloodOver >= 0 && c.FloodOver < c.Duration
	need(c.Flood == 0 || floodFits, "the flood must arrive within the duration")
	need(c.Shard >= 0 && c.Shard < c.Shards, "the shard must be i/n with i from 0 to n-1")
	need(c.Shards <= 1 || !c.StartAt.IsZero(), "shards need a common start time")
	return errors.Join(problems...)
}

func (c *Config) end() time.Duration { return c.Ramp + c.Duration }

func (c *Config) say(format string, args ...any) {
	if c.Progress != nil {
		c.Progress(fmt.Sprintf(format, args...))
	}
}
