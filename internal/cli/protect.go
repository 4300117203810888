package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
)

const purgeAdvice = "Purge each title's tag title:ID at the CDN, which goes on serving what it holds of the old URLs."

func protectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "protect ID... (--key KID:KEY | --cpix URL)",
		Short: "Encrypt titles for DRM",
		Long: `Serve titles only encrypted, with keys that you give or that a CPIX (SPEKE 2) server draws. Nothing is
encoded again. Every URL that the titles had stops working, so those who are watching must open them again,
and a CDN must be purged. A repeat with the same keys, or the same server, changes nothing.`,
		Example: "  wick catalog protect harbour --cpix https://keys.example.com/speke/v2 --cpix-header \"X-Api-Key: $KEY\"",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := addProtectFlags(cmd)
	return remoteCommand(cmd, func(cmd *cobra.Command, ids []string, client *api.Client) error {
		how, err := flags.read()
		if err != nil {
			return err
		}
		if how == nil {
			return errors.New("give --key or --cpix")
		}
		if strings.Contains(strings.Join(ids, ""), ":") { // an error about an unknown title would show it
			return errors.New("each key needs a --key of its own")
		}
		ids = distinct(ids)
		kept, err := client.ProtectAndCount(cmd.Context(), ids, *how)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, "Protected %s.\n", count(len(ids), "title"))
		if kept > 0 && how.CPIX != nil {
			fmt.Fprintf(out, "%s had keys from this server already, and kept them. To ask it again, add --new-keys.\n", count(kept, "title"))
		}
		fmt.Fprintln(out, purgeAdvice)
		return nil
	})
}

func unprotectCommand() *cobra.Command {
	return switchCommand(&cobra.Command{
		Use:   "unprotect ID...",
		Short: "Serve protected titles in clear again",
		Long:  `Serve protected titles in clear again. wick forgets their keys, and their encrypted URLs stop working.`,
	}, (*api.Client).Unprotect, "Unprotected %s.")
}

// protectFlags say how to encrypt, for "wick catalog protect" and for an import.
type protectFlags struct {
	cmd            *cobra.Command
	keys, headers  []string
	systems        []string
	server, scheme string
	newKeys        bool
}

func addProtectFlags(cmd *cobra.Command) *protectFlags {
	p, flags := &protectFlags{cmd: cmd}, cmd.Flags()
	flags.StringArrayVar(&p.keys, "key", nil, "encrypt with this `KID:KEY` or KID:KEY:IV, in hexadecimal; audio=, sd=, hd= or uhd= before it gives those tracks their own (repeatable)")
	flags.StringVar(&p.server, "cpix", "", "encrypt with keys from the CPIX server at this `URL`")
	flags.StringArrayVar(&p.headers, "cpix-header", nil, "send this `NAME:VALUE` to the CPIX server (repeatable)")
	flags.BoolVar(&p.newKeys, "new-keys", false, "ask the CPIX server even for titles that have keys from it")
	flags.StringVar(&p.scheme, "scheme", "cbcs", "cbcs, cenc, or both: cbcs for HLS and cenc for DASH")
	flags.StringSliceVar(&p.systems, "systems", nil, "the key systems that playlists name (default widevine,playready,fairplay, and with --key also clearkey)")
	return p
}

// read gives nil if none of the flags was given. An empty one, as from an unset variable, is an error and never means "in clear".
func (p *protectFlags) read() (*api.Protect, error) {
	given := p.cmd.Flags().Changed
	hasServer := given("cpix") || given("cpix-header") || given("new-keys")
	if !hasServer && !given("key") && !given("scheme") && !given("systems") {
		return nil, nil
	}
	how := &api.Protect{Scheme: p.scheme, Systems: p.systems}
	for _, text := range p.keys {
		key, err := parseKey(text)
		if err != nil {
			return nil, err
		}
		how.Keys = append(how.Keys, key)
	}
	if hasServer {
		how.CPIX = &api.KeyServer{URL: p.server, Headers: map[string]string{}, NewKeys: p.newKeys}
	}
	for _, header := range p.headers {
		name, value, found := strings.Cut(header, ":")
		if !found {
			return nil, errors.New("--cpix-header must be NAME:VALUE")
		}
		how.CPIX.Headers[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	return how, nil
}

func parseKey(text string) (key api.GivenKey, _ error) {
	tracks, rest, hasTracks := strings.Cut(text, "=")
	if hasTracks {
		key.Tracks, text = strings.ToLower(tracks), rest
	}
	key.KID, rest, _ = strings.Cut(strings.TrimSpace(text), ":")
	key.Key, key.IV, _ = strings.Cut(rest, ":")
	if key.Key == "" {
		return key, errors.New("--key must be KID:KEY, each of 32 hexadecimal digits")
	}
	return key, nil
}
