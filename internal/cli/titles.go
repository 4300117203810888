package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/internal/sleep"
)

// switchCommand is a command that does one thing to some titles, and says so.
func switchCommand(cmd *cobra.Command, do func(*api.Client, context.Context, []string) error, done string) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		ids = distinct(ids)
		if err := do(client, cmd.Context(), ids); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), done+"\n", count(len(ids), "title"))
		return nil
	})
}

func withdrawCommand() *cobra.Command {
	return switchCommand(&cobra.Command{
		Use:   "withdraw ID...",
		Short: "Stop titles from playing",
		Long: `Stop titles from playing, in all their revisions and under any signature. They are not prewarmed,
and what is saved of them stays. A CDN goes on serving what it holds until its tag title:ID is purged.`,
	}, (*api.Client).Withdraw, "Withdrew %s.")
}

func releaseCommand() *cobra.Command {
	return switchCommand(&cobra.Command{
		Use:   "release ID...",
		Short: "Let withdrawn titles play again",
		Long:  `Let withdrawn titles play again, within the dates that they have.`,
	}, (*api.Client).Release, "Released %s.")
}

func deleteCommand() *cobra.Command {
	var yes, old, wait bool
	var gone []string
	cmd := &cobra.Command{
		Use:   "delete ID... --yes",
		Short: "Delete titles and their bytes",
		Long: `Delete titles for good, with every copy of their segments. Neither repair nor a restored backup
brings them back. Their sources are not touched. "wick status" shows the deletion until the last copy is gone.
docs/titles/takedown.md lists the cases in which a copy or a title outlives it.

No deletion reaches a folder that a node started without, or that left with a node that was removed
while down. So --wait fails until that folder is back, or you say with --folders-gone that it is no more.

An ID such as film~1 deletes only that revision, which must have been replaced.`,
		Example: "  wick catalog delete t00001 --yes\n  wick catalog delete t00002 --old-revisions --yes",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "confirm that this can't be undone")
	cmd.Flags().BoolVar(&old, "old-revisions", false, "delete only the revisions that have been replaced")
	cmd.Flags().BoolVar(&wait, "wait", false, "return once no copy is left, or fail and say what is left and why")
	cmd.Flags().StringSliceVar(&gone, "folders-gone", nil, "confirm for good that the lost folders of these `nodes` are erased or destroyed")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !yes {
			return errors.New(`a deletion can't be undone: add --yes, or use "wick catalog withdraw", which can`)
		}
		return nil
	}
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) (err error) {
		ids, noun := distinct(ids), "title"
		awaited, last := ids, ""
		if old {
			ids, last, err = oldRevisions(cmd.Context(), client, ids, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			for i, id := range awaited { // with the revisions that an earlier run deleted
				awaited[i] = string(media.TitleID(id).Base())
			}
		}
		if old || slices.ContainsFunc(ids, func(id string) bool { return strings.Contains(id, "~") }) {
			noun = "revision"
		}
		if len(ids) > 0 {
			if err := client.Delete(cmd.Context(), ids); err != nil {
				return err
			}
		} else if wait && last != "" { // a repeat has the archive tried again
			if err := client.Delete(cmd.Context(), []string{last}); err != nil && !api.HasStatus(err, http.StatusNotFound) {
				return err
			}
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Deleted %s.\n", count(len(ids), noun))
		for _, node := range gone {
			if err := client.ForgetLostFolders(cmd.Context(), node); err != nil {
				return err
			}
		}
		if !wait {
			return nil
		}
		left, err := awaitErasure(cmd, client)
		if err != nil {
			return err
		}
		failures := remainsOf(left, awaited)
		if old && len(failures) == 0 {
			failures = lostRevisionsOf(cmd.Context(), client, awaited)
		}
		if len(failures) == 0 {
			fmt.Fprintln(cmd.OutOrStdout(), "The last copy is gone from the cluster. wick can't erase snapshots of its disks.")
		}
		return errors.Join(failures...)
	})
}

