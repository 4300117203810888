package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/internal/source"
)

func catalogCommand() *cobra.Command {
	return group("catalog", "List and change the catalogue",
		listCommand(), showCommand(), importCommand(), importsCommand(), scanCommand(), trackCommand(), protectCommand(), unprotectCommand(), promoteCommand(), discardCommand(),
		withdrawCommand(), releaseCommand(), pruneCommand(), deleteCommand())
}

func importCommand() *cobra.Command {
	var replace, stage, reencode, undelete, skipBad, dryRun bool
	cmd := &cobra.Command{
		Use:   "import FILE|VIDEO|FOLDER|s3://BUCKET/PREFIX",
		Short: "Add titles, or update them",
		Long: `Add the titles of a CSV file, or update their name, popularity, dates, and where the same source
now lies. Other media under a known id is refused, unless --replace makes it a new revision. That
leaves a title alone if its files are proved unchanged, unless --reencode is given too. Only
--undelete brings back a deleted id. Exit status 0 means that all are durable, unless --dry-run is given.

Each new title plays once its source has been read whole. A bad row refuses the import, unless
--skip-bad is given. No known title changes then, and any new ones that had gone in are named.

The header names the columns: id and duration (seconds, or H:MM:SS), and optionally name, popularity,
available_from, available_until, profile and source (a media file's path or URL, which makes duration
optional). A relative path starts at the CSV file's folder. A FILE of - is standard input.
A filled column that wick does not read refuses the file, until --ignore-column names it.

With --key or --cpix, the titles are encrypted from their first moment, as by "wick catalog protect".

A FOLDER, or a prefix of a bucket, stands for the videos in and below it, named as "wick catalog scan" shows.
A file whose content a title has or had gets no second title. One VIDEO is taken in the same way, or as
the source of the title that --title names.`,
		Example: "  wick catalog import titles.csv --server http://127.0.0.1:8400",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().BoolVar(&replace, "replace", false, "make other media under a known id a new revision, to which new viewers go")
	cmd.Flags().BoolVar(&stage, "stage", false, `like --replace, but viewers get no new revision until "wick catalog promote"`)
	cmd.Flags().BoolVar(&reencode, "reencode", false, "with --replace, make a new revision even of unchanged media, with the present encoder")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "say what would change, and change nothing")
	cmd.Flags().BoolVar(&undelete, "undelete", false, "bring deleted ids back, as new revisions")
	cmd.Flags().BoolVar(&skipBad, "skip-bad", false, "import the good rows, and list the rest")
	confirm := cmd.Flags().String("confirm", "", "say that none of the new files which a refusal with this `CODE` named is a restricted film")
	title := cmd.Flags().String("title", "", "the `ID` of the title for one video (default one from its name)")
	ignored := addIgnoreColumnFlag(cmd)
	take, leave := addAnswerFlags(cmd)
	protection := addProtectFlags(cmd)
	return remoteCommand(cmd, func(cmd *cobra.Command, args []string, client *api.Client) error {
		var in catalogInput
		var err error
		if *title != "" {
			in, err = readVideo(args[0], *title)
		} else {
			in, err = readCatalog(cmd.Context(), args[0], cmd.InOrStdin(), skipBad, *ignored)
		}
		if err != nil {
			return err
		}
		in.Replace, in.Reencode, in.Undelete, in.SkipBad, in.DryRun = replace, reencode, undelete, skipBad, dryRun
		in.Stage, in.Take, in.Leave, in.Confirm = stage, *take, *leave, *confirm
		in.Protect, err = protection.read()
		if err != nil {
			return err
		}
		bar := newProgress(cmd.ErrOrStderr(), "sources probed")
		result, err := client.Import(cmd.Context(), in.Catalog, bar.showImport)
		bar.end()
		if err == nil || len(result.Overtaken) > 0 { // all the rest went in
			in.printNotes(cmd.ErrOrStderr(), result)
			in.printResult(cmd.OutOrStdout(), result)
		}
		if refusal, ok := errors.AsType[*api.Error](err); ok && in.listed {
			refusal.Message = lineNumbers.ReplaceAllString(refusal.Message, "")
		}
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		hasBadRows := result.Skipped+len(in.unlisted) > 0
		if hasBadRows && result.Added+result.Updated+result.Replaced+result.Unchanged == 0 {
			return fmt.Errorf("%s has no good row", args[0])
		}
		return nil
	})
}

func addIgnoreColumnFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("ignore-column", nil, "ignore a catalogue's column that wick does not read; with `NAME[=VALUE]`, a row with another value is bad")
}

// catalogInput is what a command was given to import.
type catalogInput struct {
	api.Catalog
	listed   bool              // it is a folder or a prefix, so its lines mean nothing to anyone
	unlisted []catalog.Problem // what could not be listed of a folder
	notes    []string          // on what was passed over in a folder
}

var lineNumbers = regexp.MustCompile(`(?m)^line \d+: `)

// readCatalog reads a catalogue and checks its rows, so that a bad one troubles no cluster.
func readCatalog(ctx context.Context, path string, stdin io.Reader, skipBad bool, ignored []string) (in catalogInput, err error) {
	if isOneVideo(path) {
		return readVideo(path, "")
	}
	if strings.HasPrefix(path, bucket.Scheme) {
		_, _, err := bucket.Parse(path)
		return catalogInput{Catalog: api.Catalog{Prefix: path}, listed: true}, err
	}
	text := stdin
	in.listed = isFolder(path)
	if in.listed {
		listing, err := catalog.FromFolder(path)
		if err != nil {
			return in, err
		}
		text, in.unlisted, in.notes = bytes.NewReader(listing.CSV), listing.Bad, listing.Notes
	} else if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return in, err
		}
		defer f.Close()
		text = f
	}
	var read bytes.Buffer
	reader := interruptible(ctx, text)
	defer reader.Close()
	rows, err := catalog.Read(io.TeeReader(reader, &read), ignored...)
	if err == nil && !skipBad {
		err = catalog.Refuse(append(in.unlisted, rows.Bad...))
	}
	if err != nil {
		return in, fmt.Errorf("%s was not imported:\n%w", path, err)
	}
	in.CSV, in.IgnoreColumns = read.Bytes(), ignored
	in.Base, err = filepath.Abs(filepath.Dir(path))
	return in, err
}

