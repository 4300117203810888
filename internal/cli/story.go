package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/story"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/hls"
)

const timeOfDay = "15:04:05.000"

func storyCommand() *cobra.Command {
	var everyRequest, asJSON bool
	cmd := &cobra.Command{
		Use:   "story [VIEWER]",
		Short: "Say why a viewer waited",
		Long: `Gather one viewer's requests from the access logs of all nodes, and say when it waited or was refused, and why.

VIEWER is a ticket, a URL that has one, the "viewer" of a line in the log, a subject, a CMCD session id, or an IP
address. Without one, list the viewers who have lately been late, stalled or refused. Times are in UTC.`,
		Example: "  wick story\n  wick story 3f9c01d27a44 --requests",
		Args:    cobra.MaximumNArgs(1),
	}
	cmd.Flags().BoolVar(&everyRequest, "requests", false, "also list every request")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		out := cmd.OutOrStdout()
		if len(args) == 0 {
			return listTroubledViewers(cmd, client, asJSON)
		}
		told, err := client.Story(cmd.Context(), story.NameOf(args[0]))
		if err != nil {
			return err
		}
		if asJSON {
			return json.NewEncoder(out).Encode(told)
		}
		defer printLines(cmd.ErrOrStderr(), told.Gaps)
		if len(told.Requests) == 0 {
			return fmt.Errorf("no access log has a request of %.100q", args[0])
		}
		printStory(out, told)
		if everyRequest {
			return printRequests(out, told.Requests)
		}
		return nil
	})
}

func listTroubledViewers(cmd *cobra.Command, client *api.Client, asJSON bool) error {
	out := cmd.OutOrStdout()
	troubled, err := client.TroubledViewers(cmd.Context())
	if err != nil {
		return err
	}
	if asJSON {
		return json.NewEncoder(out).Encode(troubled)
	}
	defer printLines(cmd.ErrOrStderr(), troubled.Gaps)
	if len(troubled.Viewers) == 0 {
		fmt.Fprintln(out, "The logs have no viewer who was late, stalled or refused.")
		return nil
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "VIEWER\tTITLE\tLAST\tLATE\tSTALLS\tREFUSALS")
	for _, v := range troubled.Viewers {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\n", printable(v.Viewer), printable(v.Title), v.Last.Format(time.DateTime), v.Late, v.Stalls, v.Refusals)
	}
	return table.Flush()
}

func printStory(out io.Writer, told api.Story) {
	// list prints the different values that the requests have of something.
	list := func(label string, valueOf func(accesslog.Entry, media.Key) string) {
		var values []string
		for _, r := range told.Requests {
			file, _ := hls.ParsePath(r.Path)
			values = append(values, valueOf(r, file.Key))
		}
		values = slices.DeleteFunc(distinct(values), func(value string) bool { return value == "" })
		if len(values) > 0 {
			fmt.Fprintf(out, "%-9s %s\n", label, printable(names(values, false)))
		}
	}
	list("Viewer", func(r accesslog.Entry, _ media.Key) string { return r.Viewer })
	list("Subject", func(r accesslog.Entry, _ media.Key) string { return r.Subject })
	list("Session", func(r accesslog.Entry, _ media.Key) string { return r.Session })
	list("Address", func(r accesslog.Entry, _ media.Key) string { return r.Address })
	list("Player", func(r accesslog.Entry, _ media.Key) string { return r.Agent })
	list("Title", func(_ accesslog.Entry, key media.Key) string { return string(key.Title.Base()) })
	list("Tracks", func(r accesslog.Entry, key media.Key) string {
		if r.Start == "" {
			return ""
		}
		return key.Rendition.String()
	})
	list("Nodes", func(r accesslog.Entry, _ media.Key) string { return r.Node })
	first, last := told.Requests[0], told.Requests[len(told.Requests)-1]
	fmt.Fprintf(out, "%-9s %d, from %s to %s UTC\n\n", "Requests", len(told.Requests), first.Time.Format(time.DateTime), last.Time.Format(time.DateTime))

	for _, f := range told.Findings {
		fmt.Fprintf(out, "%s  %s\n", f.Time.Format(timeOfDay), printable(f.Text))
	}
	if len(told.Findings) == 0 {
		fmt.Fprintln(out, "No request was late or refused.")
	}
}

func printRequests(out io.Writer, requests []accesslog.Entry) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nTIME\tNODE\tSTATUS\tWAIT MS\tSEND MS\tNOTE\tPATH")
	for _, r := range requests {
		note := cmp.Or(r.Reason, r.Start)
		if r.Left {
			note = "left"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%.0f\t%s\t%s\n", r.Time.Format(timeOfDay), r.Node, r.Status, r.Wait, r.Send, note, printable(r.Path))
	}
	return table.Flush()
}
