//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
)

// cluster is the cluster under test. Its Nodes are those of this machine, and its members all.
type cluster struct {
	harness.Cluster
	members []api.Member
	workers []*harness.Process
	api     *api.Client
	started time.Duration // how long it took to be ready

	mu      sync.Mutex
	figures record.Figures
	down    map[string]bool // by id, on any machine
}

// note keeps a figure for the record, where a goal finds those of all machines.
func (c *cluster) note(name string, value float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.figures.Add(name, value)
}

func titleID(rank int) string { return fmt.Sprintf("t%06d", rank) }

// catalogue is the same in every run: Zipf weights, and lengths from one to two hours.
func catalogue(titles int) (all []api.Title) {
	random := rand.New(rand.NewPCG(1, 1))
	for rank := 1; rank <= titles; rank++ {
		all = append(all, api.Title{ID: titleID(rank), Duration: 3600 + 3600*random.Float64(), Popularity: 1e6 / float64(rank)})
	}
	return all
}

// csvOf lists titles for an import. If there are sources, the titles take them in turn.
func (o *setup) csvOf(titles []api.Title) ([]byte, error) {
	rows := [][]string{{"id", "duration", "popularity"}}
	for i, t := range titles {
		media := fmt.Sprintf("%.1f", t.Duration)
		if len(o.sources) > 0 {
			path, err := filepath.Abs(o.sources[i%len(o.sources)])
			if err != nil {
				return nil, err
			}
			rows[0][1], media = "source", path
		}
		if o.evenly {
			t.Popularity = 1e6 - float64(i) // which keeps their order
		}
		rows = append(rows, []string{t.ID, media, fmt.Sprint(t.Popularity)})
	}
	var text bytes.Buffer
	err := csv.NewWriter(&text).WriteAll(rows)
	return text.Bytes(), err
}

// withCluster starts a fresh cluster, or this machine's part of one, calls use, and removes it. The first machine imports the titles.
func withCluster(ctx context.Context, o setup, use func(*cluster) error) error {
	var titles []api.Title
	if o.Shard == 0 {
		titles = catalogue(o.titles)
	}
	return inFolder(o, func(dir string) error {
		return runCluster(ctx, o, dir, titles, func(c *cluster) error {
			if err := c.awaitTitles(ctx, o); err != nil {
				return err
			}
			return use(c)
		})
	})
}

// beforeTheStart is a context that ends some time before the viewers of separate machines begin.
func (o *setup) beforeTheStart(ctx context.Context, by time.Duration) (context.Context, context.CancelFunc) {
	if o.StartAt.IsZero() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, o.StartAt.Add(-by))
}

// awaitTitles waits until the node that c calls has the whole catalogue.
func (c *cluster) awaitTitles(ctx context.Context, o setup) error {
	ctx, cancel := o.beforeTheStart(ctx, 0)
	defer cancel()
	for {
		seen, err := c.api.Cluster(ctx)
		if err == nil && seen.Titles >= o.titles {
			return nil
		}
		if !sleep.For(ctx, 500*time.Millisecond) {
			return errors.Join(fmt.Errorf("the cluster had %d of %d titles at --start-at", seen.Titles, o.titles), err)
		}
	}
}

func inFolder(o setup, use func(dir string) error) error {
	dir, err := os.MkdirTemp(o.data, "wick-benchmark-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	return use(dir)
}

// runCluster starts the cluster of a folder, imports the titles if there are any, calls use, and stops it.
func runCluster(ctx context.Context, o setup, dir string, titles []api.Title, use func(*cluster) error) (err error) {
	c := &cluster{down: map[string]bool{}, Cluster: harness.Cluster{
		Binary: o.wick, Dir: filepath.Join(dir, "data"), Log: filepath.Join(dir, "up.log"),
		Flags: slices.Concat([]string{"--prewarm", o.prewarm, fmt.Sprint("--slots=", o.slots)}, o.shape(), o.upFlags),
	}}
	if o.Shard == 0 {
		c.Found = o.clusterFile
	}
	if len(titles) > 0 {
		path := filepath.Join(dir, "titles.csv")
		rows, err := o.csvOf(titles)
		if err := cmp.Or(err, os.WriteFile(path, rows, 0o600)); err != nil {
			return err
		}
		c.Flags = append(c.Flags, "--catalog", path)
	}
	defer func() {
		_ = c.Stop() // "wick up" fails if all its nodes were killed
		if o.keep != "" {
			logs := filepath.Join(o.keep, "logs")
			err = errors.Join(err, os.RemoveAll(logs), os.CopyFS(logs, os.DirFS(filepath.Join(c.Dir, "logs"))))
		}
	}()
	if o.fills != "" {
		unmount, err := mountDisk(filepath.Join(c.Dir, o.fills))
		if err != nil {
			return err
		}
		defer unmount()
	}
	began := time.Now()
	if err := c.Start(ctx); err != nil {
		return fmt.Errorf("start %s (go build ./cmd/wick makes it): %w", o.wick, err)
	}
	c.api = c.client(c.Nodes[0].URL)
	if err := c.awaitAll(ctx); err != nil {
		return err
	}
	c.started = time.Since(began)
	if o.filter != nil {
		if err := c.unbundle(ctx, o.filter); err != nil {
			return err
		}
	}
	if o.deletes {
		if err := c.saveLeaving(ctx, o); err != nil {
			return err
		}
	}
	defer func() { killAll(c.workers) }()
	if err := c.addWorkers(ctx, o); err != nil {
		return err
	}
	return use(c)
}

// shape is the flags of "wick up" that say which nodes there are.
func (o *setup) shape() []string {
	if o.clusterFile != "" {
		return []string{"--cluster", o.clusterFile, "--host", o.host}
	}
	flags := []string{fmt.Sprint("--nodes=", o.nodes), fmt.Sprint("--port=", o.port), fmt.Sprint("--burn=", o.burn), fmt.Sprint("--bytes-scale=", o.bytesScale)}
	if o.prices != "" {
		flags = append(flags, "--prices="+o.prices)
	}
	if o.zones > 0 {
		flags = append(flags, fmt.Sprint("--zones=", o.zones))
	}
	if o.hosts > 0 {
		flags = append(flags, fmt.Sprint("--hosts=", min(o.hosts, o.nodes)))
	}
	return flags
}

// awaitAll waits until every member is up.
func (c *cluster) awaitAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for {
		if seen, err := c.api.Cluster(ctx); err == nil && seen.Partial == "" && seen.NodesUp == len(seen.Nodes) {
			c.members = nil
			for _, n := range seen.Nodes {
				c.members = append(c.members, n.Member)
			}
			return nil
		}
		if !sleep.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("wait for every node: %w", ctx.Err())
		}
	}
}

func (c *cluster) client(url string) *api.Client {
	client := api.NewInClear(url, c.Token)
	client.Patience = 20 * time.Second
	return client
}

// coordinator returns the coordinator. It waits out an election.
func (c *cluster) coordinator(ctx context.Context) (api.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for {
		status, err := c.api.Status(ctx)
		if i := slices.IndexFunc(c.members, func(n api.Member) bool { return n.ID == status.Coordinator }); i >= 0 {
			return c.members[i], nil
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return api.Member{}, errors.Join(errors.New("the cluster has no coordinator before the fault"), err)
		}
	}
}

// sleepUntil waits until the given moment, or until ctx ends.
func sleepUntil(ctx context.Context, until time.Time) error {
	sleep.For(ctx, time.Until(until))
	return ctx.Err()
}
