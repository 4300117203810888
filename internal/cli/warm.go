package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const pollEvery = 250 * time.Millisecond

func warmCommand() *cobra.Command {
	var wait, cancel, prepared bool
	cmd := &cobra.Command{
		Use:   "warm ID...",
		Short: "Put whole titles at the head of prewarm",
		Long: `Put whole titles at the head of prewarm, as before a premiere. It works even with
--prewarm off, and before an embargo ends. Playback still goes first.

With --prepared it makes the ladders that the titles' profiles prepare. Those take about eight times
as long to make, and their viewers fetch fewer bits.`,
		Example: "  wick warm t00001 t00002 --wait\n  wick warm t00001 --prepared --wait",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "show progress, and return once every segment is saved")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "take the titles from the head of prewarm again; what is saved stays")
	cmd.Flags().BoolVar(&prepared, "prepared", false, "make the prepared ladders, in place of the quick rungs that they replace")
	cmd.MarkFlagsMutuallyExclusive("wait", "cancel")
	cmd.MarkFlagsMutuallyExclusive("prepared", "cancel")
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		ids = distinct(ids)
		if cancel {
			err := client.CancelWarm(cmd.Context(), ids)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "No longer warming %s.\n", count(len(ids), "title"))
			}
			return err
		}
		warm, tallyOf := client.Warm, countSaved
		if prepared {
			warm, tallyOf = client.WarmPrepared, countPrepared
		}
		if err := warm(cmd.Context(), ids); err != nil {
			return err
		}
		if !wait {
			fmt.Fprintf(cmd.OutOrStdout(), "Warming %s.\n", count(len(ids), "title"))
			return nil
		}
		bar := newProgress(cmd.ErrOrStderr(), "segments saved")
		defer bar.end()
		if err := awaitWarm(cmd.Context(), client, ids, tallyOf, bar); err != nil {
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

// tally counts segments.
type tally struct {
	saved, total int
	failure      string // why one of them can't be made
}

func (t tally) plus(other tally) tally {
	return tally{t.saved + other.saved, t.total + other.total, cmp.Or(t.failure, other.failure)}
}

func countSaved(title api.Title) (t tally) {
	for _, marks := range title.Saved {
		t = t.plus(tally{saved: strings.Count(marks, "1"), total: len(marks)})
	}
	t.saved = max(0, t.saved-title.LoneCopies)
	if title.Health != nil && title.Health.State == api.Broken {
		t.failure = cmp.Or(title.Health.Reason, "the title is broken")
	}
	return t
}

// countPrepared counts all that a new viewer is offered once the title's ladders are prepared.
func countPrepared(title api.Title) (t tally) {
	for _, ladder := range title.Prepared {
		if !ladder.Wanted {
			continue
		}
		t = t.plus(tally{ladder.SavedSegments, ladder.Segments, ladder.Failure})
		if ladder.Form == media.SlowH264.String() {
			maps.DeleteFunc(title.Saved, func(name, _ string) bool {
				r, _ := media.ParseRendition(name)
				return r.Kind() == media.Video
			})
		}
	}
	return countSaved(title).plus(t)
}

// describePrepared says what prepared ladders do for viewers.
func describePrepared(shares []api.PreparedShare) string {
	var parts []string
	for _, s := range shares {
		part := fmt.Sprintf("%s for %.0f%% of viewers, which saves about %.0f%% of the bits", s.Form, 100*s.Viewers, 100*s.Saves)
		if s.Form != media.SlowH264.String() {
			part += " where it plays"
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, "; ")
}

// awaitWarm polls the titles that are not whole yet. It gives up on one that stays broken and gains no segment.
func awaitWarm(ctx context.Context, client *api.Client, ids []string, tallyOf func(api.Title) tally, bar *progress) error {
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
				if title.State == api.Withdrawn || title.State == api.Expired {
					return fmt.Errorf("%s is %s", id, title.State)
				}
				t = tallyOf(title)
				if !seen || t.failure == "" || t.saved > tallies[id].saved {
					hopeful[id] = time.Now()
				} else if time.Since(hopeful[id]) > mendedWithin {
					return fmt.Errorf("a segment of %s can't be made: %s", id, printable(t.failure))
				}
				tallies[id] = t
			}
			all = all.plus(t)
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
