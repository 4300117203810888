//go:build linux

// Package harness runs "wick up" and its nodes as real processes, for the tests' rig and for the benchmarks alike.
// It keeps a log of the faults that it injects, which is all that the checker accepts as an excuse.
package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/node/local"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	pollEvery = 20 * time.Millisecond
	stopLimit = time.Minute
)

// Cluster is a "wick up", with the nodes that it runs on this machine.
type Cluster struct {
	Binary string
	Dir    string   // its --data
	Flags  []string // the others
	Env    []string // is added to that of every node
	Log    string   // the file for its output
	Faults FaultLog

	// Found is the file of a cluster on several machines. If it is set, Start runs "wick found" until the nodes are ready.
	Found string

	// Start fills in these.
	Token string
	Nodes []*Node

	up *Process
}

// Manifest is the path of cluster.json.
func (c *Cluster) Manifest() string { return filepath.Join(c.Dir, local.ManifestName) }

// Start runs "wick up", and waits until it is ready. Call Stop afterwards, even if it fails.
func (c *Cluster) Start(ctx context.Context) (err error) {
	if err := os.RemoveAll(c.Manifest()); err != nil {
		return err
	}
	cmd := Command(c.Binary, slices.Concat([]string{"up", "--data", c.Dir}, c.Flags)...)
	cmd.Env = append(cmd.Env, c.Env...)
	cmd.SysProcAttr.Pdeathsig = syscall.SIGTERM // so that it stops its nodes
	c.up, err = Start(cmd, c.Log)
	if err != nil {
		return err
	}
	if c.Found != "" {
		founding, stop := context.WithCancel(ctx)
		defer stop()
		go c.found(founding)
	}
	manifest, err := local.ReadManifest(c.Manifest())
	for ; err != nil; manifest, err = local.ReadManifest(c.Manifest()) {
		if c.up.Ended() {
			text, _ := os.ReadFile(c.Log)
			return fmt.Errorf("wick up ended before it was ready:\n%s", text[max(0, len(text)-2000):])
		}
		if !sleep.For(ctx, pollEvery) {
			return fmt.Errorf("wait for wick up: %w", ctx.Err())
		}
	}
	c.Token, c.Nodes = manifest.Token, nil
	for _, listed := range manifest.Nodes {
		n := &Node{Node: listed, cluster: c}
		n.began(listed.PID)
		c.Nodes = append(c.Nodes, n)
	}
	return nil
}

// Add lists a node that has joined. It is not running yet.
func (c *Cluster) Add(joined local.Node) *Node {
	n := &Node{Node: joined, cluster: c}
	c.Nodes = append(c.Nodes, n)
	return n
}

// found tries until it succeeds or ctx ends. It fails while machines are missing, and for good if the cluster exists.
func (c *Cluster) found(ctx context.Context) {
	for exec.CommandContext(ctx, c.Binary, "found", "--cluster", c.Found).Run() != nil {
		if !sleep.For(ctx, time.Second) {
			return
		}
	}
}

// Stop ends "wick up" as an operator would, and kills the nodes that were started apart from it.
func (c *Cluster) Stop() (err error) {
	for _, n := range c.Nodes {
		if n.apart {
			err = errors.Join(err, Kill(n))
		} else if n.Running() {
			n.Resume()
		}
	}
	if c.up == nil {
		return err
	}
	_ = c.up.Signal(syscall.SIGTERM) // it may have ended
	up := c.up
	limit := time.AfterFunc(stopLimit, func() { _ = up.Kill() })
	if ended := c.up.Wait(); ended != nil {
		err = errors.Join(err, fmt.Errorf("wick up: %w", ended))
	}
	limit.Stop()
	c.up = nil
	for _, n := range c.Nodes {
		if n.Running() {
			err = errors.Join(err, fmt.Errorf("%s outlived wick up", n.ID), Kill(n))
		}
	}
	return err
}
