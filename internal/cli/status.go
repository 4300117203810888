package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
)

// maxRows is the longest table or list that status prints unasked.
const maxRows = 16

// The commands word things as status does.
var names, count, printable = attention.Names, attention.Count, attention.Printable

func statusCommand() *cobra.Command {
	var asJSON, everyNode bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster",
		Long: `Show the cluster: its coordinator, load and storage, then anything that needs attention.
A large cluster is shown by host.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&everyNode, "all", false, "list every node, worker and problem, however many")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		client.Patience = 0 // a node that can't check the token says so at once
		cluster, err := client.Health(cmd.Context())
		if err != nil {
			return err
		}
		if asJSON {
			return printStatusJSON(cmd.OutOrStdout(), cluster)
		}
		printSummary(cmd.OutOrStdout(), cluster)
		printProblems(cmd.OutOrStdout(), cluster, everyNode)
		printTable(cmd.OutOrStdout(), cluster, everyNode)
		if !everyNode || cluster.Workers == 0 {
			return nil
		}
		workers, err := client.Workers(cmd.Context())
		printWorkers(cmd.OutOrStdout(), workers)
		return err
	})
}

// printStatusJSON gives every field of /api/v1/status its meaning there, so "nodes" is a count.
func printStatusJSON(out io.Writer, c api.Cluster) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(struct {
		api.Cluster
		Nodes   int        `json:"nodes"`
		Members []api.Node `json:"members"`
	}{c, len(c.Nodes), c.Nodes})
}

// load is the sum over some nodes.
type load struct {
	nodes, up, slots int
	busy             api.ByClass
	copies, stored   uint64
}

func sum(nodes []api.Node) (l load) {
	for _, n := range nodes {
		l.nodes++
		l.copies += n.Copies
		if n.Up {
			l.up++
			l.stored += n.Stored
			l.add(n.Slots, n.Busy)
		}
	}
	return l
}

func (l *load) add(slots int, busy api.ByClass) {
	l.slots += slots
	l.busy.Playback += busy.Playback
	l.busy.Lookahead += busy.Lookahead
	l.busy.Prewarm += busy.Prewarm
}

func printSummary(out io.Writer, c api.Cluster) {
	all := sum(c.Nodes)
	all.add(c.Fleet.Slots, c.Fleet.Busy)
	line := func(label, format string, args ...any) {
		fmt.Fprintf(out, "%-13s%s\n", label, fmt.Sprintf(format, args...))
	}
	line("Coordinator", "%s, epoch %d (as %s knows it)", cmp.Or(c.Coordinator, "none"), c.Epoch, c.Node)
	if c.Partial == "" {
		line("Nodes", "%d of %d up, on %s", c.NodesUp, len(c.Nodes), count(len(attention.GroupBy(c.Nodes, hostOf)), "host"))
		if c.Zones != nil {
			line("Zones", "%s", describeZones(c.Zones))
		}
		if c.Workers > 0 {
			line("Workers", "%d, with %s in service", c.Workers, count(c.Fleet.Slots, "slot"))
		}
		if len(c.Shares) > 0 {
			line("Shares", "%s", describeShares(c.Shares))
		}
		line("Slots", "%d, running %s", all.slots, describeClasses(all.busy))
		line("Queued", "%s; %s out", describeClasses(c.Queued), count(c.Leases, "lease"))
		line("Viewers", "need %.0f%% of the slots", 100*c.Need)
		if c.Fleet.SlotsWanted > 0 {
			line("Wanted", "%s, for every viewer to get the whole ladder", count(c.Fleet.SlotsWanted, "slot"))
		}
		if c.Fleet.Carries != nil {
			audience := describeAudience(*c.Fleet.Carries)
			if c.UnderReplicated > 0 { // the figure takes every recorded segment to have a copy
				audience = "after repair, " + audience
			}
			line("Could carry", "%s", audience)
		}
		if all.stored > 0 {
			line("Stored", "%s on the disks that are up", attention.Bytes(int64(all.stored)))
		}
		if room := c.Room; room.Lasts > 0 {
			line("Room", "%.1f GB for new copies, which lasts %s at the viewers' pace", float64(room.Bytes)/1e9, attention.Span(time.Duration(room.Lasts)*time.Second))
		} else if room.Bytes > 0 {
			line("Room", "%.1f GB for new copies", float64(room.Bytes)/1e9)
		}
	} else {
		line("Nodes", "%d, in unknown state", len(c.Nodes))
	}
	line("Catalogue", "%s, %s saved", count(c.Titles, "title"), count(int(c.SavedSegments), "segment"))
	if b := c.Backups; b != nil && b.Last.IsZero() {
		line("Backup", "none yet, to %s", printable(b.Location))
	} else if b != nil {
		line("Backup", "%s ago, %s, in %s", attention.Span(time.Duration(b.Age)*time.Second), attention.Bytes(b.Bytes), printable(b.Location))
	}
	if len(c.Prepared) > 0 {
		line("Prepared", "%s", describePrepared(c.Prepared))
	}
	if c.Room.Evicted > 0 {
		line("Archive", "has the only copy of %s", count(int(c.Room.Evicted), "segment"))
	}
	if c.Deleting != nil {
		line("Deleting", "%s", describeDeleting(c.Deleting, false))
	}
	if len(c.LostFolders) > 0 {
		line("Lost", "folders of %s, which may have copies of deleted titles", names(c.LostFolders, false))
	}
	if len(c.Warming) > 0 {
		line("Warming", "%s", names(c.Warming, false))
	}
	if c.Profile != (api.Profile{Burn: 1, BytesScale: 1}) {
		line("Emulated", "burn %v, bytes-scale %v", c.Profile.Burn, c.Profile.BytesScale)
	}
	if !c.Profile.Prices.Standard() {
		line("Prices", "%s", c.Profile.Prices)
	}
}

func describeAudience(a api.Audience) string {
	about := func(viewers int) string {
		if viewers >= api.MostViewers {
			return "any number"
		}
		unit := 1
		for viewers/unit >= 100 { // only two digits mean anything
			unit *= 10
		}
		return fmt.Sprint("about ", viewers/unit*unit)
	}
	if a.WholeLadder >= api.MostViewers {
		return "as many viewers as its network can, since its slots could make all that is unsaved as they come"
	}
	return fmt.Sprintf("%s viewers with the whole ladder, or %s with none refused, if they come over 20 minutes", about(a.WholeLadder), about(a.NoneRefused))
}

func describeClasses(n api.ByClass) string {
	return fmt.Sprintf("%d playback, %d lookahead, %d prewarm", n.Playback, n.Lookahead, n.Prewarm)
}

func printProblems(out io.Writer, c api.Cluster, all bool) {
	problems := attention.List(c, all)
	if len(problems) == 0 {
		fmt.Fprintln(out, "\nNothing needs attention.")
		return
	}
	if !all && len(problems) > maxRows {
		problems = append(problems[:maxRows], fmt.Sprintf("and %d more (see --all)", len(problems)-maxRows))
	}
	fmt.Fprintf(out, "\nAttention:\n  %s\n", strings.Join(problems, "\n  "))
}

func printTable(out io.Writer, c api.Cluster, everyNode bool) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	const columns = "SLOTS\tPLAYBACK\tLOOKAHEAD\tPREWARM\tCOPIES"
	cells := func(l load) string {
		return fmt.Sprintf("%d\t%d\t%d\t%d\t%d", l.slots, l.busy.Playback, l.busy.Lookahead, l.busy.Prewarm, l.copies)
	}
	switch hosts := attention.GroupBy(c.Nodes, hostOf); {
	case everyNode || len(c.Nodes) <= maxRows:
		fmt.Fprintf(table, "\nNODE\tHOST\tSTATE\t%s\tURL\n", columns)
		for _, n := range c.Nodes {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", n.ID, hostInZone(n), stateOf(c, n), cells(sum([]api.Node{n})), n.URL)
		}
	case len(hosts) <= maxRows && c.Partial == "":
		fmt.Fprintf(table, "\nHOST\tUP\t%s\n", columns)
		for _, nodes := range hosts {
			l := sum(nodes)
			fmt.Fprintf(table, "%s\t%d/%d\t%s\n", hostInZone(nodes[0]), l.up, l.nodes, cells(l))
		}
	default:
		fmt.Fprintln(table, "\nAdd --all to list every node.")
	}
}

func printWorkers(out io.Writer, workers []api.Worker) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nWORKER\tHOST\tSTATE\tSLOTS\tPLAYBACK\tLOOKAHEAD\tPREWARM")
	for _, w := range workers {
		state := "up"
		if w.Fault != "" {
			state = "faulty"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\n", w.ID, printable(w.Host), state, w.Slots, w.Busy.Playback, w.Busy.Lookahead, w.Busy.Prewarm)
	}
}

func stateOf(c api.Cluster, n api.Node) string {
	switch {
	case c.Partial != "":
		return "unknown"
	case !n.Up:
		return "down"
	case n.Draining:
		return "draining"
	case n.Fault != "":
		return "faulty"
	case n.ID == c.Coordinator:
		return "coordinator"
	}
	return "up"
}

func hostOf(n api.Node) string { return n.Host }
