package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func signCommand() *cobra.Command {
	var (
		ttl, window time.Duration
		base        string
		request     api.SignRequest
	)
	cmd := &cobra.Command{
		Use:   "sign ID...",
		Short: "Print signed, expiring URLs of titles",
		Long: `Print a signed URL for each title. It works at every node, for all of the title's files, until
it expires. The expiry is rounded up to --window, so that viewers share URLs and a CDN can cache.`,
		Example: "  wick sign t00001 --ttl 3h --base https://cdn.example.com",
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().DurationVar(&ttl, "ttl", api.DefaultSignTTL, "the least time for which the URL works")
	cmd.Flags().DurationVar(&window, "window", 0, "round the expiry up to a multiple of this (default 1h, or --ttl if that is less)")
	cmd.Flags().StringVar(&base, "base", "", "`URL` at which viewers reach the cluster (default the server's)")
	cmd.Flags().BoolVar(&request.Preview, "preview", false, "play the title under embargo too, and in its staged revision")
	cmd.Flags().IntVar(&request.MaxHeight, "max-height", 0, "allow no picture of more `lines`, such as 720")
	cmd.Flags().IntVar(&request.MinHeight, "min-height", 0, "refuse the viewer rather than offer it fewer `lines`")
	cmd.Flags().StringVar(&request.Priority, "priority", "", "\"low\" gives up quality and admission first when slots are short (default \"normal\")")
	cmd.Flags().StringVar(&request.Subject, "subject", "", "tie the URL to an `account`, which the access log shows and \"wick subject revoke\" ends")
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		if ttl < time.Second {
			return fmt.Errorf("--ttl is %v, and must be at least 1s", ttl)
		}
		for flag, lines := range map[string]int{"max-height": request.MaxHeight, "min-height": request.MinHeight} {
			if cmd.Flags().Changed(flag) && lines < 1 {
				return fmt.Errorf("--%s is %d, and must be a number of lines, such as 720", flag, lines)
			}
		}
		if cmd.Flags().Changed("subject") && request.Subject == "" {
			return errors.New("--subject is empty, so nobody could revoke the URL: name an account, or leave the flag out")
		}
		for _, id := range ids {
			request.ID, request.TTL, request.Window = id, ttl.Seconds(), window.Seconds()
			signed, err := client.Sign(cmd.Context(), request)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), cmp.Or(strings.TrimRight(base, "/"), client.Server())+signed.Path)
		}
		return nil
	})
}

func keysCommand() *cobra.Command {
	return group("keys", "List and rotate the keys that sign URLs", listKeysCommand(), rotateKeysCommand())
}

func listKeysCommand() *cobra.Command {
	var secrets bool
	cmd := &cobra.Command{Use: "list", Short: "List the signing keys that work, the current one first", Args: cobra.NoArgs}
	cmd.Flags().BoolVar(&secrets, "secrets", false, "show each key's secret, for a service that signs URLs itself")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		keys, err := client.Keys(cmd.Context(), secrets)
		printKeys(cmd.OutOrStdout(), keys)
		return err
	})
}

func rotateKeysCommand() *cobra.Command {
	var grace time.Duration
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Bring in a new signing key",
		Long: `Bring in a new signing key on every node, with no restart. URLs that older keys signed work
until they expire or --grace ends. After a leak, use --grace 0 and purge the CDN.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().DurationVar(&grace, "grace", api.DefaultKeyGrace, "how long older keys go on working")
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		keys, err := client.RotateKeys(cmd.Context(), grace)
		printKeys(cmd.OutOrStdout(), keys)
		return err
	})
}

func printKeys(out io.Writer, keys api.Keys) {
	for _, key := range keys.Keys {
		state := "current"
		if !key.Retires.IsZero() {
			state = "retires " + key.Retires.Format(time.RFC3339)
		}
		fmt.Fprintln(out, strings.TrimSpace(fmt.Sprintf("%s  %-28s  %s", key.ID, state, key.Secret)))
	}
}
