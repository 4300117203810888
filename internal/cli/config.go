package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
)

func configCommand() *cobra.Command {
	cmd := remoteCommand(&cobra.Command{
		Use:   "config",
		Short: "Show or change the whole cluster's settings",
		Long: `Show the settings, and where each value comes from. The cluster's value acts on every node, with
no restart. A node's flag of the same name acts only while the cluster has none.`,
		Example: "  wick config\n  wick config set signed on",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		list, err := client.Settings(cmd.Context())
		if err == nil {
			printSettings(cmd.OutOrStdout(), list.Settings)
		}
		return err
	})
	cmd.AddCommand(setConfigCommand(), unsetConfigCommand())
	return cmd
}

func setConfigCommand() *cobra.Command {
	return remoteCommand(&cobra.Command{
		Use:   "set NAME VALUE...",
		Short: "Give a setting a value on every node",
		Long: `Give a setting a value for the whole cluster. A switch is on or off. A list replaces the present
one, and "none" empties it. A change of who may play or import returns once it holds on every node.`,
		Example: `  wick config set signed on
  wick config set source-prefix /mnt/masters s3://masters/incoming
  wick config set backup s3://backups/wick`,
		Args: cobra.MinimumNArgs(2),
	}, func(cmd *cobra.Command, args []string, client *api.Client) error {
		list, err := client.SetSetting(cmd.Context(), args[0], args[1:]...)
		printSetting(cmd.OutOrStdout(), list.Settings, args[0])
		return err
	})
}

func unsetConfigCommand() *cobra.Command {
	return remoteCommand(&cobra.Command{
		Use: "unset NAME", Short: "Have the nodes go by their own flags again", Args: cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, args []string, client *api.Client) error {
		list, err := client.UnsetSetting(cmd.Context(), args[0])
		printSetting(cmd.OutOrStdout(), list.Settings, args[0])
		return err
	})
}

func printSettings(out io.Writer, settings []api.Setting) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SETTING\tFROM\tVALUE")
	for _, s := range settings {
		fmt.Fprintf(table, "%s\t%s\t%s\n", s.Name, s.From, printable(strings.Join(s.Value, " ")))
	}
	table.Flush()
	if troubles := attention.FlagTroubles(settings, false); len(troubles) > 0 {
		fmt.Fprintln(out)
		printLines(out, troubles)
	}
}

// printSetting says what a change has led to.
func printSetting(out io.Writer, settings []api.Setting, name string) {
	origins := map[string]string{api.FromCluster: "on every node", api.FromFlags: "by the nodes' flags", api.FromDefault: "by default"}
	for _, s := range settings {
		if s.Name == name {
			fmt.Fprintf(out, "%s is %s, %s.\n", s.Name, printable(strings.Join(s.Value, " ")), origins[s.From])
			printLines(out, attention.FlagTroubles([]api.Setting{s}, false))
		}
	}
}
