package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
)

const (
	listedAtFirst = 50
	// titlesAtOnce keeps each request to a second or so, though its titles are wholly saved films.
	titlesAtOnce = 2000
	// mostByDisk is the largest page that a node gives.
	mostByDisk = 50_000
)

func listCommand() *cobra.Command {
	var listing api.Listing
	var asCSV bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List titles, with what they take of the disks",
		Long: `List titles with their state, how much of them is saved, the bytes of their copies, and when a node
last sent video of them. The most popular come first, or with --sort disk the largest.

--csv writes all of them as a catalogue that can be imported again. It has no passwords.`,
		Example: "  wick catalog list --sort disk\n  wick catalog list --state expired --csv > expired.csv",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().StringVar(&listing.Sort, "sort", "popularity", "`ORDER`: popularity, or disk")
	cmd.Flags().StringVar(&listing.State, "state", "", "only titles in this `STATE`: "+strings.Join(api.States, ", "))
	cmd.Flags().IntVar(&listing.Limit, "limit", 0, fmt.Sprintf("the most titles to list, or 0 for all (default %d, and all with --csv)", listedAtFirst))
	cmd.Flags().BoolVar(&asCSV, "csv", false, "write a catalogue")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		if listing.Limit < 0 {
			return fmt.Errorf("--limit is %d, and can't be negative", listing.Limit)
		}
		if !asCSV && !cmd.Flags().Changed("limit") {
			listing.Limit = listedAtFirst
		}
		out := cmd.OutOrStdout()
		add, finish := titleTable(out)
		if asCSV {
			export := catalog.NewExport(out)
			add, finish, out = export.Add, export.Close, cmd.ErrOrStderr()
		}
		last, err := eachListed(cmd.Context(), client, listing, add)
		if err != nil {
			return err
		}
		if err := finish(); err != nil {
			return err
		}
		if last.DiskBytes > 0 {
			fmt.Fprintf(out, "All titles take %s of the disks.\n", attention.Bytes(last.DiskBytes))
		}
		if last.Next != "" {
			fmt.Fprintln(out, "There are more titles: --limit 0 lists them all.")
		}
		if len(last.Unreached) > 0 {
			fmt.Fprintf(out, "The last plays leave out those at %s, which did not answer.\n", names(last.Unreached, false))
		}
		return nil
	})
}

// eachListed visits the titles of a listing, whose Limit may be 0 for all. It gives the last page.
func eachListed(ctx context.Context, client *api.Client, l api.Listing, visit func(api.Title)) (page api.TitlePage, err error) {
	left, atOnce := cmp.Or(l.Limit, math.MaxInt), titlesAtOnce
	if l.Sort == api.ByDisk && left > mostByDisk {
		return sortHere(ctx, client, l, visit)
	} else if l.Sort == api.ByDisk {
		atOnce = left
	}
	var unreached []string
	for more := true; more; more = page.Next != "" && left > 0 {
		l.After, l.Limit = page.Next, min(left, atOnce)
		page, err = client.TitlesWithUsage(ctx, l)
		if err != nil {
			return page, err
		}
		for _, title := range page.Titles {
			visit(title)
		}
		left -= len(page.Titles)
		unreached = slices.Compact(slices.Sorted(slices.Values(append(unreached, page.Unreached...))))
	}
	page.Unreached = unreached
	return page, nil
}

// sortHere orders more titles by size than a node does.
func sortHere(ctx context.Context, client *api.Client, l api.Listing, visit func(api.Title)) (api.TitlePage, error) {
	var all []*api.Title
	last, err := eachListed(ctx, client, api.Listing{State: l.State}, func(t api.Title) { all = append(all, &t) })
	if err != nil {
		return last, err
	}
	slices.SortStableFunc(all, func(a, b *api.Title) int { return cmp.Compare(b.Usage.DiskBytes, a.Usage.DiskBytes) })
	for _, title := range all[:min(len(all), cmp.Or(l.Limit, len(all)))] {
		visit(*title)
	}
	return last, nil
}

