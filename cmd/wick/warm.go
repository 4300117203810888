package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const pollEvery = 250 * time.Millisecond

func warmCommand() *cobra.Command {
	var wait, cancel bool
	cmd := &cobra.Command{
		Use:   "warm ID...",
		Short: "Put whole titles at the head of prewarm",
		Long: `Put whole titles at the head of prewarm, as before a premiere. It works even with
--prewarm off, and before an embargo ends. Playback still goes first.`,
		Example: "  wick warm t00001 t00002 --wait",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "show progress, and return once every segment is saved")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "take the titles from the head of prewarm again; what is saved stays")
	cmd.MarkFlagsMutuallyExclusive("wait", "cancel")
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		ids = distinct(ids)
		if cancel {
			err := client.CancelWarm(cmd.Context(), ids)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "No longer warming %s.\n", count(len(ids), "title"))
			}
			return err
		}
		if err := client.Warm(cmd.Context(), ids); err != nil {
			return err
		}
		if !wait {
			fmt.Fprintf(cmd.OutOrStdout(), "Warming %s.\n", count(len(ids), "title"))
			return nil
		}
		bar := newProgress(cmd.ErrOrStderr(), "segments saved")
		defer bar.end()
		if err := awaitWarm(cmd.Context(), client, ids, bar); err != nil {
			return fmt.Errorf("%w (the titles stay at the head of prewarm, unless you run this with --cancel)", err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Saved %s.\n", count(len(ids), "title"))
		return nil
	})
}

// distinct drops repeats, and keeps the order.
func distinct(ids []string) []string {
	seen := map[string]bool{}
	return slices.DeleteFunc(ids, func(id string) bool {
		repeated := seen[id]
		seen[id] = true
		return repeated
	})
}

// mendedWithin is how long the cluster may take to notice that a broken title's source is back.
// The proof is an encode, which gives way to all other work.
const mendedWithin = 15 * time.Second

// awaitWarm polls the titles that are not whole yet. It gives up on one that stays broken and gains no segment.
func awaitWarm(ctx context.Context, client *api.Client, ids []string, bar *progress) error {
	type tally struct{ saved, total int }
	tallies := map[string]tally{}
	hopeful := map[string]time.Time{} // when each last gave reason to wait
	for {
		var all tally
		for _, id := range ids {
			t, seen := tallies[id]
			if !seen || t.saved < t.total {
				title, err := client.Title(ctx, id)
				if err != nil {
					return err
				}
				t = (tally{})
				if title.State == api.Withdrawn || title.State == api.Expired {
					return fmt.Errorf("%s is %s", id, title.State)
				}
				for _, marks := range title.Saved {
					t = tally{t.saved + strings.Count(marks, "1"), t.total + len(marks)}
				}
				broken := title.Health != nil && title.Health.State == api.Broken
				if !seen || !broken || t.saved > tallies[id].saved {
					hopeful[id] = time.Now()
				} else if time.Since(hopeful[id]) > mendedWithin {
					return fmt.Errorf("a segment of %s can't be made: %s", id, printable(title.Health.Reason))
				}
				tallies[id] = t
			}
			all = tally{all.saved + t.saved, all.total + t.total}
		}
		bar.show(all.saved, all.total)
		if all.saved == all.total {
			return nil
		}
		if !sleep.For(ctx, pollEvery) {
			return context.Cause(ctx)
		}
	}
}
