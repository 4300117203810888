package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func leaseCommand() *cobra.Command {
	return remoteCommand(&cobra.Command{
		Use:   "lease [DURATION]",
		Short: "Show or set how long a node serves without a majority",
		Long: `A node answers viewers and tokens only while it holds a read lease, which it renews as long as it
reaches a majority. A withdrawal, deletion or revocation returns once every node has it, or has run out of lease.

So a longer lease keeps saved segments playing for longer in an outage, and makes a takedown wait
as long for a node that is cut off or has just died. The default is 30s. Shortening the lease waits as a takedown does.`,
		Example: "  wick lease\n  wick lease 10m",
		Args:    cobra.MaximumNArgs(1),
	}, func(cmd *cobra.Command, args []string, client *api.Client) error {
		if len(args) == 1 {
			length, err := time.ParseDuration(args[0])
			if err != nil {
				return fmt.Errorf("%q is not a duration such as 30s or 10m", args[0])
			}
			if err := client.SetReadLease(cmd.Context(), length); err != nil {
				return err
			}
		}
		length, err := client.ReadLease(cmd.Context())
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "A read lease lasts %v.\n", length)
		return nil
	})
}

// takedowns are the commands that can wait for a node's read lease to run out.
var takedowns = []string{
	"catalog withdraw", "catalog delete", "catalog protect", "catalog unprotect", "catalog promote", "catalog discard", "catalog track remove",
	"subject revoke", "keys rotate", "token rotate", "token revoke", "ledger restore", "config set", "config unset", "lease",
}

// explainSlowTakedowns has each of them say why, if it takes long.
func explainSlowTakedowns(root *cobra.Command) {
	const slow = 5 * time.Second
	for _, path := range takedowns {
		takedown, _, _ := root.Find(strings.Fields(path)) // a test checks that each exists
		run := takedown.RunE
		takedown.RunE = func(cmd *cobra.Command, args []string) error {
			note := time.AfterFunc(slow, func() {
				fmt.Fprintln(cmd.ErrOrStderr(), "Still waiting. If a node has crashed or is cut off, this returns once its read lease has run out, by default in 30 s.")
			})
			defer note.Stop()
			return run(cmd, args)
		}
	}
}
