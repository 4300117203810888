package main

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/estimate"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

const (
	mostEstimatedViewers = 500_000
	largestSample        = 100
)

func estimateCommand() *cobra.Command {
	var (
		viewers, sampleSize, slots int
		asJSON                     bool
	)
	audience := estimate.Evening()
	cmd := &cobra.Command{
		Use:   "estimate CATALOGUE --viewers N",
		Short: "Measure a sample of your masters, and print the cluster that an audience needs",
		Long: `Encodes a few segments of some masters on this machine, and works out the nodes, disk and
bandwidth for the peak of a first evening, when nothing is saved yet. It needs no cluster.
CATALOGUE is a CSV file or a folder. Run it on the kind of machine that your nodes will be.`,
		Example: "  wick estimate films.csv --viewers 25000",
		Args:    cobra.ExactArgs(1),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case viewers < 1 || viewers > mostEstimatedViewers:
			return fmt.Errorf("give --viewers, from 1 to %d", mostEstimatedViewers)
		case sampleSize < 1 || sampleSize > largestSample:
			return fmt.Errorf("--sample must be 1 to %d", largestSample)
		case slots < 1:
			return errors.New("--slots must be at least 1")
		}
		audience.Viewers = float64(viewers)
		if err := audience.Validate(); err != nil {
			return err
		}
		rows, err := readMasters(cmd, args[0])
		if err != nil {
			return err
		}
		progress := func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }
		costs, err := estimate.Measure(cmd.Context(), estimate.Sample(rows, sampleSize), progress)
		if err != nil {
			return err
		}
		result, err := estimate.For(audience, rows, costs, slots)
		if err != nil {
			return err
		}
		return printFigures(cmd, estimateReport{result, viewers, slots}, asJSON)
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&viewers, "viewers", 0, "`number` watching at once, at the peak")
	flags.IntVar(&slots, "slots", 10, "slots on each node")
	flags.IntVar(&sampleSize, "sample", 8, "masters to measure; each is read whole")
	flags.Float64Var(&audience.Zipf, "zipf", audience.Zipf, "exponent of the titles' popularity; a lower one needs more nodes")
	flags.DurationVar(&audience.Session, "session", audience.Session, "mean length of a session")
	flags.Float64Var(&audience.Deep, "deep", audience.Deep, "share of viewers who buffer as hls.js ships")
	flags.BoolVar(&asJSON, "json", false, "print the figures as JSON")
	return cmd
}

// readMasters gives a catalogue's rows, with relative sources resolved.
func readMasters(cmd *cobra.Command, path string) ([]catalog.Row, error) {
	in, err := readCatalog(cmd.Context(), path, cmd.InOrStdin(), false)
	if err != nil {
		return nil, err
	}
	if in.Prefix != "" {
		return nil, errors.New("only a cluster can list a bucket: give a CSV file whose sources are in it")
	}
	rows, err := catalog.Parse(bytes.NewReader(in.CSV))
	for i, row := range rows {
		isRelative := row.Source != "" && !filepath.IsAbs(row.Source) && !strings.Contains(row.Source, "://")
		if isRelative {
			rows[i].Source = filepath.Join(in.Base, row.Source)
		}
	}
	return rows, err
}

type estimateReport struct {
	*estimate.Estimate
	Viewers    int `json:"viewers"`
	SlotsANode int `json:"slots_a_node"`
}

func (r estimateReport) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-16s%s\n", label, fmt.Sprintf(format, args...))
	}
	si := func(value float64, unit string) string { return humanize.SIWithDigits(value, 1, unit) }
	segment := func(name string, c estimate.Cost) {
		line("  "+name, "%.2f CPU seconds, %s", c.CPU, si(8*c.Bytes/media.SegmentLength.Seconds(), "bit/s"))
	}
	fleet := func(name string, f estimate.Fleet) {
		line("  "+name, "%s: %s of %d, with one to spare", count(f.Slots, "slot"), count(f.Nodes, "node"), r.SlotsANode)
	}
	fmt.Fprintf(&b, "A segment of 4 s, measured on %d of %s (%.0f hours in all)\n", r.Costs.Masters, count(r.Titles, "title"), r.Hours)
	for tier, rung := range media.Ladder {
		segment(rung.String(), r.Costs.Video[tier])
	}
	segment("cheapest", r.Costs.Cheapest)
	segment("audio", r.Costs.Audio)
	fmt.Fprintf(&b, "A first evening with %s, when nothing is saved\n", count(r.Viewers, "viewer"))
	fleet("full quality", r.FullQuality)
	fleet("no refusals", r.NoRefusal)
	line("  disk", "%s in the busiest hour, at most", si(r.DiskAnHour, "B"))
	line("  network", "%s from the sources, %s to viewers", si(r.SourceBits, "bit/s"), si(r.ViewerBits, "bit/s"))
	fmt.Fprintf(&b, "Encoding everything beforehand takes up to %.0f core-hours, and %s of disk.\n", math.Ceil(r.AllCoreHours), si(r.AllDisk, "B"))
	fmt.Fprintf(&b, "To emulate these masters, give wick up --prices %s\n", r.Costs.PriceList())
	return b.String()
}
