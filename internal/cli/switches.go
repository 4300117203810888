package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func prewarmCommand() *cobra.Command {
	set := func(use, short, done string, paused bool) *cobra.Command {
		return remoteCommand(&cobra.Command{Use: use, Short: short, Args: cobra.NoArgs},
			func(cmd *cobra.Command, _ []string, client *api.Client) error {
				if err := client.PausePrewarm(cmd.Context(), paused); err != nil {
					return err
				}
				fmt.Fprintln(cmd.OutOrStdout(), done)
				return nil
			})
	}
	return group("prewarm", "Pause or resume background encoding",
		set("pause", "Stop prewarm on every node, across restarts", "Prewarm is paused.", true),
		set("resume", "Let prewarm go on", "Prewarm is no longer paused.", false))
}
