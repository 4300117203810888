package cli

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	removeRounds = 3
	// sweepPatience is how long a removal waits for drained nodes to delete any more of their spare copies.
	sweepPatience = 30 * time.Second
	// roomPatience is how long a drain may stand still for want of room, which an eviction or a deletion may be making.
	roomPatience = 30 * time.Second
)

func drainCommand() *cobra.Command {
	var cancel bool
	cmd := &cobra.Command{
		Use:   "drain ID...",
		Short: "Move nodes' copies and work to the others",
		Long: `Give the nodes no more encodes or copies, move the copies that they hold to the others, and
return once they hold none. They stay members, and go on serving viewers.`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().BoolVar(&cancel, "cancel", false, "put the nodes back in service")
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		if cancel {
			return forEach(cmd, ids, "%s is back in service.\n", client.Undrain)
		}
		if err := drain(cmd, client, ids); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Drained %s.\n", names(ids, true))
		return nil
	})
}

func removeCommand() *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "remove ID...",
		Short: "Drain nodes, then take them out of the cluster",
		Long: `Drain the nodes, dead or alive, and take them out of the cluster once they hold no copy.
A removed node stops, and its folder can then be deleted. Its id is never used again.

Its certificate ends with it. A forced removal also rotates the signing keys, which the node's folder has.`,
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().BoolVar(&force, "force", false, "remove nodes that are down at once; repair replaces their copies afterwards")
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		if err := avoid(cmd.Context(), client, ids); err != nil {
			return err
		}
		// All rounds share one place, so a cancellation of the drain stops the removal too.
		client, err := client.Placed(cmd.Context())
		if err != nil {
			return err
		}
		asked := len(ids)
		defer func() {
			if len(ids) < asked {
				adviseAfterRemoval(cmd, client, force)
			}
		}()
		// An interrupted command may have removed some already. No drain would take them.
		cluster, err := client.Cluster(cmd.Context())
		if err != nil {
			return err
		}
		for _, id := range slices.Clone(ids) {
			if slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return n.ID == id }) {
				continue
			}
			if err := client.RemoveNode(cmd.Context(), id, force); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Removed %s.\n", id)
			ids = slices.DeleteFunc(ids, func(other string) bool { return other == id })
		}
		if len(ids) == 0 {
			return nil
		}
		// A copy that was on its way as the drain ended holds up the removal for another round.
		var refused error // in the round before
		for round := 1; ; round++ {
			if !force {
				if err := drain(cmd, client, ids); err != nil {
					return err
				}
				if err := awaitSweeps(cmd, client, ids); err != nil {
					return err
				}
			}
			for ; len(ids) > 0; ids = ids[1:] {
				err = client.RemoveNode(cmd.Context(), ids[0], force)
				if err != nil {
					break
				}
				fmt.Fprintf(cmd.OutOrStdout(), "Removed %s.\n", ids[0])
				refused = nil
			}
			// A removal that takes its own mark back overtakes its repeat. A cancellation would have ended the drain.
			if refused != nil && api.HasStatus(err, http.StatusPreconditionFailed) {
				return refused
			}
			refused = err
			if force || round == removeRounds || !api.HasStatus(err, http.StatusConflict) {
				return err
			}
		}
	})
}

// adviseAfterRemoval says what the operator has left to do.
func adviseAfterRemoval(cmd *cobra.Command, client *api.Client, forced bool) {
	if forced {
		fmt.Fprintln(cmd.ErrOrStderr(), `A forced removal rotates the signing keys. If a service signs URLs itself, give it the newest from "wick keys list --secrets" within 24 hours.`)
	}
	cluster, _ := client.Cluster(cmd.Context()) // "wick status" gives the same advice
	if len(cluster.RemovedWithSecret) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "The cluster file of %s had the secret, and keeps every right until you run \"wick secret rotate\", and finish that with --grace 0.\n", names(cluster.RemovedWithSecret, true))
	}
}

func forEach(cmd *cobra.Command, ids []string, done string, change func(context.Context, string) error) error {
	for _, id := range ids {
		if err := change(cmd.Context(), id); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), done, id)
	}
	return nil
}

