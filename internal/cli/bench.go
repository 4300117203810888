package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/measure/bench"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// benchFlags are the flags that are not fields of bench.Config.
type benchFlags struct {
	mix                 []float64
	shard, startAt, out string
	warmOnly, asJSON    bool
}

func benchCommand() *cobra.Command {
	c, f := bench.Realistic(), &benchFlags{}
	cmd := remoteCommand(&cobra.Command{
		Use:   "bench",
		Short: "Play simulated viewers against a cluster, and report start times and stalls",
		Long: `Plays simulated viewers against every node of a cluster, hashes all that they get, prints the
figures, and writes a record for "wick check". The viewers cause real encodes, which stay saved.

Give --viewers, or --load to have their number solved for. With both, and --fold, it is the
warm head that is solved for. With neither, the load is 0.5.`,
		Example: `  wick bench --load 0.5 --ramp 20s --duration 1m
  wick bench --viewers 25000 --load 0.8 --fold 10
  wick bench --viewers 200 --televisions 0.7
  wick bench --premiere 3000 --ramp 0s --duration 30s`,
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		if err := f.apply(cmd, &c); err != nil {
			return err
		}
		if f.warmOnly {
			return bench.Warm(cmd.Context(), client, c)
		}
		return runBench(cmd, client, c, f)
	})
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Float64Var(&c.Viewers, "viewers", 0, "`number` watching at once, on average")
	flags.Float64Var(&c.Load, "load", 0, "offered load to solve for, such as 0.8")
	flags.IntVar(&c.Fold, "fold", 0, "warm this many top titles first, and fold the head's plays onto them")
	flags.IntVar(&c.Head, "head", 0, "ranks in the warm head (default: solved for, or the fold)")
	flags.DurationVar(&c.Ramp, "ramp", c.Ramp, "time in which the audience builds up; left out of the figures")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "time measured, after the ramp")
	flags.DurationVar(&c.Rise, "rise", 0, "grow the audience evenly from nobody over this time, as on an evening; give --ramp 0s to measure it all")
	flags.Uint64Var(&c.Seed, "seed", 0, "seed of the viewers' script (default: a fresh one)")
	flags.DurationVar(&c.Session, "session", c.Session, "mean length of a session")
	flags.DurationVar(&c.Buffer, "buffer", c.Buffer, "how far ahead a player fetches")
	flags.Float64Var(&c.Deep, "deep", c.Deep, "share of viewers who buffer as hls.js ships: 60 MB, and at most ten minutes")
	flags.Float64Var(&c.Ticketless, "ticketless", c.Ticketless, "share of viewers who carry no ticket and ignore steering")
	flags.BoolVar(&c.MidSegment, "mid-segment", c.MidSegment, "resumes and seeks land anywhere in a segment")
	flags.Float64Var(&c.Zipf, "zipf", c.Zipf, "exponent of the titles' popularity")
	flags.Float64Var(&c.Misranked, "misranked", 0, "share of titles whose true popularity is not the catalogue's")
	flags.Float64SliceVar(&f.mix, "mix", nil, "`weights` of 360p, 480p, 720p and 1080p (default 10,15,35,40)")
	flags.Float64Var(&c.Resume, "resume", c.Resume, "share of sessions that start in mid-title")
	flags.Lookup("resume").DefValue = "a third"
	flags.Float64Var(&c.Seeks, "seeks", c.Seeks, "mean seeks a session")
	flags.Float64Var(&c.Switches, "switches", c.Switches, "mean rendition switches a session")
	flags.StringVar((*string)(&c.Players), "players", string(c.Players), "how viewers choose renditions: fixed, or adapting like hls.js, shaka, or mixed for half of each")
	flags.Float64Var(&c.Line, "line", c.Line, "an adapting viewer's line, as a multiple of the bitrate that it wants")
	flags.Float64Var(&c.Impatient, "impatient", 0, "share of viewers who give up any request after 4 s, drop that variant, and fail when none is left")
	flags.Float64Var(&c.Televisions, "televisions", 0, "share of viewers who want the top rung, watch for 20 minutes and ignore steering, such as 0.7")
	flags.Float64Var(&c.Resting, "resting", 0, "share of the other viewers who fill their buffer to 50 s, and rest until 15 s are left")
	flags.Float64Var(&c.Fast, "fast", 0, "share of the other viewers who play at twice the speed")
	flags.IntVar(&c.Downloads, "downloads", 0, "`number` of clients beside the viewers, who each download a title in five lanes")
	flags.Float64Var(&c.Preloads, "preloads", 0, "`number` of clients a second who load one title's multivariant playlist, and leave")
	flags.StringVar(&c.Front, "front", "", "send viewers through the load balancer or cache at this `URL`")
	flags.BoolVar(&c.CMCD, "cmcd", false, "send CMCD headers")
	flags.IntVar(&c.Premiere.Viewers, "premiere", 0, "`viewers` in a crowd that starts one title")
	flags.DurationVar(&c.Premiere.At, "premiere-at", c.Premiere.At, "when the crowd begins to come, after the ramp")
	flags.DurationVar(&c.Premiere.Over, "premiere-over", c.Premiere.Over, "time in which the crowd comes")
	flags.StringVar((*string)(&c.Premiere.Title), "premiere-title", "", "the crowd's title `ID` (default: import a new one, which stays)")
	flags.BoolVar(&c.Premiere.Roams, "premiere-roams", false, "the crowd resumes and seeks like other viewers")
	flags.StringVar(&f.shard, "shard", "0/1", "play share `i/n` of the script, from 0; needs --seed and --start-at")
	flags.StringVar(&f.startAt, "start-at", "", "begin the ramp at this `TIME`, in Unix seconds or RFC 3339; shards go by the nodes' clocks")
	flags.BoolVar(&f.warmOnly, "warm-only", false, "warm the fold and stop")
	flags.StringVar(&f.out, "record", "", "write the record to `FILE` (default wick-bench-SEED-SHARD.rec)")
	flags.BoolVar(&f.asJSON, "json", false, "print the figures as JSON")
	cmd.AddCommand(benchReportCommand())
	return cmd
}

