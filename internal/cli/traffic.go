package cli

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
)

func trafficCommand() *cobra.Command {
	var hours, days int
	cmd := &cobra.Command{
		Use:   "traffic",
		Short: "Show the viewers, and the bytes sent and read, by the hour",
		Long: `Show what the nodes sent to viewers and CDNs, and what they read from sources, in this machine's time
zone. The viewers are the mean number whom no CDN served. The nodes keep two months.`,
		Example: "  wick traffic\n  wick traffic --days 31",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().IntVar(&hours, "hours", 24, "how many hours to show")
	cmd.Flags().IntVar(&days, "days", 0, "show so many days instead")
	cmd.MarkFlagsMutuallyExclusive("hours", "days")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		heading, layout := "HOUR", "Mon 2006-01-02 15:04"
		if cmd.Flags().Changed("days") {
			now := time.Now()
			midnight := time.Date(now.Year(), now.Month(), now.Day()-days+1, 0, 0, 0, 0, time.Local)
			heading, layout, hours = "DAY", "Mon 2006-01-02", 1+int(now.Truncate(time.Hour).Sub(midnight)/time.Hour)
		}
		traffic, err := client.Traffic(cmd.Context(), hours)
		if err != nil {
			return err
		}
		printTraffic(cmd.OutOrStdout(), traffic, heading, layout)
		return nil
	})
}

// printTraffic gives one row to the hours that a layout writes alike.
func printTraffic(out io.Writer, traffic api.Traffic, heading, layout string) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(label string, p api.Period) {
		fmt.Fprintf(table, "%s\t%.1f\t%s\t%s\n", label, p.Viewers, attention.Bytes(int64(p.SentBytes)), attention.Bytes(int64(p.SourceBytes)))
	}
	fmt.Fprintf(table, "%s (%s)\tVIEWERS\tSENT\tFROM SOURCES\n", heading, time.Now().Format("MST"))
	labelOf := func(i int) string { return traffic.Hours[i].From.Local().Format(layout) }
	var part, total api.Period
	for i, hour := range traffic.Hours {
		part, total = joinPeriods(part, hour), joinPeriods(total, hour)
		if i == len(traffic.Hours)-1 || labelOf(i+1) != labelOf(i) {
			row(labelOf(i), part)
			part = api.Period{}
		}
	}
	row("In all", total)
	table.Flush()
	now := traffic.Now
	megabits := func(bytes uint64) float64 { return 8e-6 * float64(bytes) / now.Seconds }
	fmt.Fprintf(out, "\nIn the last minute: %.1f viewers, %.1f Mbit/s sent, %.1f Mbit/s from sources.\n", now.Viewers, megabits(now.SentBytes), megabits(now.SourceBytes))
	if len(traffic.Unreached) > 0 {
		fmt.Fprintf(out, "All of this leaves out %s, which did not answer.\n", names(traffic.Unreached, false))
	}
}

func joinPeriods(a, b api.Period) api.Period {
	seconds := a.Seconds + b.Seconds
	return api.Period{
		Seconds: seconds, Viewers: (a.Viewers*a.Seconds + b.Viewers*b.Seconds) / seconds,
		SentBytes: a.SentBytes + b.SentBytes, SourceBytes: a.SourceBytes + b.SourceBytes,
	}
}
