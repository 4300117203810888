package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/survey"
)

const (
	// startPatience is how long "wick found" waits for nodes that do not answer yet.
	startPatience = 30 * time.Second
	foundTimeout  = 5 * time.Minute
	// foundsFor is how long a cluster file passes for that of a cluster which has yet to be founded.
	foundsFor = 24 * time.Hour
)

func foundCommand() *cobra.Command {
	var (
		path    string
		choice  survey.Choice
		oldFile bool
	)
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Begin a new cluster that spans machines",
		Long: `A node on an empty folder can't tell a new cluster from one that it has lost, so it waits. Start the
nodes of a file that "wick init" wrote, and run this once. It returns when they are ready.

It changes nothing if any node has a trace of a cluster. After a loss, use "wick recover" instead.
A file that is over a day old may have founded a cluster already, so it needs --old-file.
Machines that --members leaves out can only come in by "wick join", under new ids.
A plain "wick up" founds its cluster by itself.`,
		Example: `  wick found --cluster wick.cluster
  wick found --cluster wick.cluster --without n3`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&path, "cluster", "", "cluster `FILE`")
	cmd.Flags().StringSliceVar(&choice.Members, "members", nil, "the members, by `ID`, of which a majority must run (default the cluster file's, which must all run)")
	cmd.Flags().StringSliceVar(&choice.Without, "without", nil, "don't wait for these members, by `ID`; they may start later")
	cmd.Flags().BoolVar(&oldFile, "old-file", false, "the file is over a day old, but nothing is left of any cluster that it founded")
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
		if !oldFile {
			if err := checkIsNew(path, file); err != nil {
				return err
			}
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

// checkIsNew refuses a file that has had time to found a cluster. The wiped founders of one that has grown look
// like new nodes, and an old copy of the file lists no others to ask. Only the date tells, since no mark reaches a copy.
func checkIsNew(path string, file *clusterfile.File) error {
	if file.Created.IsZero() || time.Since(file.Created) <= foundsFor {
		return nil
	}
	return fmt.Errorf(`%s dates from %s, so it may have founded a cluster that runs on, or has a backup. `+
		`After a loss, run "wick recover --cluster %[1]s". If this cluster is new, repeat the command with --old-file`,
		path, file.Created.Format(time.DateOnly))
}

// awaitReady waits for the nodes that took part, and names any that are left behind.
func awaitReady(ctx context.Context, notes io.Writer, found *survey.Survey) error {
	stragglers, err := found.AwaitReady(ctx)
	for _, line := range stragglers {
		fmt.Fprintf(notes, "%s. It will join when it can reach the others.\n", printable(line))
	}
	return err
}
