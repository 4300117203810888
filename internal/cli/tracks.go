package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

func trackCommand() *cobra.Command {
	return group("track", "Change a title's audio and subtitles", listTracksCommand(), addTrackCommand(), setTrackCommand(), removeTrackCommand())
}

const namingATrack = `TRACK is a rendition such as audio2 or subtitles1, as "wick catalog track list" shows it, or a language
that only one track has.`

func listTracksCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list ID", Short: "List a title's tracks", Args: cobra.ExactArgs(1)}
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		title, err := client.Title(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return printTracks(cmd.OutOrStdout(), title.Tracks)
	})
}

func addTrackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add ID FILE --language L",
		Short: "Add subtitles or audio from a file",
		Long: `Add a file of subtitles or of audio to a title, as a new revision. The other tracks keep their URLs and
their saved segments, and viewers who are watching go on undisturbed.

FILE is a path that leads to the same file on every node, or a URL. Keep it for as long as the track.
Its times count from the film's start. Adding the same file again only sets its labels and its place.`,
		Example: "  wick catalog track add harbour harbour.de.srt --language de\n  wick catalog track add harbour dubs/fr.wav --language fr --role dub",
		Args:    cobra.ExactArgs(2),
	}
	labels := labelFlags(cmd)
	take, leave := addAnswerFlags(cmd)
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) (err error) {
		track := api.NewTrack{Source: args[1], TrackLabels: labels(), Take: *take, Leave: *leave}
		if !source.IsURL(track.Source) {
			track.Source, err = filepath.Abs(track.Source)
			if err != nil {
				return err
			}
		}
		result, err := client.AddTrack(cmd.Context(), args[0], track)
		if err == nil {
			printTrackResult(cmd, "Added", result)
		}
		return err
	})
}

func setTrackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set ID TRACK",
		Short:   "Change a track's language, name, role or default",
		Long:    "Change what viewers choose a track by, as a new revision. Nothing is encoded again.\n\n" + namingATrack,
		Example: "  wick catalog track set harbour audio2 --language fr --default",
		Args:    cobra.ExactArgs(2),
	}
	labels := labelFlags(cmd)
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		result, err := client.SetTrack(cmd.Context(), args[0], args[1], labels())
		if err == nil {
			printTrackResult(cmd, "Changed", result)
		}
		return err
	})
}

func removeTrackCommand() *cobra.Command {
	var language string
	cmd := &cobra.Command{
		Use:   "remove ID TRACK",
		Short: "Take a track out of a title",
		Long: `Take audio or subtitles out of a title, as a new revision. Viewers who are watching keep the track until
"wick catalog delete ID --old-revisions" erases it.

` + namingATrack,
		Example: "  wick catalog track remove harbour subtitles2",
		Args:    cobra.RangeArgs(1, 2),
	}
	cmd.Flags().StringVar(&language, "language", "", "in place of TRACK, the `language` that only this track has")
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		if language != "" {
			args = append(args, language)
		}
		if len(args) != 2 {
			return errors.New("name the track either as TRACK or by --language")
		}
		result, err := client.RemoveTrack(cmd.Context(), args[0], args[1])
		if err == nil {
			printTrackResult(cmd, "Removed", result)
		}
		return err
	})
}

// addAnswerFlags adds the flags that answer a refusal about new tracks.
func addAnswerFlags(cmd *cobra.Command) (take, leave *[]string) {
	take = cmd.Flags().StringSlice("take", nil, "the `CODE` of a new track that goes in; CODE=audio2 gives it that track's labels")
	leave = cmd.Flags().StringSlice("leave", nil, "the `CODE` of a new track that stays out, as if it had been removed, or of one that the title may lose")
	return take, leave
}

// labelFlags adds the flags for a track's labels, and returns a function that gives those that were set.
func labelFlags(cmd *cobra.Command) func() api.TrackLabels {
	flags := cmd.Flags()
	language := flags.String("language", "", "a `tag` such as de or pt-BR, or und for none")
	name := flags.String("name", "", "the `text` in players' menus (default: the language's own name)")
	role := flags.String("role", "", "main, dub, commentary, description or captions")
	isDefault := flags.Bool("default", false, "have players choose it unasked; --default=false undoes that")
	forced := flags.Bool("forced", false, "mark subtitles as those that translate only signs and foreign speech")
	return func() api.TrackLabels {
		return api.TrackLabels{
			Language: ifGiven(flags, "language", *language), Name: ifGiven(flags, "name", *name), Role: ifGiven(flags, "role", *role),
			Default: ifGiven(flags, "default", *isDefault), Forced: ifGiven(flags, "forced", *forced),
		}
	}
}

func printTrackResult(cmd *cobra.Command, done string, result api.TrackResult) {
	printLines(cmd.ErrOrStderr(), result.Notes)
	var tracks []string
	for _, track := range result.Affected {
		tracks = append(tracks, describeTrack(track))
	}
	affected := printable(strings.Join(tracks, ", "))
	if result.Unchanged {
		fmt.Fprintf(cmd.OutOrStdout(), "Revision %d of %s has %s like that already.\n", result.Revision, result.ID, affected)
		return
	}
	if slices.Contains(result.Notes, api.StagedNote) {
		fmt.Fprintf(cmd.OutOrStdout(), "%s %s in revision %d of %s, which viewers don't get until you promote it.\n", done, affected, result.Revision, result.ID)
		return
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s %s. New viewers of %s get revision %d.\n", done, affected, result.ID, result.Revision)
}

func printTracks(out io.Writer, tracks []api.Track) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TRACK\tLANGUAGE\tNAME\tAUDIO\tROLE\tFILE")
	for _, t := range tracks {
		roles := []string{t.Role}
		if t.Forced {
			roles = append(roles, "forced")
		}
		if t.Default {
			roles = append(roles, "default")
		}
		role := strings.TrimSpace(strings.Join(roles, " "))
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", t.Rendition, printable(t.Language), printable(t.Name), audioFormat(t), role, printable(t.Source))
	}
	return table.Flush()
}