func (f *benchFlags) apply(cmd *cobra.Command, c *bench.Config) error {
	if f.mix != nil && copy(c.Mix[:], f.mix) != max(len(c.Mix), len(f.mix)) {
		return errors.New("--mix takes four weights, such as 10,15,35,40")
	}
	if _, err := fmt.Sscanf(f.shard+"\n", "%d/%d\n", &c.Shard, &c.Shards); err != nil {
		return fmt.Errorf("--shard %q is not of the form 0/4", f.shard)
	}
	if unix, err := strconv.ParseInt(f.startAt, 10, 64); err == nil {
		c.StartAt = time.Unix(unix, 0)
	} else {
		c.StartAt, err = time.Parse(time.RFC3339, f.startAt)
		if err != nil && f.startAt != "" {
			return fmt.Errorf("--start-at %q is neither Unix seconds nor like 2030-01-02T20:00:00Z", f.startAt)
		}
	}
	if !cmd.Flags().Changed("seed") {
		if c.Shards > 1 {
			return errors.New("shards need a common --seed")
		}
		c.Seed = uint64(rand.Uint32())
	}
	if c.Viewers == 0 && c.Load == 0 && c.Premiere.Viewers == 0 {
		c.Load = 0.5
	}
	c.Progress = func(line string) { fmt.Fprintln(cmd.ErrOrStderr(), line) }
	return c.Validate()
}

func runBench(cmd *cobra.Command, client *api.Client, c bench.Config, f *benchFlags) error {
	path := cmp.Or(f.out, fmt.Sprintf("wick-bench-%d-%d.rec", c.Seed, c.Shard))
	// A bad path should fail now, not after the run; and a failed run should leave an older record alone.
	partial := path + ".partial"
	if err := os.WriteFile(partial, nil, 0o666); err != nil {
		return fmt.Errorf("can't write the record: %w", err)
	}
	defer os.Remove(partial)
	rec, err := bench.Run(cmd.Context(), client, c)
	if err != nil {
		return err
	}
	err = rec.Save(partial)
	if err == nil {
		err = os.Rename(partial, path)
	}
	if err == nil {
		c.Progress("wrote " + path)
	}
	return errors.Join(err, printFigures(cmd, bench.Summarize(rec), f.asJSON))
}

func benchReportCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "report RECORD...",
		Short: "Print the figures of a run from the records of its shards",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			rec, err := record.Load(paths...)
			if err != nil {
				return err
			}
			return printFigures(cmd, bench.Summarize(rec), asJSON)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the figures as JSON")
	return cmd
}

func printFigures(cmd *cobra.Command, figures fmt.Stringer, asJSON bool) error {
	if asJSON {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(figures)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), figures)
	return err
}
