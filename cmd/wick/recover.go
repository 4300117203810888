package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/operate/survey"
)

const (
	// restartPatience is how long a silent node is asked again, since one that accepts a loss restarts.
	restartPatience = 3 * time.Second
	recoverTimeout  = 10 * time.Minute
	awaitsRestore   = `serves no media until "wick ledger restore", or "wick recover --no-backup" if there is no backup`
	handInFolders   = `Takedowns that only they know of are lost, until you start a node from "wick join" on the segments/ of one that knows.`
)

func recoverCommand() *cobra.Command {
	var (
		path             string
		accept, noBackup bool
		choice           survey.Choice
	)
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Go on after a majority of nodes lost their folders",
		Long: `A cluster heals by itself once a majority of its nodes are up with their folders. Until then it
waits, because the survivors may lack segments that were saved. Run this if no such majority can return.

Start every node, the lost ones on empty folders, and run this to see what is left. With
--accept-loss, the cluster goes on from the best surviving ledger, or from nothing if none survives.
It asks every node that the file or any node has heard of, and is safe to repeat at any moment.

The members are the cluster file's, with the joins and removals that the best ledger knows of. If
that is wrong, name them in --members. A majority of them must run, if only on empty folders.

It then serves no media until "wick ledger restore", since that ledger may lack withdrawals, deletions
and revocations. If there is no backup, say so with --no-backup, now or later.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&path, "cluster", "", "cluster `FILE`")
	cmd.Flags().BoolVar(&accept, "accept-loss", false, "give up whatever only the lost folders held")
	cmd.Flags().StringSliceVar(&choice.Members, "members", nil, "the members from now on, by `ID`; those that do not answer are given up")
	cmd.Flags().StringSliceVar(&choice.Without, "without", nil, "go on without these nodes, by `ID`; they may only return with nothing but segments/")
	cmd.Flags().BoolVar(&noBackup, "no-backup", false, "serve media again without a restore")
	requireFlags(cmd, "cluster")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		file, err := clusterfile.LoadOperators(path)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), recoverTimeout)
		defer cancel()
		found, err := survey.Take(ctx, file, choice, restartPatience)
		if err != nil {
			return err
		}
		out, nodes := cmd.OutOrStdout(), found.Present()
		printRemnants(out, found.Nodes)
		if i := slices.IndexFunc(nodes, func(n *survey.Node) bool { return n.Remains.Ready && n.Remains.AwaitsRestore }); i >= 0 {
			if err := revokeOthers(ctx, found, nodes[i]); err != nil {
				return err
			}
			if noBackup {
				return reopen(cmd, nodes[i], nodes)
			}
			fmt.Fprintf(out, "The cluster is recovered already. It %s.\n", awaitsRestore)
			return nil
		}
		best, err := found.Best()
		if err != nil {
			return err
		}
		if len(found.LeftOut) > 0 {
			fmt.Fprintf(out, "Left out, and so no longer trusted: %s. %s\n", names(found.LeftOut, false), handInFolders)
		}
		if !accept {
			return fmt.Errorf("nothing was changed: add --accept-loss to go on from the ledger of %s, with the members %s", best.ID, names(survey.IDs(found.Members), false))
		}
		if len(found.GivenUp) > 0 {
			fmt.Fprintf(out, "Giving up %s. Takedowns wait until their read leases have run out.\n", names(found.GivenUp, false))
		}
		if err := goOn(ctx, cmd.ErrOrStderr(), found, best); err != nil {
			return err
		}
		if noBackup {
			return reopen(cmd, best, nodes)
		}
		if remains, err := best.Client.Remains(ctx); err == nil && !remains.AwaitsRestore {
			fmt.Fprintln(out, "The cluster serves again.")
			return nil
		}
		fmt.Fprintf(out, "The cluster is recovered. It %s.\n", awaitsRestore)
		return nil
	}
	return cmd
}

// goOn returns once the nodes that take part are ready. It joins a recovery that is under way.
func goOn(ctx context.Context, notes io.Writer, found *survey.Survey, best *survey.Node) error {
	if !found.UnderWay() {
		if err := best.Client.AcceptLoss(ctx, found.Members, len(found.GivenUp) > 0); err != nil {
			return err
		}
	}
	if err := awaitReady(ctx, notes, found); err != nil {
		return err
	}
	return revokeOthers(ctx, found, best)
}

// revokeOthers ends the certificates of all nodes that are no members of the recovered cluster.
func revokeOthers(ctx context.Context, found *survey.Survey, through *survey.Node) error {
	through.Client.Patience = patience
	err := through.Client.RevokeOthers(ctx, found.Newest)
	if api.HasStatus(err, http.StatusUnauthorized) { // release 0.4 lacks the route, and all of its machines have the secret
		return nil
	}
	return err
}

// reopen returns once every node that is ready serves media. The cluster first lists its archive, which may be of
// any size, so that has no time limit.
func reopen(cmd *cobra.Command, through *survey.Node, nodes []*survey.Node) error {
	through.Client.Patience = patience
	result, err := through.Client.Reopen(cmd.Context())
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	if result.Unsearched != "" {
		fmt.Fprintf(out, "Some archived segments may not be found: %s. Mend that, make a backup, and restore it.\n", result.Unsearched)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), recoverTimeout)
	defer cancel()
	for _, n := range nodes {
		err := poll(ctx, func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			if remains, _ := n.Client.Remains(ctx); remains.Ready && remains.AwaitsRestore { // one that is silent serves nothing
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

func printRemnants(out io.Writer, nodes []*survey.Node) {
	for _, n := range nodes {
		switch {
		case n.Err != nil:
			fmt.Fprintf(out, "%-6s no answer: %v\n", n.ID, n.Err)
		case n.Remains.LogIndex == 0:
			fmt.Fprintf(out, "%-6s empty\n", n.ID)
		default:
			fmt.Fprintf(out, "%-6s %s, %s saved, log entry %d of history %s\n",
				n.ID, count(n.Remains.Titles, "title"), count(int(n.Remains.SavedSegments), "segment"), n.Remains.LogIndex, n.Remains.History)
		}
	}
}
