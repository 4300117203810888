//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/test/harness"
)

// losing drops a share of the packets between the coordinator and its peers. Passing all pairs of 200 nodes
// through a proxy would change what is measured, so it takes a packet filter.
func losing(percent int) func(context.Context, setup) error {
	return func(ctx context.Context, o setup) (err error) {
		if o.clusterFile != "" {
			return errors.New("the loss is a packet filter of one machine")
		}
		if _, err := exec.LookPath("nft"); err != nil {
			return fmt.Errorf("%w (Debian has it in nftables)", err)
		}
		o.filter, err = harness.NewFilter()
		if errors.Is(err, harness.ErrSharedNetwork) {
			return againInOwnNetwork(ctx, o)
		} else if err != nil {
			return err
		}
		_, err = play(ctx, o, func(ctx context.Context, o setup, c *cluster, window time.Time) error {
			coordinator, _, err := c.choose(ctx, o, window)
			if err != nil {
				return err
			}
			defer c.Faults.Begin(record.CutOff, coordinator.ID)()
			victim := c.Nodes[slices.IndexFunc(c.Nodes, func(n *harness.Node) bool { return n.ID == coordinator.ID })]
			if err := o.filter.Lose(percent, victim); err != nil {
				return err
			}
			return errors.Join(sleepUntil(ctx, time.Now().Add(faultLast)), o.filter.Mend())
		})
		return err
	}
}

func againInOwnNetwork(ctx context.Context, o setup) error {
	again := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	again.Stdout, again.Stderr = o.out, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	again.Cancel = func() error { return again.Process.Signal(syscall.SIGTERM) }
	if err := again.Start(); err != nil {
		return fmt.Errorf("make a network namespace, which takes root: %w", err)
	}
	return again.Wait()
}

// unbundle stops "wick up", and starts each node again under a group id of its own.
func (c *cluster) unbundle(ctx context.Context, filter *harness.Filter) error {
	if err := c.Stop(); err != nil {
		return err
	}
	filter.Enrol(c.Nodes)
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	return c.awaitAll(ctx)
}