// oldRevisions also gives one that is deleted already, if any is.
func oldRevisions(ctx context.Context, client *api.Client, ids []string, notes io.Writer) (old []string, last string, err error) {
	for _, id := range ids {
		title, err := client.Title(ctx, string(media.TitleID(id).Base()))
		if err != nil {
			return nil, "", err
		}
		for number := 1; number < title.Revision; number++ {
			if !slices.Contains(title.Revisions, number) {
				last = media.TitleID(title.ID).At(number).Exact()
			}
		}
		for _, number := range slices.Backward(title.Revisions) { // a revision may use the tracks of an older one
			revision := media.TitleID(title.ID).At(number)
			switch {
			case number == title.Revision, number == title.LiveRevision:
			case slices.ContainsFunc(title.Tracks, func(t api.Track) bool { return t.ID == string(revision) }):
				fmt.Fprintf(notes, "%s stays: release 0.4 or older stored its tracks together, and the current revision uses them.\n", revision.Exact())
			default:
				old = append(old, revision.Exact())
			}
		}
	}
	return old, last, nil
}

// awaitErasure waits until all is erased that can be, and gives what is left.
func awaitErasure(cmd *cobra.Command, client *api.Client) (api.Deleting, error) {
	for said := ""; ; {
		left, err := client.Deletions(cmd.Context())
		if err != nil {
			return left, err
		}
		erased := left.Revisions == 0 && !left.Archive
		stuck := len(left.Remains) > 0 && !left.Working
		if erased || stuck {
			return left, nil
		}
		if state := describeDeleting(&left, false); state != said {
			said = state
			fmt.Fprintln(cmd.ErrOrStderr(), "Deleting", state)
		}
		if !sleep.For(cmd.Context(), 4*pollEvery) {
			return left, context.Cause(cmd.Context())
		}
	}
}

func remainsOf(left api.Deleting, ids []string) (failures []error) {
	asked := func(revisions []string) bool {
		return revisions == nil || slices.ContainsFunc(revisions, func(revision string) bool {
			return slices.Contains(ids, revision) || slices.Contains(ids, string(media.TitleID(revision).Base()))
		})
	}
	var archive, lost, nodes []string
	for _, r := range left.Remains {
		if asked(r.Revisions) {
			archive = append(archive, printable(attention.Leftover(r, true)))
		}
	}
	for _, f := range left.Lost {
		if asked(f.Revisions) {
			lost, nodes = append(lost, f.Node+": "+printable(f.Reason)), append(nodes, f.Node)
		}
	}
	if len(archive) > 0 {
		failures = append(failures, fmt.Errorf("no node has a copy, but the archive is not clear, and wick goes on trying:\n%s", strings.Join(archive, "\n")))
	}
	if len(lost) > 0 {
		failures = append(failures, fmt.Errorf("copies may be left in folders that wick can't reach:\n%s\nIf those are erased or destroyed, repeat this with --folders-gone %s",
			strings.Join(distinct(lost), "\n"), strings.Join(distinct(nodes), ",")))
	}
	return failures
}

func lostRevisionsOf(ctx context.Context, client *api.Client, ids []string) (failures []error) {
	for _, id := range distinct(ids) {
		places, err := client.LostRevisionsAt(ctx, id)
		if err != nil {
			return append(failures, err)
		}
		if len(places) > 0 {
			failures = append(failures, fmt.Errorf("a recovery lost a revision of %s, which may be an old one, and its segments are left at %s: "+
				"restore a backup that has it and repeat this, or delete the whole title", id, printable(strings.Join(places, ", "))))
		}
	}
	return failures
}

func describeDeleting(d *api.Deleting, all bool) string {
	switch {
	case len(d.Nodes) == 0 && d.Archive:
		return count(d.Revisions, "revision") + "; copies may be left in the archive"
	case len(d.Nodes) == 0:
		return count(d.Revisions, "revision") + "; only their records are left"
	}
	return fmt.Sprintf("%s; copies may be left on %s", count(d.Revisions, "revision"), names(d.Nodes, all))
}