func isOneVideo(path string) bool { return source.IsVideo(source.Redact(path)) && !isFolder(path) }

// readVideo makes a catalogue of one.
func readVideo(location, id string) (_ catalogInput, err error) {
	if !isOneVideo(location) {
		return catalogInput{}, fmt.Errorf("--title is for one video file, whose name ends in one of %s", strings.Join(source.VideoExtensions, " "))
	}
	if id != "" {
		err = catalog.CheckID(id)
	}
	if err == nil && !source.IsURL(location) {
		location, err = filepath.Abs(location)
	}
	if err != nil {
		return catalogInput{}, err
	}
	listing, err := catalog.FromFile(location, id)
	return catalogInput{Catalog: api.Catalog{CSV: listing.CSV}, listed: true}, err
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// printResult gives the counts, after all that was left out.
func (in *catalogInput) printResult(out io.Writer, result api.ImportResult) {
	problems := in.unlisted
	for _, row := range result.LeftOut {
		if in.listed {
			row.Line = 0
		}
		problems = append(problems, catalog.Problem{Line: row.Line, ID: media.TitleID(row.ID), Cause: row.Cause})
	}
	for _, p := range problems {
		printLines(out, strings.Split("Left out: "+p.String(), "\n"))
	}
	for _, change := range result.Changes {
		fmt.Fprintf(out, "%s would be %s\n", printable(change.ID), printable(change.Outcome))
	}
	fmt.Fprintf(out, "%d added, %d updated, %d unchanged", result.Added, result.Updated, result.Unchanged)
	if result.Replaced > 0 {
		fmt.Fprintf(out, ", %d replaced", result.Replaced)
	}
	if skipped := result.Skipped + len(in.unlisted); skipped > 0 {
		fmt.Fprintf(out, ", %d left out", skipped)
	}
	fmt.Fprintln(out)
	if in.DryRun {
		fmt.Fprintln(out, "This was a dry run: nothing was changed.")
	} else if in.Protect != nil && result.Updated+result.Replaced > 0 {
		fmt.Fprintln(out, "Known titles may have got new keys.", purgeAdvice)
	}
	if result.Differing > 0 {
		fmt.Fprintf(out, "The catalogue has another name, popularity or date for %s: %s. A start changes none of those, but \"wick catalog import\" does.\n",
			attention.Count(result.Differing, "title"), attention.Names(result.DifferingIDs, false))
	}
	if result.Outdated > 0 {
		fmt.Fprintf(out, "Left with an older encoder: %s. Its faults stay in %s. For new revisions, which start cold, give --replace --reencode.\n",
			attention.Count(result.Outdated, "title"), attention.Names(result.OutdatedIDs, in.DryRun))
	}
	if result.Unverified > 0 {
		fmt.Fprintf(out, "Not verified: %s. wick checks the content before it uses any, and \"wick status\" names what differs. "+
			"For another cut, import with --replace.\n", attention.Count(result.Unverified, "source"))
	}
}

// printNotes says what was taken, and what was passed over.
func (in *catalogInput) printNotes(out io.Writer, result api.ImportResult) {
	printTaken(out, result.Taken)
	printLines(out, slices.Concat(in.notes, result.Notes))
}

func printLines(out io.Writer, lines []string) {
	for _, line := range lines {
		fmt.Fprintln(out, printable(line))
	}
}

// printTaken says what each new revision has of its source, and what it lacks.
func printTaken(out io.Writer, taken []api.Taken) {
	for _, t := range taken {
		parts := []string{"video"}
		for _, track := range t.Tracks {
			if track.Kind != "video" {
				parts = append(parts, describeTrack(track))
			}
		}
		name := t.ID
		if t.Revision > 1 {
			name = fmt.Sprintf("%s, revision %d", t.ID, t.Revision)
		}
		fmt.Fprintf(out, "%s: took %s\n", name, printable(strings.Join(parts, ", ")))
		for _, note := range t.Notes {
			fmt.Fprintln(out, " ", printable(note))
		}
	}
}

func describeTrack(t api.Track) string {
	facts := cmp.Or(t.Language, "unknown language")
	if t.Role != "" {
		facts += " " + t.Role
	}
	if t.Forced {
		facts += " forced"
	}
	if format := audioFormat(t); format != "" {
		facts += ", " + format
	}
	return fmt.Sprintf("%s (%s)", t.Rendition, facts)
}

// audioFormat tells the tracks of one mix apart, as in "stereo", "5.1" or "5.1 E-AC-3". It is empty for other tracks.
func audioFormat(t api.Track) string {
	if t.Channels == 0 {
		return ""
	}
	layouts := map[int]string{1: "mono", 2: "stereo", 6: "5.1", 8: "7.1"}
	dolby := map[string]string{"ac-3": " AC-3", "ec-3": " E-AC-3"}
	return cmp.Or(layouts[t.Channels], count(t.Channels, "channel")) + dolby[t.Codec]
}