// avoid moves a client to a live node that is not among ids, if there is one.
func avoid(ctx context.Context, client *api.Client, ids []string) error {
	cluster, err := client.Cluster(ctx)
	if err != nil || !slices.Contains(ids, cluster.Node) {
		return err
	}
	for _, n := range cluster.Nodes {
		if n.Up && !slices.Contains(ids, n.ID) {
			client.MoveTo(n.URL)
			break
		}
	}
	return nil
}

// drain marks the nodes, and waits until they hold nothing and run nothing.
func drain(cmd *cobra.Command, client *api.Client, ids []string) error {
	ctx := cmd.Context()
	for i, id := range ids {
		if err := client.Drain(ctx, id); err != nil {
			if i > 0 {
				return fmt.Errorf(`%w (draining so far: %s; "wick drain --cancel" undoes that)`, err, names(ids[:i], true))
			}
			return err
		}
	}
	bar := newProgress(cmd.ErrOrStderr(), "copies moved")
	defer bar.end()
	for most, left, moved := 0, 0, time.Now(); ; {
		cluster, err := stillDraining(ctx, client, ids)
		if err != nil {
			return err
		}
		copies, leases, unrecorded := 0, 0, false
		for _, n := range cluster.Nodes {
			if slices.Contains(ids, n.ID) {
				copies, leases = copies+int(n.Copies), leases+n.Leases
				unrecorded = unrecorded || n.Unrecorded
			}
		}
		most = max(most, copies)
		if copies == 0 && leases == 0 && !unrecorded && cluster.Partial == "" {
			bar.show(most, most)
			return nil
		}
		if copies > 0 {
			bar.show(most-copies, most)
		}
		switch trouble := attention.DrainTrouble(cluster); {
		case copies != left || copies == 0 || trouble == "":
			left, moved = copies, time.Now()
		case time.Since(moved) > roomPatience:
			return fmt.Errorf("%s (the drain goes on)", trouble)
		}
		if !sleep.For(ctx, pollEvery) {
			return fmt.Errorf("%w (the drain goes on)", context.Cause(ctx))
		}
	}
}

// stillDraining gives the cluster's status, and fails if one of the nodes is back in service. A status comes from one
// node's ledger, which may be behind the drain, as after a crash. So that node must say it again once it has caught up.
func stillDraining(ctx context.Context, client *api.Client, ids []string) (api.Cluster, error) {
	for caughtUp := false; ; {
		cluster, err := client.Cluster(ctx)
		inService := slices.IndexFunc(cluster.Nodes, func(n api.Node) bool { return !n.Draining && slices.Contains(ids, n.ID) })
		if err != nil || inService < 0 {
			return cluster, err
		}
		if caughtUp {
			return cluster, fmt.Errorf("the drain of %s was cancelled", cluster.Nodes[inService].ID)
		}
		err = client.CatchUp(ctx)
		caughtUp = err == nil
		if !caughtUp && !api.HasStatus(err, http.StatusServiceUnavailable) { // a drain outlasts an outage
			return cluster, err
		}
	}
}

// awaitSweeps lets drained nodes delete the copies that they have handed on, which no deletion of a title reaches later.
func awaitSweeps(cmd *cobra.Command, client *api.Client, ids []string) error {
	least, fell := uint64(math.MaxUint64), time.Now()
	for {
		cluster, err := stillDraining(cmd.Context(), client, ids)
		if err != nil {
			return err
		}
		var stored uint64
		for _, n := range cluster.Nodes {
			if n.Up && slices.Contains(ids, n.ID) {
				stored += n.Stored
			}
		}
		switch {
		case stored == 0 && cluster.Partial == "":
			return nil
		case stored < least:
			least, fell = stored, time.Now()
		case time.Since(fell) > sweepPatience:
			fmt.Fprintf(cmd.ErrOrStderr(), "Spare copies are left on %s. They stay until you delete the nodes' folders.\n", names(ids, true))
			return nil
		}
		if !sleep.For(cmd.Context(), pollEvery) {
			return context.Cause(cmd.Context())
		}
	}
}
