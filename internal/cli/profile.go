package cli

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func profileCommand() *cobra.Command {
	return group("profile", "Define your own ladders", setProfileCommand(), listProfilesCommand(), deleteProfileCommand())
}

func setProfileCommand() *cobra.Command {
	var definition api.ProfileDefinition
	var rungs string
	var keepTitles bool
	cmd := &cobra.Command{
		Use:   "set NAME --rungs LIST",
		Short: "Define a ladder, for the catalogue's column profile",
		Long: `Define a profile, or define it anew. Each rung is a height: 144, 240, 360, 480, 540, 720, 1080, 1440
or 2160. It may have a cap of bitrate and one of frame rate, as in 240:300k:15fps. The rung "source" is
the master's own video, where players can take that, and otherwise an encode at its full size.

Titles that have the profile already are read again, and each gets a new revision. The rungs that
stay the same keep their URLs and their saved segments.

--prepare says in which forms idle slots make the ladders of watched titles again, with fewer bits. It
needs no new revision, and holds until it is given again. Given alone, it leaves the rest of the
profile as it is, and NAME may be "standard", for the titles that have no profile.`,
		Example: "  wick profile set cinema --rungs 240,720,source\n  wick profile set mobile --rungs 144:100k:15fps,360,720:2M:30fps --stereo-bitrate 64k\n" +
			"  wick profile set standard --prepare h264,av1",
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&rungs, "rungs", "", "the ladder, as a `list` such as 240,720,source")
	cmd.Flags().StringVar(&definition.StereoBitrate, "stereo-bitrate", "", "the `bitrate` of stereo audio, from 32k to 256k (default 160k)")
	cmd.Flags().BoolVar(&definition.PassAC3, "pass-ac3", false, "offer 5.1 in AC-3 or E-AC-3 as it is, beside its AAC")
	cmd.Flags().StringVar(&definition.Prepare, "prepare", "", "the `forms` to prepare: h264, av1, h264,av1 or none (default h264)")
	cmd.Flags().BoolVar(&keepTitles, "keep-titles", false, "leave the profile's titles as they are")
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		definition.Rungs = strings.Split(rungs, ",")
		p, err := client.SetProfile(cmd.Context(), args[0], definition)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Profile %s has the rungs %s.\n", p.Name, strings.Join(p.Rungs, ", "))
		if p.Prepare != "" {
			fmt.Fprintf(cmd.OutOrStdout(), "It prepares %s.\n", p.Prepare)
		}
		if p.Outdated == 0 || keepTitles || rungs == "" {
			return nil
		}
		return applyProfile(cmd, client, p.Name)
	})
}

// applyProfile gives the titles of a profile its present definition.
func applyProfile(cmd *cobra.Command, client *api.Client, name string) error {
	in := catalogInput{Catalog: api.Catalog{Profile: name}, listed: true}
	bar := newProgress(cmd.ErrOrStderr(), "sources probed")
	result, err := client.Import(cmd.Context(), in.Catalog, bar.showImport)
	bar.end()
	if err != nil {
		return fmt.Errorf("some of its titles still have their old ladder, so repeat the command: %w", err)
	}
	in.printNotes(cmd.ErrOrStderr(), result)
	in.printResult(cmd.OutOrStdout(), result)
	if result.Skipped > 0 {
		return fmt.Errorf("%s kept the old ladder", count(result.Skipped, "title"))
	}
	return nil
}

func listProfilesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the profiles", Args: cobra.NoArgs}
	return remoteCommand(cmd, func(cmd *cobra.Command, _ []string, client *api.Client) error {
		list, err := client.Profiles(cmd.Context())
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "PROFILE\tRUNGS\tAUDIO\tTITLES\tOUTDATED\tPREPARES")
		for _, p := range list.Profiles {
			audio := cmp.Or(p.StereoBitrate, "160k")
			if p.PassAC3 {
				audio += ", AC-3"
			}
			titles := fmt.Sprintf("%d\t%d", p.Titles, p.Outdated)
			if p.Name == profile.Standard { // those without a profile are not counted
				titles = "-\t-"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", p.Name, strings.Join(p.Rungs, ","), audio, titles, cmp.Or(p.Prepare, prepare.Usual.String()))
		}
		return table.Flush()
	})
}

func deleteProfileCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Forget a profile, whose titles keep their ladders", Args: cobra.ExactArgs(1)}
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		err := client.DeleteProfile(cmd.Context(), args[0])
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "Deleted profile %s. Its titles keep their ladders.\n", args[0])
		}
		return err
	})
}
