//go:build linux

// Command benchmarks repeats wick's published measurements. Each scenario starts its own cluster from the
// binary under test, plays viewers against it, prints its figures last, and cleans up.
package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/measure/check"
	"github.com/wick-cluster/wick/internal/measure/record"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "benchmarks:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "benchmarks", Short: "Repeat wick's published measurements",
		Example:       "  go build ./cmd/wick && go run ./bench/benchmarks peak --tier machine",
		SilenceErrors: true, SilenceUsage: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	for _, s := range scenarios {
		cmd := &cobra.Command{Use: s.name, Short: s.about, Args: cobra.NoArgs}
		var given setup
		given.addFlags(cmd.Flags())
		cmd.RunE = func(cmd *cobra.Command, _ []string) error {
			o, err := resolve(s, &given, cmd.Flags())
			if err != nil {
				return err
			}
			if o.Seed == 0 {
				o.Seed = uint64(rand.Uint32())
			}
			o.out = cmd.OutOrStdout()
			if given.scale != 0 || given.timeScale != 0 {
				o.printf("scaled     size × %g, time × %g", cmp.Or(given.scale, 1), cmp.Or(given.timeScale, 1))
			}
			return s.run(cmd.Context(), o)
		}
		root.AddCommand(cmd)
	}
	root.AddCommand(plotCommand(), reportCommand())
	return root
}

func reportCommand() *cobra.Command {
	var asked setup
	report := &cobra.Command{
		Use: "report SCENARIO RECORD...", Short: "Judge one run from the records of its machines", Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == args[0] })
			if i < 0 {
				return fmt.Errorf("there is no scenario %q", args[0])
			}
			o, err := resolve(scenarios[i], &asked, cmd.Flags())
			if err != nil {
				return err
			}
			rec, err := record.Load(args[1:]...)
			if err != nil {
				return err
			}
			o.out = cmd.OutOrStdout()
			_, err = o.printRun(*rec, check.Record(rec, check.Options{}))
			return err
		},
	}
	report.Flags().DurationVar(&asked.episodeLasts, "episode", 0, "as the run had it")
	return report
}
