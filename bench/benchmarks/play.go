//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
)

// An event is something done to a cluster during a run, given the moment at which the window opens.
type event func(ctx context.Context, o setup, c *cluster, window time.Time) error

var errBroken = errors.New("a promise was broken")

// play runs the viewers against a fresh cluster, with an event if one is given, checks the promises, and prints
// the figures. A broken promise is errBroken, and comes with a report all the same.
func play(ctx context.Context, o setup, during event) (*bench.Report, error) {
	return playOn(ctx, o, during, func(use func(*cluster) error) error { return withCluster(ctx, o, use) })
}

// playOn is play on the cluster that lend gives.
func playOn(ctx context.Context, o setup, during event, lend func(use func(*cluster) error) error) (*bench.Report, error) {
	var (
		rec     *record.Record
		verdict *check.Result
		usage   string
	)
	err := lend(func(c *cluster) (err error) {
		var eventErr error // a failed event does not cost the record
		beforeRun := time.Now()
		rec, usage, eventErr = c.watch(ctx, o, during)
		if rec == nil || ctx.Err() != nil {
			return eventErr
		}
		c.Faults.State(rec, beforeRun)
		for i := range rec.Stated { // they were noted by this machine's clock
			if s := &rec.Stated[i]; s.To == record.Forever {
				s.From -= rec.Shards[0].Ahead
			} else {
				s.From, s.To = s.From-rec.Shards[0].Ahead, s.To-rec.Shards[0].Ahead
			}
		}
		rec.Figures = c.figures
		hasArchive := slices.ContainsFunc(o.upFlags, func(flag string) bool { return strings.HasPrefix(flag, "--archive") })
		opts := check.Options{Sample: 10_000, Archive: hasArchive}
		if len(o.viewerHosts) > 0 { // it fetches real bytes, within realAuditTime
			opts.Sample = 1 + 1000/o.Shards
		}
		verdict, err = check.Audit(ctx, c.api, rec, opts)
		if err != nil {
			verdict = check.Record(rec, opts)
		}
		if o.Shards > 1 && len(c.Nodes) > 0 { // the other machines' audits need this one's nodes
			_ = sleepUntil(ctx, o.StartAt.Add(o.Ramp+o.Duration+auditTime))
		}
		return errors.Join(eventErr, err)
	})
	if verdict == nil {
		return nil, err
	}
	o.printf("machine    %s", usage)
	report, broken := o.printRun(*rec, verdict)
	return report, errors.Join(err, broken, pool(o, rec))
}

const auditTime = time.Minute

// watch plays this machine's viewers, and runs the event beside them.
func (c *cluster) watch(ctx context.Context, o setup, during event) (rec *record.Record, usage string, err error) {
	runCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	beside, besideCtx := errgroup.WithContext(runCtx)
	if o.opened && o.Shard == 0 {
		c.awaitEveryOpening(ctx, o)
	}
	fixedStart := o.startsEmpty || o.opened
	holdsPrewarm := fixedStart && o.Shard == 0 // so that it gets no head start
	if holdsPrewarm {
		if err := c.api.PausePrewarm(ctx, true); err != nil {
			return nil, "", err
		}
	}
	if o.endsAtMiss {
		o.OnMiss = cancel
	}
	o.Progress = func(line string) { fmt.Fprintln(os.Stderr, line) }
	client := c.api
	o.OnBegin = func(began time.Time) {
		if !o.StartAt.IsZero() {
			o.printf("ready      %.0f s before --start-at", time.Until(began).Seconds())
		}
		window := began.Add(o.Ramp)
		beside.Go(func() (err error) {
			usage, err = c.watchUsage(besideCtx, window, o.Duration)
			return err
		})
		if holdsPrewarm {
			beside.Go(func() error { return cmp.Or(sleepUntil(besideCtx, began), client.PausePrewarm(besideCtx, false)) })
		}
		if during != nil {
			beside.Go(func() error { return during(besideCtx, o, c, window) })
		}
	}
	rec, err = bench.Run(runCtx, client, o.Config)
	if err != nil {
		cancel()
	}
	if besideErr := beside.Wait(); !errors.Is(besideErr, context.Canceled) {
		err = errors.Join(err, besideErr)
	}
	return rec, usage, cmp.Or(err, ctx.Err())
}

// printRun prints a run's verdict, figures and goals.
func (o *setup) printRun(whole record.Record, verdict *check.Result) (*bench.Report, error) {
	rec := &whole
	// Those who wanted a deleted title are no miss.
	rec.Starts = slices.DeleteFunc(slices.Clone(rec.Starts), func(s record.Start) bool { return strings.HasPrefix(string(s.Key.Title), leavingPrefix) })
	report := bench.Summarize(rec)
	o.printf("%s", strings.TrimSpace(verdict.String()))
	if o.startsEmpty {
		o.printf("%s", strings.TrimSpace(report.Course.String()))
	}
	o.printf("%s", strings.TrimSpace(report.String()))
	o.printParts(rec)
	if !verdict.OK() {
		o.printf("check      BROKEN: promises %v", verdict.Broken())
		return report, errBroken
	}
	o.printf("check      every promise held")
	return report, nil
}

// pool keeps the record, and prints the start times of all that have been kept.
func pool(o setup, rec *record.Record) error {
	if o.keep == "" {
		return nil
	}
	if err := os.MkdirAll(o.keep, 0o777); err != nil {
		return err
	}
	if err := rec.Save(filepath.Join(o.keep, fmt.Sprintf("%d-%d.rec", rec.Run.Began, o.Shard))); err != nil || o.Shards > 1 {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(o.keep, "*.rec"))
	if err != nil || len(paths) < 2 {
		return err
	}
	var runs []*record.Record
	for _, path := range paths {
		run, err := record.Load(path)
		if err != nil {
			return err
		}
		runs = append(runs, run)
	}
	s := bench.SummarizeStarts(runs...)
	o.printf("pooled     %d runs: %d cold, p50 %s, p99 %s, 1080p p99 %s; %d warm, p99 %s",
		len(runs), s.Cold.Count, s.Cold.P50, s.Cold.P99, s.ColdByRendition["1080p"].P99, s.Warm.Count, s.Warm.P99)
	return nil
}
