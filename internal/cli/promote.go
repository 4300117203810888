package cli

import (
	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func promoteCommand() *cobra.Command {
	return switchCommand(&cobra.Command{
		Use:   "promote ID...",
		Short: "Give viewers the revisions that are staged",
		Long: `Give new viewers each title's staged revision, from "wick catalog import --stage". Those who are
watching finish the one that they have. Staged revisions that a later one has replaced are deleted.`,
	}, (*api.Client).Promote, "Promoted %s.")
}

func discardCommand() *cobra.Command {
	return switchCommand(&cobra.Command{
		Use:   "discard ID...",
		Short: "Delete the revisions that are staged",
		Long:  `Delete each title's staged revisions, and go on with the one that viewers have. That keeps its saved segments.`,
	}, (*api.Client).Discard, "Discarded what was staged for %s.")
}
