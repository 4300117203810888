package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

const (
	recoverTimeout = 10 * time.Minute
	awaitsRestore  = `serves no media until "wick ledger restore", or "wick recover --no-backup" if there is no backup`
)

// remnant is what one member answered.
type remnant struct {
	api.Member
	client  *api.Client
	remains api.Remains
	err     error
}

func recoverCommand() *cobra.Command {
	var (
		path             string
		accept, noBackup bool
		gone             []string
	)
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Go on after a majority of nodes lost their folders",
		Long: `A cluster heals by itself unless a majority of its nodes lost their folders. Then it waits,
because the survivors may lack segments that were saved.

Start every node, the lost ones on empty folders, and run this to see what is left. With
--accept-loss, the cluster goes on from the best surviving ledger, or from nothing if none survives.

It then serves no media until "wick ledger restore", since that ledger may lack withdrawals, deletions
and revocations. If there is no backup, say so with --no-backup, now or later.

This also founds a new cluster while some of its machines are missing: name their nodes in --without.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&path, "cluster", "", "cluster `FILE`")
	cmd.Flags().BoolVar(&accept, "accept-loss", false, "give up whatever only the lost folders held")
	cmd.Flags().StringSliceVar(&gone, "without", nil, "go on without these nodes, by `ID`; they may only return with empty folders")
	cmd.Flags().BoolVar(&noBackup, "no-backup", false, "serve media again without a restore")
	requireFlags(cmd, "cluster")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		file, err := clusterfile.Load(path)
		if err != nil {
			return err
		}
		nodes, members := askMembers(cmd.Context(), file, gone)
		printRemnants(cmd.OutOrStdout(), nodes)
		ctx, cancel := context.WithTimeout(cmd.Context(), recoverTimeout)
		defer cancel()
		if i := slices.IndexFunc(nodes, func(n *remnant) bool { return n.remains.Ready && n.remains.AwaitsRestore }); i >= 0 {
			if !noBackup {
				return errors.New("the cluster is recovered already, and " + awaitsRestore)
			}
			return reopen(ctx, cmd.OutOrStdout(), nodes[i], nodes)
		}
		best, err := bestSurvivor(nodes, members)
		if err != nil {
			return err
		}
		if !accept {
			return fmt.Errorf("nothing was changed: add --accept-loss to go on from the ledger of %s", best.ID)
		}
		for _, n := range nodes { // an older one would serve media before the restore
			if err := n.client.Require(ctx, 3); err != nil {
				return err
			}
		}
		if err := best.client.AcceptLoss(ctx); err != nil {
			return err
		}
		for _, n := range nodes {
			if err := poll(ctx, func() error { return n.client.Ready(ctx) }); err != nil {
				return fmt.Errorf("%s has not caught up: %w", n.ID, err)
			}
		}
		if founding := !slices.ContainsFunc(nodes, func(n *remnant) bool { return !n.remains.New }); founding || noBackup {
			return reopen(ctx, cmd.OutOrStdout(), best, nodes)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The cluster is recovered. It %s.\n", awaitsRestore)
		return nil
	}
	return cmd
}

// reopen returns once every node that is ready serves media.
func reopen(ctx context.Context, out io.Writer, through *remnant, nodes []*remnant) error {
	through.client.Patience = patience
	if err := through.client.Reopen(ctx); err != nil {
		return err
	}
	for _, n := range nodes {
		err := poll(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			if remains, _ := n.client.Remains(ctx); remains.Ready && remains.AwaitsRestore { // one that is silent serves nothing
				return fmt.Errorf("%s has not caught up", n.ID)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	fmt.Fprintln(out, "The cluster serves again.")
	return nil
}

// askMembers asks the members what they have. The cluster file may be out of date, so the best
// ledger has the last word on who they are.
func askMembers(ctx context.Context, file *clusterfile.File, gone []string) (nodes []*remnant, members int) {
	var listed []api.Member
	for _, m := range file.Members {
		listed = append(listed, clusterfile.Describe(m))
	}
	asked := map[api.Member]*remnant{}
	for furthest := uint64(0); ; {
		var asking sync.WaitGroup
		nodes = nil
		for _, m := range listed {
			if slices.Contains(gone, m.ID) {
				continue
			}
			if asked[m] == nil {
				n := &remnant{Member: m, client: file.Client(m.URL, file.RecoveryKey())}
				asked[m] = n
				asking.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, probeTimeout)
					defer cancel()
					n.remains, n.err = n.client.Remains(ctx)
				})
			}
			nodes = append(nodes, asked[m])
		}
		asking.Wait()
		before := furthest
		for _, n := range nodes {
			if n.remains.LogIndex > furthest && len(n.remains.Members) > 0 {
				furthest, listed = n.remains.LogIndex, n.remains.Members
			}
		}
		if furthest == before {
			return nodes, len(listed)
		}
	}
}

func printRemnants(out io.Writer, nodes []*remnant) {
	for _, n := range nodes {
		switch {
		case n.err != nil:
			fmt.Fprintf(out, "%-6s no answer: %v\n", n.ID, n.err)
		case n.remains.LogIndex == 0:
			fmt.Fprintf(out, "%-6s empty\n", n.ID)
		default:
			fmt.Fprintf(out, "%-6s %s, %s saved, log entry %d of history %s\n",
				n.ID, count(n.remains.Titles, "title"), count(int(n.remains.SavedSegments), "segment"), n.remains.LogIndex, n.remains.History)
		}
	}
}

// bestSurvivor picks the node to go on from, or says why the cluster must not be forced.
func bestSurvivor(nodes []*remnant, members int) (*remnant, error) {
	if len(nodes) <= members/2 {
		return nil, errors.New("a majority must take part, if only on empty folders")
	}
	best := nodes[0]
	for _, n := range nodes {
		if n.remains.Ready {
			return nil, fmt.Errorf("%s is ready, so the cluster needs no recovery", n.ID)
		}
		if min(n.remains.LogIndex, best.remains.LogIndex) > 0 && n.remains.History != best.remains.History {
			return nil, fmt.Errorf("%s and %s have different histories: name the nodes to give up in --without", best.ID, n.ID)
		}
		if n.remains.LogIndex > best.remains.LogIndex {
			best = n
		}
	}
	if silent := slices.IndexFunc(nodes, func(n *remnant) bool { return n.err != nil }); silent >= 0 {
		return nil, fmt.Errorf("%s may have the best ledger: start it, or name it in --without", nodes[silent].ID)
	}
	return best, nil
}
