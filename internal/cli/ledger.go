package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/backup"
)

func ledgerCommand() *cobra.Command {
	backUp := remoteCommand(&cobra.Command{
		Use:   "backup FILE|s3://BUCKET/KEY",
		Short: "Write the ledger to a file",
		Long: `Write the ledger to a file while the cluster runs: every title, and each saved segment's hash
and holders, but not its bytes. Sources' passwords and signatures are sealed with the cluster file's secret.

FILE is replaced only once the new backup has been read back whole, and only if FILE is empty, or is
a backup of this cluster that knows nothing more. A cluster that waits for its backup makes none.
An object is never replaced. For backups on a schedule, see "wick config".`,
		Args: cobra.ExactArgs(1),
	}, runBackup)
	return group("ledger", "Back up and restore the record of titles and saved segments", backUp,
		remoteCommand(&cobra.Command{
			Use:   "restore FILE|s3://BUCKET/PREFIX",
			Short: "Merge a backup into the ledger",
			Long: `Add to a running cluster the titles and segment records that it lacks. Where the two have decided
differently, the later decision stands. If their order can't be proved, the restriction does.
It is safe to repeat. A segment whose copies are gone is encoded again, and served only if it
matches the hash in the backup. A PREFIX stands for the latest scheduled backup there.

A cluster that has waited for its backup since "wick recover" takes it only with --cluster,
and then serves media again. But if no surviving ledger or disk is as new as the backup, the later
takedowns are lost. The cluster then stays closed until you repeat them, and run "wick recover --serve".`,
			Args: cobra.ExactArgs(1),
		}, runRestore))
}

func runBackup(cmd *cobra.Command, args []string, client *api.Client) error {
	if strings.HasPrefix(args[0], bucket.Scheme) {
		return backUpToBucket(cmd, args[0], client)
	}
	contents, err := backUpToFile(cmd.Context(), args[0], client)
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s: %s.\n", args[0], contents)
	}
	return err
}

// backUpToFile says what the backup holds.
func backUpToFile(ctx context.Context, path string, client *api.Client) (contents string, _ error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	target, err := followLinks(path)
	if err != nil {
		return "", err
	}
	folder := filepath.Dir(target)
	file, err := renameio.NewPendingFile(target, renameio.WithTempDir(folder), renameio.WithPermissions(0o600))
	if err != nil {
		return "", fmt.Errorf("can't write in %s: %w", folder, err)
	}
	defer file.Cleanup() //nolint:errcheck // it only removes a backup that failed
	var size int64
	err = client.Backup(ctx, func(body io.Reader) (err error) {
		size, err = io.Copy(file, body)
		return err
	})
	if err != nil {
		return "", err
	}
	check, err := backup.Check(io.NewSectionReader(file, 0, size), file.Name()+".check")
	if err != nil {
		return "", err
	}
	defer check.Close()
	if err := checkNothingIsLost(path, check, file.Name()+".earlier"); err != nil {
		return "", err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return "", err
	}
	if err := syncFolder(folder); err != nil {
		return "", fmt.Errorf("%s is written, but may not outlast a power cut: %w", path, err)
	}
	return count(check.TitleCount(), "title") + ", " + count(int(check.Records()), "segment"), nil
}

