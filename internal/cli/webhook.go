package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func webhookCommand() *cobra.Command {
	add := &cobra.Command{
		Use:     "add NAME URL",
		Short:   "Have a URL told of changes to titles, and print the secret that signs them",
		Example: "  wick webhook add cms https://cms.example.com/wick",
		Args:    cobra.ExactArgs(2),
	}
	list := &cobra.Command{Use: "list", Short: "List the webhooks, and say why any fails", Args: cobra.NoArgs}
	remove := &cobra.Command{Use: "remove NAME", Short: "End a webhook", Args: cobra.ExactArgs(1)}
	return group("webhook", "Tell other systems when a title is ready, broken, warm, withdrawn or gone",
		remoteCommand(add, runAddWebhook), remoteCommand(list, runListWebhooks), remoteCommand(remove, runRemoveWebhook))
}

func runAddWebhook(cmd *cobra.Command, args []string, client *api.Client) error {
	added, err := client.AddWebhook(cmd.Context(), args[0], args[1])
	if err != nil {
		return err
	}
	return printOnce(cmd, added.Secret, "wick webhook remove "+args[0])
}

func runListWebhooks(cmd *cobra.Command, _ []string, client *api.Client) error {
	listed, err := client.Webhooks(cmd.Context())
	for _, hook := range listed.Webhooks {
		fmt.Fprintf(cmd.OutOrStdout(), "%s\t%s\t%s\n", hook.Name, hook.URL, cmp.Or(hook.Trouble, "ok"))
	}
	return err
}

func runRemoveWebhook(cmd *cobra.Command, args []string, client *api.Client) error {
	return forEach(cmd, args, "Removed %s.\n", client.RemoveWebhook)
}
