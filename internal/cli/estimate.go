package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/estimate"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	mostEstimatedViewers = 500_000
	largestSample        = 100
)

func estimateCommand() *cobra.Command {
	var (
		viewers, sampleSize, slots int
		asJSON                     bool
		saved                      float64
		kept                       string
		ladders                    []string
	)
	audience := estimate.Evening()
	cmd := &cobra.Command{
		Use:   "estimate CATALOGUE --viewers N",
		Short: "Measure a sample of your masters, and print the cluster that an audience needs",
		Long: `Encodes a few segments of some masters on this machine, and works out the nodes, disk and
bandwidth for the peak of a first evening, when nothing is saved yet, or with --saved of a later one. It needs no cluster.
CATALOGUE is a CSV file, a folder or s3://BUCKET/PREFIX. Run it on the kind of machine that your nodes will be.`,
		Example: "  wick estimate films.csv --viewers 25000 --measurements costs.json\n  wick estimate films.csv --viewers 25000 --measurements costs.json --saved 0.3 --televisions 0.7",
		Args:    cobra.ExactArgs(1),
	}
	ignored := addIgnoreColumnFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case viewers < 1 || viewers > mostEstimatedViewers:
			return fmt.Errorf("give --viewers, from 1 to %d", mostEstimatedViewers)
		case sampleSize < 1 || sampleSize > largestSample:
			return fmt.Errorf("--sample must be 1 to %d", largestSample)
		case !(saved >= 0 && saved <= 1):
			return errors.New("--saved must be from 0 to 1")
		case slots < 1:
			return errors.New("--slots must be at least 1")
		}
		audience.Viewers = float64(viewers)
		if err := audience.Validate(); err != nil {
			return err
		}
		rows, err := readMasters(cmd, args[0], *ignored)
		if err != nil {
			return err
		}
		profiles, err := defineProfiles(ladders, rows)
		if err != nil {
			return err
		}
		progress := func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }
		sample := estimate.Sample(rows, sampleSize)
		costs, err := estimate.Kept(kept, sample, profiles, progress, func() (*estimate.Costs, error) {
			return estimate.Measure(cmd.Context(), sample, profiles, progress)
		})
		if err != nil {
			return err
		}
		result, err := estimate.Later(audience, rows, costs, slots, saved)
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
	flags.StringArrayVar(&ladders, "profile", nil, "define a profile that the catalogue names, as `NAME=RUNGS`, such as cinema=240,720,source")
	flags.StringVar(&kept, "measurements", "", "`FILE` that keeps the measurements, so that the next question needs no encodes")
	flags.Float64Var(&saved, "saved", 0, "share of the catalogue's hours that is saved already, the most popular titles first")
	flags.Float64Var(&audience.Televisions, "televisions", 0, "share of viewers who want the top rung and watch for 20 minutes, such as 0.7")
	flags.Float64Var(&audience.Zipf, "zipf", audience.Zipf, "exponent of the titles' popularity; a lower one needs more nodes")
	flags.DurationVar(&audience.Session, "session", audience.Session, "mean length of a session")
	flags.Float64Var(&audience.Deep, "deep", audience.Deep, "share of viewers who buffer as hls.js ships")
	flags.BoolVar(&asJSON, "json", false, "print the figures as JSON")
	return cmd
}

// readMasters gives a catalogue's rows, with relative sources resolved.
func readMasters(cmd *cobra.Command, path string, ignored []string) ([]catalog.Row, error) {
	in, err := readCatalog(cmd.Context(), path, cmd.InOrStdin(), false, ignored)
	if err != nil {
		return nil, err
	}
	if in.Prefix != "" {
		listing, err := listBucket(cmd.Context(), in.Prefix)
		if err != nil {
			return nil, err
		}
		in.CSV = listing.CSV
	}
	rows, err := catalog.Parse(bytes.NewReader(in.CSV), ignored...)
	for i, row := range rows {
		if row.KeepsMedia {
			return nil, errors.New(`the catalogue has neither a "duration" nor a "source" column`)
		}
		isRelative := row.Source != "" && !filepath.IsAbs(row.Source) && !strings.Contains(row.Source, "://")
		if isRelative {
			rows[i].Source = filepath.Join(in.Base, row.Source)
		}
	}
	return rows, err
}

// listBucket gives the catalogue of the videos under a prefix.
func listBucket(ctx context.Context, prefix string) (catalog.Listing, error) {
	sources := source.NewLibrary(source.Config{})
	defer sources.Close()
	prefix = strings.TrimSuffix(prefix, "/") + "/"
	locations, err := sources.List(ctx, prefix)
	if err != nil {
		return catalog.Listing{}, err
	}
	return catalog.FromPrefix(prefix, locations, func(location string) ([]byte, error) {
		return sources.ReadStart(ctx, location, catalog.MaxPlaylistBytes)
	})
}

// defineProfiles reads the values of --profile, and checks that they define every profile that a row names.
func defineProfiles(definitions []string, rows []catalog.Row) (map[string]profile.Profile, error) {
	profiles := map[string]profile.Profile{"": {}, profile.Standard: {}}
	for _, definition := range definitions {
		name, rungs, _ := strings.Cut(definition, "=")
		ladder, err := profile.ParseLadder(rungs)
		if err := cmp.Or(profile.CheckName(name), err); err != nil {
			return nil, fmt.Errorf("--profile %.80q: %w", definition, err)
		}
		if _, defined := profiles[name]; defined {
			return nil, fmt.Errorf("--profile: %s is defined already", name)
		}
		profiles[name] = profile.Profile{Name: name, Rungs: ladder.String()}
	}
	for _, row := range rows {
		if _, defined := profiles[row.Profile]; !defined {
			return nil, fmt.Errorf("%s has the profile %s: give its ladder, as in --profile %[2]s=240,720,source", row.ID, row.Profile)
		}
	}
	return profiles, nil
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
	if r.SavedTitles == 0 {
		fmt.Fprintf(&b, "A first evening with %s, when nothing is saved\n", count(r.Viewers, "viewer"))
	} else {
		fmt.Fprintf(&b, "An evening with %s, when %s of disk hold the top %s\n", count(r.Viewers, "viewer"), si(r.SavedDisk, "B"), count(r.SavedTitles, "title"))
	}
	fleet("full quality", r.FullQuality)
	fleet("no refusals", r.NoRefusal)
	line("  disk", "%s in the busiest hour, at most", si(r.DiskAnHour, "B"))
	line("  network", "%s from the sources, %s to viewers", si(r.SourceBits, "bit/s"), si(r.ViewerBits, "bit/s"))
	fmt.Fprintf(&b, "Encoding everything beforehand takes up to %.0f core-hours, and %s of disk.\n", math.Ceil(r.AllCoreHours), si(r.AllDisk, "B"))
	fmt.Fprintln(&b, "A prepared ladder adds, for each hour of a title")
	for _, p := range r.Prepared {
		line("  "+p.Form, "about %.1f idle core-hours, and %s of disk, or %s with an archive", p.CoreHours, si(p.Disk, "B"), si(p.DiskWithArchive, "B"))
	}
	fmt.Fprintf(&b, "To emulate these masters, give wick up --prices %s\n", r.Costs.PriceList())
	return b.String()
}
