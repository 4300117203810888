// Package cli holds the commands of wick: their flags and their output. It is a library so that tests can run them
// inside their own process.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"

	"github.com/spf13/cobra"
)

// Main runs the command that this process was started with. A release build gives its version.
func Main(released string) {
	version = released
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	err := executeRoot(ctx, rootCommand())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "wick:", err)
		os.Exit(1)
	}
}

func init() { cobra.EnableCommandSorting = false }

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "wick",
		Short: "A cluster that transcodes video just in time",
		Long: `wick serves any title as HLS at once, and transcodes its segments as viewers ask for them.

Start with "wick up". Every flag can also come from the environment: --log-level
from WICK_LOG_LEVEL, --token from WICK_TOKEN, and so on. A flag that can be repeated
takes one value from each line of its variable.`,
		Version:           describeVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return flagsFromEnvironment(cmd.Flags()) },
	}
	root.SetFlagErrorFunc(pointToHelp)
	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
		}
		root.AddCommand(commands...)
	}
	section("Run", upCommand(), initCommand(), foundCommand(), joinCommand(), nodeCommand(), workCommand(), encodeChildCommand(), inheritsCommand())
	section("Serve titles", catalogCommand(), profileCommand(), warmCommand(), prewarmCommand(), signCommand(), subjectCommand(), keysCommand(), webhookCommand())
	section("Operate", statusCommand(), trafficCommand(), configCommand(), storyCommand(), drainCommand(), removeCommand(), zoneCommand(), restartCommand(), leaseCommand(), ledgerCommand(), recoverCommand(), tokenCommand(), secretCommand())
	section("Measure", estimateCommand(), benchCommand(), checkCommand())
	root.AddCommand(versionCommand())
	explainArgs(root)
	explainSlowTakedowns(root)
	return root
}

func pointToHelp(cmd *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w (see %s --help)", err, cmd.CommandPath())
}

// explainArgs has every command below parent point to its help when its arguments are wrong.
func explainArgs(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if check := cmd.Args; check != nil {
			cmd.Args = func(cmd *cobra.Command, args []string) error { return pointToHelp(cmd, check(cmd, args)) }
		}
		explainArgs(cmd)
	}
}

// group is a command that only holds others. Cobra would answer a mistyped one with help and exit status 0.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}
