//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
)

// cluster is the cluster under test. Its Nodes are those of this machine, and its members all.
type cluster struct {
	harness.Cluster
	members []api.Member
	api     *api.Client
	started time.Duration // how long it took to be ready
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

// withCluster starts a fresh cluster, or this machine's part of one, calls use, and removes it.
func withCluster(ctx context.Context, o setup, use func(*cluster) error) error {
	return inFolder(o, func(dir string) error { return runCluster(ctx, o, dir, catalogue(o.titles), use) })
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
	c := &cluster{Cluster: harness.Cluster{
		Binary: o.wick, Dir: filepath.Join(dir, "data"), Log: filepath.Join(dir, "up.log"),
		Flags: slices.Concat([]string{"--prewarm", o.prewarm, fmt.Sprint("--slots=", o.slots)}, o.shape(), o.upFlags),
	}}
	if len(titles) > 0 {
		path, csv := filepath.Join(dir, "titles.csv"), []byte("id,duration,popularity\n")
		for _, t := range titles {
			csv = fmt.Appendf(csv, "%s,%.1f,%g\n", t.ID, t.Duration, t.Popularity)
		}
		if err := os.WriteFile(path, csv, 0o600); err != nil {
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
	return use(c)
}

// shape is the flags of "wick up" that say which nodes there are.
func (o *setup) shape() []string {
	if o.clusterFile != "" {
		return []string{"--cluster", o.clusterFile, "--host", o.host}
	}
	flags := []string{fmt.Sprint("--nodes=", o.nodes), fmt.Sprint("--port=", o.port), fmt.Sprint("--burn=", o.burn), fmt.Sprint("--bytes-scale=", o.bytesScale)}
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
	client := api.New(url, c.Token)
	client.Patience = 20 * time.Second
	return client
}

// coordinator returns the coordinator and the other members.
func (c *cluster) coordinator(ctx context.Context) (api.Member, []api.Member, error) {
	status, err := c.api.Status(ctx)
	if err != nil {
		return api.Member{}, nil, err
	}
	i := slices.IndexFunc(c.members, func(n api.Member) bool { return n.ID == status.Coordinator })
	if i < 0 {
		return api.Member{}, nil, errors.New("the cluster has no coordinator before the fault")
	}
	return c.members[i], slices.Delete(slices.Clone(c.members), i, i+1), nil
}

// sleepUntil waits until the given moment, or until ctx ends.
func sleepUntil(ctx context.Context, until time.Time) error {
	sleep.For(ctx, time.Until(until))
	return ctx.Err()
}