// followLinks gives the file that a path leads to, which need not exist yet. A rename onto the path itself would replace a link.
func followLinks(path string) (string, error) {
	const maxLinks = 40 // as Linux has it
	for range maxLinks {
		folder, name := filepath.Split(path)
		folder, err := filepath.EvalSymlinks(cmp.Or(folder, "."))
		if err != nil {
			return "", fmt.Errorf("can't write in %s: %w", filepath.Dir(path), err)
		}
		target, _ := os.Readlink(path) // which fails for all but a link
		switch {
		case target == "":
			return filepath.Join(folder, name), nil
		case filepath.IsAbs(target):
			path = target
		default:
			path = folder + "/" + target // not cleaned, since a ".." may follow a link
		}
	}
	return "", fmt.Errorf("%s is one of too many symbolic links", path)
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// checkNothingIsLost passes only if the file is missing, empty, or an older backup of the same cluster.
func checkNothingIsLost(path string, next *backup.Backup, scratch string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	var lack backup.Lack
	earlier, err := backup.Check(io.NewSectionReader(file, 0, info.Size()), scratch)
	if err == nil {
		defer earlier.Close()
		lack, err = next.Lacks(earlier)
	}
	if err != nil {
		return fmt.Errorf("%s was kept (%w): move it away, or back up to another file", path, err)
	}
	switch lack {
	case backup.Lack{}:
		return nil
	case backup.Lack{OfDeleted: lack.OfDeleted}:
		return fmt.Errorf("%s was kept, because only it knows a revision of the deleted title %s: move it away, or back up to another file", path, lack.OfDeleted)
	}
	return fmt.Errorf(`%s was kept, because it knows %s, %s, %s and %s that the cluster does not: restore it with "wick ledger restore", or back up to another file`,
		path, count(lack.Titles, "title"), count(lack.Segments, "segment"), count(lack.Deletions, "deletion"), count(lack.Decisions, "other decision"))
}

func runRestore(cmd *cobra.Command, args []string, client *api.Client) error {
	if strings.HasPrefix(args[0], bucket.Scheme) {
		return restoreFromBucket(cmd, args[0], client)
	}
	file, err := os.Open(args[0])
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", args[0])
	}
	return restore(cmd, args[0], io.NewSectionReader(file, 0, info.Size()), client)
}

func restore(cmd *cobra.Command, name string, content api.Content, client *api.Client) error {
	result, err := client.Restore(cmd.Context(), content)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Restored %s and %s; %d segments were there already.\n",
		count(result.Titles, "title"), count(result.Segments, "segment"), result.Present)
	say := func(applies bool, format string, args ...any) {
		if applies {
			fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
		}
	}
	list := func(ids []string, what string) { say(len(ids) > 0, "%s: %s.", what, names(ids, true)) }
	list(result.Sealed, "The backup was made with another cluster file, so these titles lack their sources' passwords or signatures. Import them again")
	list(result.Unkeyed, `This cluster can't read the keys of these titles, so they don't play. Give the keys again with "wick catalog protect"`)
	list(result.Disputed, `These titles need a decision, as "wick status" explains`)
	list(result.DisputedSettings, "The cluster and the backup had each changed these. A removal acts, or the least access, and otherwise the cluster's stays")
	list(result.Restricted, "Withdrawn, released, deleted or dated, as in the cluster's later decisions or as in the backup")
	list(result.StillDeleted, "These titles stay deleted. To get the backup's revisions of one, undelete it and restore again")
	say(result.Foreign, "The backup is not known to be this cluster's, so it only withdrew what it has deleted.")
	list(result.LeftOut, "The backup has other media for these titles. The cluster's stays, until an import with --replace says otherwise")
	list(result.Revoked, "Revoked, as in the backup, are the title tokens")
	list(result.LostTokens, "These title tokens may have been revoked after the backup, and do not work. Create them again if they are needed")
	say(result.NewToken, `The admin token has changed: "wick token show" gives it.`)
	say(result.NewKeys, `The signing keys are now the backup's: "wick keys list --secrets" gives them.`)
	say(len(result.RemovedNodes) > 0, `The backup has removed %s, which will now leave the cluster. To keep such a machine, add it again with "wick join".`, names(result.RemovedNodes, false))
	say(result.Unsearched != "", "Some archived segments may not be restored: %s. Mend that, and restore again.", result.Unsearched)
	say(result.Reopened, "The cluster serves media again.")
	printLines(cmd.OutOrStdout(), result.Warnings())
	if result.AwaitsServe != nil {
		say(true, "%s", result.AwaitsServe.Advice())
	}
	if result.Conflicts > 0 {
		return fmt.Errorf("the cluster has other bytes for %s of the backup, and keeps them: purge any cache that has the old ones",
			count(result.Conflicts, "segment"))
	}
	if result.Foreign && result.Unsearched != "" { // or a script would go on to give up the other cluster
		return errors.New("the other cluster's archived segments are not all copied")
	}
	return nil
}
