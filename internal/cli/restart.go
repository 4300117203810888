package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

func restartCommand() *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "restart [ID...]",
		Short: "Restart nodes in turn, while viewers keep watching",
		Long: `Restart the given nodes, or all that are up, one at a time and the coordinator last. Each must
serve again before the next one stops. Nodes that were said to be down follow if they answer by
then, and are named if they don't.

A node restarts in place, with the same process id and flags, and runs whatever binary is now at
its path. To upgrade, replace the binary on every machine and then run this.`,
	}
	cmd.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long one node may take to come back")
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		cluster, err := client.Cluster(cmd.Context())
		if err != nil {
			return err
		}
		order, err := restartOrder(cluster, ids)
		if err != nil {
			return err
		}
		if err := restartInTurn(cmd, client, order, timeout); err != nil || len(ids) > 0 {
			return err
		}
		return restartInTurn(cmd, client, passedOver(cmd, client, cluster), timeout)
	})
}

// passedOver lists the nodes that were said to be down, and answer all the same. A node is said to
// be down after a brief silence, and until a new coordinator has heard from it.
func passedOver(cmd *cobra.Command, client *api.Client, c api.Cluster) (running []api.Node) {
	ctx, cancel := context.WithTimeout(cmd.Context(), probeTimeout)
	defer cancel()
	down := slices.DeleteFunc(slices.Clone(c.Nodes), func(n api.Node) bool { return n.Up })
	silent := make([]bool, len(down))
	var asking sync.WaitGroup
	for i, n := range down {
		asking.Go(func() { _, silent[i] = errors.AsType[*url.Error](client.At(n.URL).Ready(ctx)) })
	}
	asking.Wait()
	for i, n := range down {
		if silent[i] {
			fmt.Fprintf(cmd.OutOrStdout(), "%s does not answer, and was not restarted.\n", n.ID)
		} else {
			running = append(running, n)
		}
	}
	return running
}

func restartInTurn(cmd *cobra.Command, client *api.Client, order []api.Node, timeout time.Duration) error {
	for i, n := range order {
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		began := time.Now()
		process, err := restartNode(ctx, client.At(n.URL), n.ID)
		cancel()
		if err != nil {
			return fmt.Errorf("%s: %w (%s not touched)", n.ID, err, count(len(order)-i-1, "later node"))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%d/%d %s is back after %.1f s, running %s.\n",
			i+1, len(order), n.ID, time.Since(began).Seconds(), process.Version)
	}
	return nil
}

func restartOrder(c api.Cluster, ids []string) (order []api.Node, err error) {
	if c.Partial != "" {
		return nil, errors.New("the coordinator does not answer, so no node can be spared")
	}
	for _, id := range ids {
		if !slices.ContainsFunc(c.Nodes, func(n api.Node) bool { return n.ID == id && n.Up }) {
			return nil, fmt.Errorf("%s is not a member that is up", id)
		}
	}
	var last []api.Node
	for _, n := range c.Nodes {
		chosen := len(ids) == 0 || slices.Contains(ids, n.ID)
		switch {
		case !n.Up || !chosen:
		case n.ID == c.Coordinator:
			last = append(last, n)
		default:
			order = append(order, n)
		}
	}
	return append(order, last...), nil
}

// restartNode restarts a node if the rest are a majority, and waits until it takes work again.
func restartNode(ctx context.Context, node *api.Client, id string) (api.Process, error) {
	old, err := node.Restart(ctx)
	if err != nil {
		return old, err
	}
	var process api.Process
	err = poll(ctx, func() (err error) {
		process, err = node.Process(ctx)
		if err != nil {
			return err
		}
		if !process.Ready || process.Started.Equal(old.Started) {
			return errors.New("it is not ready again")
		}
		cluster, err := node.Cluster(ctx)
		takesWork := func(n api.Node) bool {
			onlyFull := n.Fault == disk.ErrFull.Error() // it still encodes and serves
			healthy := n.Fault == "" || n.Draining || onlyFull
			return n.ID == id && n.Up && healthy
		}
		if err == nil && !slices.ContainsFunc(cluster.Nodes, takesWork) {
			err = errors.New("it takes no work")
		}
		return err
	})
	return process, err
}

// poll repeats check until it passes. If ctx ends first, it gives the last failure.
func poll(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil || !sleep.For(ctx, pollEvery) {
			return err
		}
	}
}
