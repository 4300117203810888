package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func checkCommand() *cobra.Command {
	var offline, asJSON bool
	var opts check.Options
	cmd := remoteCommand(&cobra.Command{
		Use:   "check RECORD...",
		Short: `Hold a record of "wick bench" against the five promises`,
		Long: `Holds what the viewers of "wick bench" saw against the five promises, and then audits the cluster:
each sampled segment must be recorded with the hash that viewers got and two holders, on different
hosts unless only one was live, and must still be served with those bytes. Give the records of all
shards of one run.

Nothing that the cluster says of itself excuses a late start or a refusal. If you injected faults,
state them with --down, --cut-off, --slow and --no-majority, as times since the run began. State changes of
the catalogue with --withdrawn and --replaced: each must hold on every connected node within 2 s.
Add --taken-down from the moment at which a takedown returned: no node at all may serve the title then.

A start gets a cold start's 3 s only if a lookup found its segment unsaved. Where the record can't tell
whether a start was late, or which of two shards' events came first, the verdict is UNDECIDED.
The exit status is 1 if a promise was broken.`,
		Args: cobra.MinimumNArgs(1),
	}, func(cmd *cobra.Command, paths []string, client *api.Client) error {
		if opts.Sample < 1 {
			return errors.New("--sample must be at least 1; --offline skips the audit")
		}
		rec, err := record.Load(paths...)
		if err != nil {
			return err
		}
		if err := opts.Validate(rec); err != nil {
			return err
		}
		var result *check.Result
		if offline {
			result = check.Record(rec, opts)
		} else {
			result, err = check.Audit(cmd.Context(), client, rec, opts)
			if err != nil {
				return fmt.Errorf("%w (--offline checks the record alone)", err)
			}
		}
		if err := printFigures(cmd, result, asJSON); err != nil || result.OK() {
			return err
		}
		return fmt.Errorf("%d of the five promises broken", len(result.Broken()))
	})
	flags := cmd.Flags()
	flags.BoolVar(&offline, "offline", false, "check the record alone, with no audit of the cluster")
	flags.IntVar(&opts.Sample, "sample", check.DefaultSample, "most `segments` that the audit looks up")
	for kind, usage := range map[record.StatedKind]string{
		record.Down:       "`NODE=FROM-TO`, such as n3=40s-55s: a time in which a node was dead or paused",
		record.CutOff:     "`NODE=FROM-TO`: a time in which a node was parted from the majority",
		record.NoMajority: "`FROM-TO`, such as 40s-55s: a time in which no majority could work together",
		record.NoRoom:     "`FROM-TO`: a time in which slots or disks were full, so that --no-refusals does not apply",
		record.Slow:       "`FROM-TO`: a time in which disks, links, encoders or sources were slow or failing, so that viewers may stall or get unsaved segments",
		record.Withdrawn:  "`TITLE=FROM-TO`, or TITLE=FROM- for good: a time in which a title, or a revision such as film~1, was withdrawn or deleted",
		record.TakenDown:  "`TITLE=FROM-TO`, or TITLE=FROM- for good: the time from the return of a takedown until a release was sent",
		record.Replaced:   "`REVISION=FROM-`, such as film~2=40s-: when a new revision was imported",
	} {
		flags.Func(string(kind), usage, func(text string) error {
			stated, err := parseStated(kind, text)
			opts.Stated = append(opts.Stated, stated...)
			return err
		})
	}
	flags.BoolVar(&opts.NoRefusals, "no-refusals", false, "the cluster had room for every viewer, so it may turn none away and shorten no ladder")
	flags.DurationVar(&opts.Lease, "lease", 30*time.Second, "the cluster's read lease, for which viewers who are watching must play on without a majority")
	flags.BoolVar(&opts.Archive, "has-archive", false, "the cluster has an archive, so an archived segment may have no holders; the bucket is not read")
	flags.BoolVar(&opts.Pruned, "pruned", false, "you pruned titles, by command or by prune-after, so a segment may have only its hash")
	flags.Bool("strict", true, "")
	_ = flags.MarkDeprecated("strict", "the check is always strict") // fails only for an unknown flag
	flags.BoolVar(&asJSON, "json", false, "print the verdict as JSON")
	return cmd
}

// parseStated reads a list such as n3=40s-55s,n4=1m-.
func parseStated(kind record.StatedKind, list string) (all []record.Stated, err error) {
	for text := range strings.SplitSeq(list, ",") {
		s, times, example := record.Stated{Kind: kind}, text, "40s-55s"
		if kind != record.NoMajority && kind != record.NoRoom && kind != record.Slow {
			s.Subject, times, _ = strings.Cut(text, "=")
			example = "ID=" + example
		}
		left, right, ok := strings.Cut(times, "-")
		from, fromErr := time.ParseDuration(left)
		to, toErr := time.ParseDuration(cmp.Or(right, left))
		if !ok || fromErr != nil || toErr != nil || to < from {
			return nil, fmt.Errorf("%q is not of the form %s", text, example)
		}
		s.From, s.To = record.TimeOf(from), record.TimeOf(to)
		if right == "" {
			s.To = record.Forever
		}
		all = append(all, s)
	}
	return all, nil
}
