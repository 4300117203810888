package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/bench/signed"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const cachedPlaylists = 4096

// A run is what its viewers share.
type run struct {
	script    *script
	client    *http.Client
	flights   chan struct{} // bounds requests in flight
	playlists *lru.Cache[parsed, *playlist.Playlist]
	ladders   sync.Map // the revisions whose unusual ladder was held against the catalogue
	balancer  *balancer
	watcher   *watcher
	clocks    *clocks // nil with one shard
	log       *logbook
}

// Run plays this shard's viewers against the cluster of the node that client calls, and returns what they saw.
// If ctx ends during the run, the record covers the time up to then.
func Run(ctx context.Context, client *api.Client, c Config) (*record.Record, error) {
	if err := c.Validate(); err != nil {
		return nil, err
	}
	cluster, err := awaitSlots(ctx, client)
	if err != nil {
		return nil, err
	}
	s, err := writeScript(ctx, client, &c, liveSlots(cluster))
	if err != nil {
		return nil, err
	}
	sessions, fingerprint := s.cast()
	r := &run{script: s, client: newHTTPClient(len(cluster.Nodes)), flights: make(chan struct{}, maxFlights)}
	defer (&http.Client{Transport: r.client.Transport}).CloseIdleConnections()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r.client.Transport = &signed.Transport{Next: r.client.Transport, Sign: r.sign, Rejected: abort}
	r.playlists, err = lru.New[parsed, *playlist.Playlist](cachedPlaylists)
	if err != nil {
		return nil, err
	}
	if c.Shards > 1 {
		r.clocks = readClocks(ctx, r.client, cluster.Nodes, c.StartAt)
		defer r.clocks.stop()
	}

	var measured *record.Cluster
	if c.Shard == 0 {
		if err := Warm(ctx, client, c); err != nil {
			return nil, err
		}
		saved, err := readSaved(ctx, client, cluster, sessions)
		if err != nil {
			return nil, err
		}
		measured = &record.Cluster{SavedBefore: saved, Offered: s.offered(saved)}
		if s.importTime() < 0 {
			if err := s.importPremiere(ctx, func() *api.Client { return client }); err != nil {
				return nil, err
			}
		}
	}
	began, err := r.beginning(ctx)
	if err != nil {
		return nil, err
	}
	header := s.header(cluster, fingerprint, began)
	r.log = newLogbook(began, header)
	r.log.record.Cluster, r.log.byHabit = measured, c.hasHabits()
	hasty := *client
	hasty.Patience = 0
	r.balancer = newBalancer(header, &hasty, r.log)
	c.say("seed %d: %.0f viewers, a ramp of %s, then %s measured", c.Seed, s.viewers, c.Ramp, c.Duration)
	if c.OnBegin != nil {
		c.OnBegin(began)
	}
	rec, err := r.play(ctx, sessions, liveSlots(cluster))
	if cause := context.Cause(ctx); errors.Is(cause, signed.ErrToken) {
		return nil, cause
	}
	return rec, err
}

// beginning is the moment at which the ramp begins.
func (r *run) beginning(ctx context.Context) (time.Time, error) {
	at := r.script.StartAt
	if at.IsZero() {
		return time.Now(), nil
	}
	if r.clocks != nil {
		at = r.clocks.agree(ctx)
		r.script.say("this machine's clock is %s ahead of the nodes'", r.clocks.shift)
	}
	now := time.Now()
	if at.Before(now) {
		return at, fmt.Errorf("ready %s after the start time: warm the fold beforehand, or start later", now.Sub(at).Round(time.Second))
	}
	return now.Add(at.Sub(now)), nil // keeps the monotonic clock
}

func writeScript(ctx context.Context, client *api.Client, c *Config, slots int) (*script, error) {
	titles, err := readCatalogue(ctx, client, c, math.MaxInt)
	if err != nil {
		return nil, err
	}
	if c.Fold > len(titles) {
		return nil, fmt.Errorf("the fold has %d titles, and the catalogue only %d", c.Fold, len(titles))
	}
	premiere, err := premiereTitle(c, titles)
	if err != nil {
		return nil, err
	}
	s := newScript(c, titles, premiere)
	return s, s.solve(slots)
}

