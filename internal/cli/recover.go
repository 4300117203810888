package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/survey"
)

const (
	// restartPatience is how long a silent node is asked again, since one that accepts a loss restarts.
	restartPatience = 3 * time.Second
	recoverTimeout  = 10 * time.Minute
	awaitsRestore   = `serves no media until "wick ledger restore", or "wick recover --no-backup" if there is no backup`
	readOnce        = `The cluster reads their disks once, when they answer, and takes over only takedowns of titles and named tokens.`
)

// recovery is one run of "wick recover".
type recovery struct {
	cmd                     *cobra.Command
	choice                  survey.Choice
	accept, noBackup, serve bool
	off, ignore             []string
	found                   *survey.Survey
}

func recoverCommand() *cobra.Command {
	var path string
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
and revocations. If there is no backup, say so with --no-backup, now or later. If nothing as new as
the backup has survived, repeat the takedowns since it was made, and then run this with --serve.`,
		Args: cobra.NoArgs,
	}
	r, flags := &recovery{cmd: cmd}, cmd.Flags()
	flags.StringVar(&path, "cluster", "", "cluster `FILE`")
	flags.BoolVar(&r.accept, "accept-loss", false, "give up whatever only the lost folders held")
	flags.StringSliceVar(&r.choice.Members, "members", nil, "the members from now on, by `ID`; those that do not answer are given up")
	flags.StringSliceVar(&r.choice.Without, "without", nil, "go on without these nodes, by `ID`; they may only return with nothing but segments/")
	flags.StringSliceVar(&r.off, "off", nil, "like --without, for nodes that are switched off and so serve no viewer, by `ID`")
	flags.StringSliceVar(&r.ignore, "ignore", nil, "take no takedowns from these nodes that are no members any more, by `ID`")
	flags.BoolVar(&r.noBackup, "no-backup", false, "serve media again without a restore")
	flags.BoolVar(&r.serve, "serve", false, "serve media again after a restore, since the takedowns after the backup have been repeated")
	requireFlags(cmd, "cluster")
	cmd.MarkFlagsMutuallyExclusive("serve", "no-backup")
	cmd.MarkFlagsMutuallyExclusive("serve", "accept-loss")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		file, err := clusterfile.LoadOperators(path)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), recoverTimeout)
		defer cancel()
		r.choice.Without = append(r.choice.Without, r.off...)
		r.found, err = survey.Take(ctx, file, r.choice, restartPatience)
		if err != nil {
			return err
		}
		return r.run(ctx)
	}
	return cmd
}

func (r *recovery) run(ctx context.Context) error {
	out, found := r.cmd.OutOrStdout(), r.found
	printRemnants(out, found.Nodes)
	onlySettles := !r.accept && len(r.off)+len(r.ignore) > 0
	for _, n := range found.Present() {
		hasStepsLeft := n.Remains.AwaitsRestore || r.serve || onlySettles
		if n.Remains.Ready && hasStepsLeft {
			return r.finish(ctx, n, "The cluster is recovered already.")
		}
	}
	best, err := found.Best()
	if err != nil {
		return err
	}
	if len(found.LeftOut) > 0 {
		fmt.Fprintf(out, "Left out, and so no longer trusted: %s. %s\n", names(found.LeftOut, false), readOnce)
	}
	if !r.accept {
		from := "the ledger of " + best.ID
		if best.Remains.LogIndex == 0 {
			from = "an empty ledger"
		}
		return fmt.Errorf("nothing was changed: add --accept-loss to go on from %s, with the members %s", from, names(survey.IDs(found.Members), false))
	}
	if len(found.GivenUp) > 0 {
		fmt.Fprintf(out, "Giving up %s. Takedowns wait until their read leases have run out.\n", names(found.GivenUp, false))
	}
	if !found.UnderWay() { // or else it joins that recovery
		if err := best.Client.AcceptLoss(ctx, found.Members, len(found.GivenUp) > 0); err != nil {
			return err
		}
	}
	if err := awaitReady(ctx, r.cmd.ErrOrStderr(), found); err != nil {
		return err
	}
	best.Remains.AwaitsRestore = true
	return r.finish(ctx, best, "The cluster is recovered.")
}

// finish takes the steps that follow the start of the new history, through a node that is ready.
func (r *recovery) finish(ctx context.Context, through *survey.Node, recovered string) error {
	through.Client.Patience = patience
	// Once the others are revoked, a repeat of the command would take them for removed, so this comes first.
	absent, err := r.accountForNodes(ctx, through)
	if err == nil && through.Remains.AwaitsRestore {
		err = revokeOthers(ctx, r.found, through)
	}
	opens := r.noBackup || r.serve
	if err == nil && opens {
		err = r.reopen(through)
		if err == nil {
			absent, err = r.accountForNodes(r.cmd.Context(), through) // since that may have settled some
		}
	}
	if err != nil {
		return err
	}
	remains, err := through.Client.Remains(r.cmd.Context())
	if err != nil {
		return err
	}
	out := r.cmd.OutOrStdout()
	printLines(out, absent.Warnings())
	switch {
	case remains.AwaitsServe != nil:
		fmt.Fprintln(out, remains.AwaitsServe.Advice())
	case remains.AwaitsRestore:
		fmt.Fprintf(out, "%s It %s.\n", recovered, awaitsRestore)
	default:
		fmt.Fprintln(out, "The cluster serves again.")
	}
	return nil
}

func (r *recovery) accountForNodes(ctx context.Context, through *survey.Node) (api.AbsentNodes, error) {
	known := api.AbsentNodesRequest{Heard: r.found.Heard, Off: r.off, Ignore: r.ignore}
	for _, n := range r.found.Present() {
		if n.Remains.Ready && n.Remains.History == through.Remains.History {
			known.Ready = append(known.Ready, n.ID)
		}
	}
	absent, err := through.Client.AccountForNodes(ctx, known)
	if api.HasStatus(err, http.StatusNotFound) || api.HasStatus(err, http.StatusUnauthorized) { // the last release lacks the route
		return absent, nil
	}
	return absent, err
}

// revokeOthers ends the certificates of all nodes that are no members of the recovered cluster.
func revokeOthers(ctx context.Context, found *survey.Survey, through *survey.Node) error {
	through.Client.Patience = patience
	err := through.Client.RevokeOthers(ctx, found.Newest, found.Joins)
	if api.HasStatus(err, http.StatusUnauthorized) { // release 0.4 lacks the route, and all of its machines have the secret
		return nil
	}
	return err
}

// reopen returns once every node that is ready serves media. The cluster first lists its archive, which may be of
// any size, so that has no time limit.
func (r *recovery) reopen(through *survey.Node) (err error) {
	cmd := r.cmd
	var result api.ReopenResult
	if r.serve {
		err = through.Client.ServeAgain(cmd.Context())
	} else {
		result, err = through.Client.Reopen(cmd.Context())
	}
	if err != nil {
		return err
	}
	if result.Unsearched != "" {
		fmt.Fprintf(cmd.OutOrStdout(), "Some archived segments may not be found: %s. Mend that, make a backup, and restore it.\n", result.Unsearched)
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), recoverTimeout)
	defer cancel()
	for _, n := range r.found.Present() {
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