func titleTable(out io.Writer) (add func(api.Title), finish func() error) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tSTATE\tSAVED\tDISK\tLAST PLAY\tNAME")
	return func(t api.Title) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", t.ID, strings.Join(catalog.States(t), ", "), percent(t.Usage.SavedShare),
			attention.Bytes(t.Usage.DiskBytes), ago(t.Usage.LastPlayed), printable(t.Name))
	}, table.Flush
}

// percent gives 0% and 100% only for nothing and for all.
func percent(share float64) string {
	if share > 0 && share < 0.01 {
		return "<1%"
	}
	return fmt.Sprintf("%.0f%%", math.Floor(100*share))
}

func ago(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return attention.Span(max(0, time.Since(t))) + " ago"
}

func showCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{Use: "show ID", Short: "Show a title's source, tracks, size and health", Args: cobra.ExactArgs(1)}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		title, err := client.TitleWithUsage(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		if asJSON {
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(title)
		}
		printTitle(cmd.OutOrStdout(), title)
		return printTracksSaved(cmd.OutOrStdout(), title)
	})
}

func printTitle(out io.Writer, t api.Title) {
	line := func(applies bool, label, format string, args ...any) {
		if applies {
			fmt.Fprintf(out, "%-11s%s\n", label, printable(fmt.Sprintf(format, args...)))
		}
	}
	line(true, "Title", "%s", t.ID)
	line(t.Name != "", "Name", "%s", t.Name)
	line(true, "State", "%s", strings.Join(catalog.States(t), ", "))
	line(!t.AvailableFrom.IsZero(), "From", "%s", t.AvailableFrom.Format(time.RFC3339))
	line(!t.AvailableUntil.IsZero(), "Until", "%s", t.AvailableUntil.Format(time.RFC3339))
	line(true, "Revision", "%d", t.Revision)
	line(t.LiveRevision != 0, "On air", "revision %d", t.LiveRevision)
	line(len(t.Revisions) > 1, "Kept", "revisions %s", strings.Trim(fmt.Sprint(t.Revisions), "[]"))
	line(true, "Length", "%v", time.Duration(t.Duration*float64(time.Second)).Round(time.Second))
	line(true, "Popularity", "%v", t.Popularity)
	line(true, "Source", "%s", cmp.Or(t.Source, "none: it is a stand-in"))
	for _, location := range t.Locations {
		line(location != t.Source, "Also at", "%s", location)
	}
	line(t.Profile != "", "Profile", "%s", t.Profile)
	for _, key := range t.Keys {
		line(true, "Key", "%s for %s, under %s", key.KID, key.Tracks, key.Scheme)
	}
	line(true, "Saved", "%s", percent(t.Usage.SavedShare))
	line(true, "Disk", "%s, in both copies of all revisions", attention.Bytes(t.Usage.DiskBytes))
	line(t.Usage.ArchiveBytes > 0, "Archive", "%s", attention.Bytes(t.Usage.ArchiveBytes))
	line(t.Usage.PrunedSegments > 0, "Pruned", "%s", count(t.Usage.PrunedSegments, "segment"))
	line(true, "Last play", "%s", ago(t.Usage.LastPlayed))
	line(true, "Health", "%s", strings.TrimSuffix(t.Health.State+": "+t.Health.Reason, ": "))
}

func printTracksSaved(out io.Writer, t api.Title) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSAVED\tTRACK")
	for _, track := range t.Tracks {
		marks, counts := t.Saved[track.Rendition]
		name := track.Rendition
		if track.Kind != "video" {
			name = describeTrack(track)
		}
		if counts {
			fmt.Fprintf(table, "%d of %d\t%s\n", strings.Count(marks, "1"), len(marks), printable(name))
		}
	}
	for _, ladder := range t.Prepared {
		state := map[bool]string{true: ", and offered"}[ladder.Offered]
		if ladder.SavedSegments > 0 {
			fmt.Fprintf(table, "%d of %d\tprepared in %s%s\n", ladder.SavedSegments, ladder.Segments, printable(ladder.Form), state)
		}
	}
	return table.Flush()
}