func (s *script) header(cluster api.Cluster, fingerprint record.Fingerprint, began time.Time) record.Run {
	if !s.StartAt.IsZero() {
		began = s.StartAt // the same on every shard, to the last digit
	}
	h := record.Run{
		Began: began.UnixMicro(), Seed: s.Seed, Script: fingerprint, Shards: s.Shards, Front: strings.TrimSuffix(s.Front, "/"),
		Window: record.Interval{From: record.TimeOf(s.Ramp), To: record.TimeOf(s.end())},
		Titles: len(s.titles), Viewers: s.viewers, Head: s.head, Fold: s.Fold,
		Rise: record.TimeOf(s.Rise), Session: record.TimeOf(s.Session), Buffer: record.TimeOf(s.Buffer), Players: string(s.Players), CMCD: s.CMCD,
	}
	if s.Premiere.Viewers > 0 {
		h.Premiere = s.premiere.id
	}
	for _, n := range cluster.Nodes {
		h.Nodes = append(h.Nodes, record.Node{ID: n.ID, Host: n.Host, URL: n.URL, Slots: n.Slots})
	}
	return h
}

func (r *run) play(ctx context.Context, sessions []*session, slots int) (*record.Record, error) {
	c := r.script.Config
	background, stop := context.WithCancel(ctx)
	defer stop()
	r.watcher = &watcher{run: r, ctx: ctx, probes: rate.NewLimiter(probeRate, probeRate), lookups: rate.NewLimiter(lookUpRate, lookUpRate)}
	var helpers, players sync.WaitGroup
	var importErr error
	interrupted := make(chan time.Duration, 1)
	defer context.AfterFunc(ctx, func() { interrupted <- time.Since(r.log.began) })()
	helpers.Go(func() { r.balancer.run(background) })
	helpers.Go(func() { r.narrate(background) })
	if c.Shard == 0 {
		helpers.Go(func() { r.watcher.followEpochs(background) })
		players.Go(func() { r.watcher.measure(ctx, r.log.record.Cluster, slots) })
		players.Go(func() {
			if at := r.script.importTime(); c.Premiere.Viewers > 0 && at >= 0 && sleep.For(ctx, time.Until(r.log.began.Add(at))) {
				importErr = r.script.importPremiere(ctx, func() *api.Client { return r.balancer.other(nil).api })
			}
		})
	}
	shard := record.Shard{Number: c.Shard}
	players.Go(func() { shard.Cores = r.ownCores(ctx) })

	for _, s := range sessions {
		if s.number%c.Shards != c.Shard {
			continue
		}
		due := r.log.began.Add(s.legs[0].from)
		if !sleep.For(ctx, time.Until(due)) {
			break
		}
		v := r.newViewer(s)
		players.Go(func() {
			r.log.late(due)
			v.visit(ctx)
		})
	}
	players.Wait()
	stop()
	helpers.Wait()
	r.watcher.tasks.Wait()
	if importErr != nil {
		return nil, importErr
	}
	shard.CutShort = ctx.Err() != nil
	if shard.CutShort {
		r.endWindow(<-interrupted)
	}
	if r.clocks != nil {
		r.clocks.close(&shard)
	}
	return r.log.close(shard)
}

// endWindow makes the figures of an interrupted run cover only the time that it lasted.
func (r *run) endWindow(at time.Duration) {
	s, rec := r.script, &r.log.record
	s.Duration = min(s.Duration, max(0, at-s.Ramp))
	rec.Run.Window.To = record.TimeOf(s.end())
	if rec.Cluster != nil {
		rec.Cluster.Offered = s.offered(rec.Cluster.SavedBefore)
	}
}

// ownCores measures this process's CPU use over the window.
func (r *run) ownCores(ctx context.Context) float64 {
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	sleep.For(ctx, time.Until(r.log.began.Add(r.script.Ramp)))
	from, before := time.Now(), used()
	sleep.For(ctx, time.Until(r.log.began.Add(r.script.end())))
	return (used() - before).Seconds() / max(time.Since(from), time.Millisecond).Seconds()
}

// narrate reports progress every ten seconds.
func (r *run) narrate(ctx context.Context) {
	const every = 10 * time.Second
	var requests int64
	sleep.For(ctx, time.Until(r.log.began))
	for told := 0; sleep.For(ctx, every); {
		var starts []record.Start
		var faults int
		r.log.write(func(rec *record.Record) { starts, faults = rec.Starts[told:], len(rec.Faults) })
		told += len(starts)
		var cold sample
		missed := 0
		for _, s := range starts {
			if s.Outcome != record.Played {
				missed++
			} else if s.Cold {
				cold.add(s.Took)
			}
		}
		total, spread := r.log.requests.Load(), cold.spread()
		r.script.say("%4.0fs: %d requests/s, %d starts, %d missed, %d cold (p50 %s, max %s), %d faults so far",
			r.log.now().Seconds(), (total-requests)/int64(every/time.Second), len(starts), missed, spread.Count, spread.P50, spread.Max, faults)
		requests = total
	}
}
