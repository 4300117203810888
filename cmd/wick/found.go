package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/operate/survey"
)

const (
	// startPatience is how long "wick found" waits for nodes that do not answer yet.
	startPatience = 30 * time.Second
	foundTimeout  = 5 * time.Minute
)

func foundCommand() *cobra.Command {
	var (
		path   string
		choice survey.Choice
	)
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Begin a new cluster that spans machines",
		Long: `A node on an empty folder can't tell a new cluster from one that it has lost, so it waits. Start the
nodes of a file that "wick init" wrote, and run this once. It returns when they are ready.

It changes nothing if any node has a trace of a cluster. After a loss, use "wick recover" instead.
Machines that --members leaves out can only come in by "wick join", under new ids.
A plain "wick up" founds its cluster by itself.`,
		Example: `  wick found --cluster wick.cluster
  wick found --cluster wick.cluster --without n3`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&path, "cluster", "", "cluster `FILE`")
	cmd.Flags().StringSliceVar(&choice.Members, "members", nil, "the members, by `ID`, of which a majority must run (default the cluster file's, which must all run)")
	cmd.Flags().StringSliceVar(&choice.Without, "without", nil, "don't wait for these members, by `ID`; they may start later")
	requireFlags(cmd, "cluster")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		file, err := clusterfile.LoadOperators(path)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), foundTimeout)
		defer cancel()
		found, err := survey.Take(ctx, file, choice, startPatience)
		if err != nil {
			return err
		}
		founder, err := found.Founder()
		if err != nil {
			return err
		}
		if err := founder.Client.Found(ctx, found.Members...); err != nil {
			return err
		}
		if err := awaitReady(ctx, cmd.ErrOrStderr(), found); err != nil {
			return err
		}
		if len(found.Members) < len(file.Members) { // or "wick join" would give out an id whose first key still works
			if err := revokeOthers(ctx, found, founder); err != nil {
				return err
			}
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The cluster is founded, with %s.\n", count(len(found.Members), "node"))
		return nil
	}
	return cmd
}

// awaitReady waits for the nodes that took part, and names any that are left behind.
func awaitReady(ctx context.Context, notes io.Writer, found *survey.Survey) error {
	stragglers, err := found.AwaitReady(ctx)
	for _, line := range stragglers {
		fmt.Fprintf(notes, "%s. It will join when it can reach the others.\n", printable(line))
	}
	return err
}
