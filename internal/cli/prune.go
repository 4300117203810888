package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
)

const defaultIdle = "90d"

func pruneCommand() *cobra.Command {
	var yes bool
	var p pruning
	cmd := &cobra.Command{
		Use:   "prune [ID...] --yes",
		Short: "Drop the copies of titles that nobody watches",
		Long: `Drop the copies of the named titles, or of all that have expired or are idle. Their hashes stay, so they
play on with the same bytes, which are encoded again when a viewer asks. Repair and prewarm leave them alone, and
nothing in the archive is erased. With --idle, other titles lose the quick tracks that a prepared ladder has replaced.

A title that was warmed, or may not encode to the same bytes again, keeps its copies and is named. If that is one
that you have named, the command fails.`,
		Example: "  wick catalog prune --idle 90d --dry-run\n  wick catalog prune t00001 --yes",
	}
	cmd.Flags().StringVar(&p.request.Idle, "idle", "", "only titles with no play, import or release for this `TIME` (default "+defaultIdle+" if no title is named)")
	cmd.Flags().BoolVar(&p.request.DryRun, "dry-run", false, "say what would be dropped, without the trial encodes, and change nothing")
	cmd.Flags().BoolVar(&yes, "yes", false, "confirm that the titles will need their sources again")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !yes && !p.request.DryRun {
			return errors.New("a pruned title needs its source to play: add --yes, or --dry-run to see what would go")
		}
		return nil
	}
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) (err error) {
		p.client, p.out = client, cmd.OutOrStdout()
		if len(ids) > 0 {
			err = p.prune(cmd.Context(), distinct(ids))
		} else {
			p.request.Idle = cmp.Or(p.request.Idle, defaultIdle)
			err = p.pruneAll(cmd.Context())
		}
		if err == nil || p.titles > 0 {
			verb := map[bool]string{false: "Pruned", true: "Would prune"}[p.request.DryRun]
			fmt.Fprintf(p.out, "%s %s, and %s of copies.\n", verb, count(p.titles, "title"), attention.Bytes(p.bytes))
		}
		if err == nil && len(ids) > 0 && p.passedOver > 0 && !p.request.DryRun {
			return fmt.Errorf("passed over %s", count(p.passedOver, "title"))
		}
		return err
	})
}

// pruning is one run of the command.
type pruning struct {
	client  *api.Client
	request api.PruneRequest
	out     io.Writer

	titles, passedOver int
	bytes              int64
}

func (p *pruning) pruneAll(ctx context.Context) error {
	for after, retried := "", false; ; {
		page, err := p.client.Titles(ctx, after, api.MaxPruned)
		if err != nil {
			return err
		}
		ids := make([]string, len(page.Titles))
		for i, title := range page.Titles {
			ids[i] = title.ID
		}
		err = p.prune(ctx, ids)
		if api.HasStatus(err, http.StatusNotFound) && !retried { // one was deleted since it was listed
			retried = true
			continue
		}
		if err != nil || page.Next == "" {
			return err
		}
		after, retried = page.Next, false
	}
}

func (p *pruning) prune(ctx context.Context, ids []string) error {
	for p.request.IDs = range slices.Chunk(ids, api.MaxPruned) {
		for len(p.request.IDs) > 0 {
			done, err := p.client.Prune(ctx, p.request)
			if err != nil {
				return err
			}
			p.report(done)
			p.request.IDs = p.request.IDs[min(max(1, done.Examined), len(p.request.IDs)):]
		}
	}
	return nil
}

func (p *pruning) report(done api.Pruned) {
	for _, title := range done.Titles {
		what := map[bool]string{true: " of its replaced quick tracks"}[title.OnlyQuick]
		fmt.Fprintf(p.out, "%s: %s%s, %s\n", printable(title.ID), count(title.Segments, "segment"), what, attention.Bytes(title.Bytes))
		p.titles, p.bytes = p.titles+1, p.bytes+title.Bytes
	}
	for _, title := range done.PassedOver {
		fmt.Fprintf(p.out, "%s: passed over, since %s\n", printable(title.ID), printable(title.Reason))
		p.passedOver++
	}
}
