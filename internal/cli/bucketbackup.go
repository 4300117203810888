package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/schedule"
)

// These commands reach a bucket with this machine's keys, by way of a temporary file.

var backupBucket = schedule.Bucket{Client: bucket.FromEnvironment}

// backUpToBucket replaces no object, since it would have to fetch that to see what is lost.
func backUpToBucket(cmd *cobra.Command, location string, client *api.Client) error {
	if _, key, _ := bucket.Parse(location); key == "" || strings.HasSuffix(key, "/") {
		return errors.New(`name an object, as in s3://BUCKET/ledger.backup, or have the cluster back up by itself with "wick config set backup s3://BUCKET/PREFIX"`)
	}
	if exists, err := backupBucket.Has(cmd.Context(), location); err != nil {
		return err
	} else if exists {
		return fmt.Errorf("%s exists, and was kept: back up to another name", location)
	}
	folder, err := os.MkdirTemp("", "wick-backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	path := filepath.Join(folder, "backup")
	contents, err := backUpToFile(cmd.Context(), path, client)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := backupBucket.Put(cmd.Context(), location, file); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s: %s.\n", location, contents)
	return nil
}

// restoreFromBucket takes one object, or the scheduled backups in a folder.
func restoreFromBucket(cmd *cobra.Command, location string, client *api.Client) error {
	objects, err := backupsAt(cmd, location)
	if err != nil {
		return err
	}
	if len(objects) > 1 {
		fmt.Fprintf(cmd.OutOrStdout(), "%d backups come from ledgers that parted, so each may know what the others lack.\n", len(objects))
	}
	// All are fetched first, so that the cluster waits for no download between two that it needs.
	files := make([]*os.File, len(objects))
	for i, object := range objects {
		files[i], err = os.CreateTemp("", "wick-backup-")
		if err != nil {
			return err
		}
		defer files[i].Close()
		if err := errors.Join(os.Remove(files[i].Name()), backupBucket.Get(cmd.Context(), object, files[i])); err != nil {
			return err
		}
	}
	for i, object := range objects {
		fmt.Fprintf(cmd.OutOrStdout(), "Restoring %s\n", printable(object))
		size, sizeErr := files[i].Seek(0, io.SeekEnd)
		err = errors.Join(err, sizeErr, restore(cmd, object, io.NewSectionReader(files[i], 0, size), client)) // one that is damaged must not keep out the rest
	}
	return err
}

func backupsAt(cmd *cobra.Command, location string) ([]string, error) {
	if isObject, err := backupBucket.Has(cmd.Context(), location); isObject || err != nil {
		return []string{location}, err
	}
	path, _ := cmd.Flags().GetString("cluster") // every remote command has the flag
	if path == "" {
		return nil, errors.New("only the operator's cluster file opens a backup: give --cluster")
	}
	file, err := clusterfile.LoadOperators(path)
	if err != nil {
		return nil, err
	}
	folder := strings.TrimRight(location, "/") + "/"
	objects, err := backupBucket.List(cmd.Context(), folder)
	if err != nil {
		return nil, err
	}
	chosen := schedule.ToRestore(objects, file.Identity().BackupMark)
	for i := range chosen {
		chosen[i] = folder + chosen[i]
	}
	if len(chosen) > 0 {
		return chosen, nil
	}
	objects = slices.DeleteFunc(objects, func(object string) bool {
		_, isBackup := schedule.ParseName(object)
		return !isBackup
	})
	if len(objects) == 0 {
		return nil, fmt.Errorf("%s is no object, and has no scheduled backups in it", location)
	}
	return nil, fmt.Errorf("%s has only other clusters' backups: to take one, name it, as in %s%s", location, folder, slices.Max(objects))
}
