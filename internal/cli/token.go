package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func tokenCommand() *cobra.Command {
	return group("token", "Manage the admin token, and tokens with one role",
		createTokenCommand(), listTokensCommand(), revokeTokenCommand(), showTokenCommand(), rotateTokenCommand())
}

func createTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Print a new token that only manages titles, signs URLs, runs workers, or runs the edge function",
		Example: `  wick token create cms
  wick token create shop --role sign
  wick token create evening --role worker`,
		Args: cobra.ExactArgs(1),
	}
	role := cmd.Flags().String("role", string(api.RoleTitles), "what the token may do: titles, sign, worker or edge")
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		token, err := client.CreateToken(cmd.Context(), args[0], api.Role(*role))
		if err != nil {
			return err
		}
		return printOnce(cmd, token, "wick token revoke "+args[0])
	})
}

func listTokensCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the names of the tokens that have a role", Args: cobra.NoArgs}
	withRoles := cmd.Flags().Bool("roles", false, "add each token's role")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		tokens, err := client.NamedTokens(cmd.Context())
		for _, name := range tokens.Names {
			line := name
			if *withRoles {
				line += "\t" + string(tokens.Roles[name])
			}
			fmt.Fprintln(cmd.OutOrStdout(), line)
		}
		return err
	})
}

func revokeTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME", Short: "End a token that has a role, and the URLs that it has signed", Args: cobra.ExactArgs(1)}
	grace := cmd.Flags().Duration("grace", 0, "how long its URLs still play; the token itself ends at once")
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		err := client.RevokeTokenWithGrace(cmd.Context(), args[0], *grace)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Revoked %s.\n", args[0])
		}
		return err
	})
}

func showTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Print the admin token that goes with a cluster file", Args: cobra.NoArgs}
	remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		if _, err := client.Status(cmd.Context()); err != nil {
			return err
		}
		if client.Token() == "" {
			return errors.New(`the admin token is not from this cluster file's time: "wick token rotate --cluster FILE" makes a new one`)
		}
		fmt.Fprintln(cmd.OutOrStdout(), client.Token())
		return nil
	})
	requireFlags(cmd, "cluster")
	return cmd
}

func rotateTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rotate", Short: "Print a new admin token, and retire the present one", Args: cobra.NoArgs}
	grace := cmd.Flags().Duration("grace", time.Hour, "how long the present token stays good; 0 for one that has leaked")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		token, err := client.RotateToken(cmd.Context(), *grace)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	})
}
