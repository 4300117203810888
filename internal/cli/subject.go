package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
)

func subjectCommand() *cobra.Command {
	return group("subject", "End the URLs of an account", revokeSubjectCommand())
}

func revokeSubjectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke SUBJECT...",
		Short: "End the URLs that were signed for some accounts so far",
		Long: `End every URL that "wick sign --subject" has given for these accounts, also for those who are watching.
URLs that are signed for them afterwards work.`,
		Example: "  wick subject revoke account-1042",
		Args:    cobra.MinimumNArgs(1),
	}
	return remoteCommand(cmd, func(cmd *cobra.Command, subjects []string, client *api.Client) error {
		revoked, err := client.RevokeSubjects(cmd.Context(), subjects)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Revoked the URLs of %s.\n", attention.Count(len(revoked.Cutoffs), "subject"))
		}
		return err
	})
}
