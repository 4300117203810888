package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// A title is gone from a folder only when a listing shows nothing of it. What a bucket answers to a
// delete proves nothing, since one that keeps versions only hides the object.

const (
	titlesAtOnce = 8 // titles at once
	// longestSilence ends a visit to a bucket that has stopped answering.
	longestSilence = 20 * time.Second
)

var (
	errSilent   = fmt.Errorf("the bucket has not answered for %v", longestSilence)
	errBorrowed = errors.New("a backup named this folder, which may be another cluster's, so wick only reads it: delete the title in that cluster, or remove the objects")
	errKept     = errors.New("the bucket accepted their deletion, and still lists them")
)

// Erasure is a revision to take out of a folder.
type Erasure struct {
	ID media.TitleID
	// Later also takes every later revision, of which only a lost ledger knew.
	Later bool
}

// Erase deletes all that it can of some revisions from a folder, with their old versions, and says what
// is left. In a borrowed folder it only looks.
func (a *Archive) Erase(ctx context.Context, folder ledger.Archive, erasures []Erasure) (left ledger.Remains) {
	v, end := a.visit(ctx, folder)
	defer end()
	var mu sync.Mutex
	failures, erased := make([]error, len(erasures)), 0
	var group errgroup.Group
	group.SetLimit(titlesAtOnce)
	for i, e := range erasures {
		group.Go(func() error {
			prefixes := []string{titleIn(v.key, e.ID)}
			if e.Later {
				prefixes = append(prefixes, v.key+string(e.ID.Base())+"~")
			}
			for _, prefix := range prefixes {
				found, kept, err := v.erase(prefix)
				mu.Lock()
				erased, left.Objects, failures[i] = erased+max(0, found-kept), left.Objects+kept, cmp.Or(failures[i], err)
				mu.Unlock()
			}
			return nil
		})
	}
	_ = group.Wait() // each has its own failure
	if erased > 0 {
		a.log.Info("deleted the archived segments of deleted titles", "objects", erased, "folder", folder.Folder)
	}
	// A bucket can be missing because it was mistyped or has been removed, or because the endpoint is wrong.
	if minio.ToErrorResponse(context.Cause(v.ctx)).Code == minio.NoSuchBucket && a.Try(ctx) == nil && !a.Owns(folder.Folder) {
		return ledger.Remains{}
	}
	for i, err := range failures {
		if err != nil {
			left.Add(erasures[i].ID, err)
		}
	}
	return left
}

// Folders lists the folders that the histories of this cluster have in this node's location.
func (a *Archive) Folders(ctx context.Context) (folders []string, err error) {
	if a.cfg.Location == "" {
		return nil, nil
	}
	v, end := a.visit(ctx, ledger.Archive{Folder: a.stem})
	defer end()
	for found := range v.list(minio.ListObjectsOptions{Prefix: v.key}, &err) {
		if folder := bucket.Scheme + v.bucket + "/" + found.Key; strings.HasSuffix(folder, "/") && a.Owns(folder) {
			folders = append(folders, folder)
		}
	}
	return folders, err
}

// visit is a run of requests about one folder. It ends early if the bucket as a whole fails.
type visit struct {
	ctx      context.Context
	fail     context.CancelCauseFunc
	watchdog *time.Timer

	client      minio.Core
	bucket, key string
	borrowed    bool
	versioned   func() (bool, error)
}

func (a *Archive) visit(ctx context.Context, folder ledger.Archive) (v *visit, end func()) {
	v = &visit{borrowed: folder.Cleared == ledger.Borrowed}
	v.ctx, v.fail = context.WithCancelCause(ctx)
	v.watchdog = time.AfterFunc(longestSilence, func() { v.fail(errSilent) })
	var err error
	if v.client, v.bucket, v.key, err = a.locate(folder.Folder); err != nil {
		v.fail(err)
	}
	v.versioned = sync.OnceValues(func() (bool, error) {
		if config, err := v.client.GetBucketVersioning(v.ctx, v.bucket); err == nil || v.borrowed {
			return config.Status != "", nil
		}
		// Keys that may not ask can still see whether a new object gets a version. That is "null" if
		// versioning is suspended, and the bucket then still has those from before.
		version, err := a.probeIn(v.ctx, folder.Folder)
		return version != "", err
	})
	return v, func() {
		v.watchdog.Stop()
		v.fail(nil)
	}
}

// list yields what a listing has, and sets failure if that is not all.
func (v *visit) list(options minio.ListObjectsOptions, failure *error) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		if *failure = context.Cause(v.ctx); *failure != nil {
			return
		}
		for found := range v.client.ListObjectsIter(v.ctx, v.bucket, options) {
			if *failure = found.Err; *failure != nil || !v.watchdog.Reset(longestSilence) || !yield(found) {
				break
			}
		}
		if *failure = cmp.Or(context.Cause(v.ctx), *failure); *failure == nil {
			v.watchdog.Reset(longestSilence)
		} else if !options.WithVersions && minio.ToErrorResponse(*failure).StatusCode != http.StatusForbidden {
			v.fail(*failure)
		}
	}
}

// erase gives how many objects and old versions were under a prefix, how many are left, and why any is or may be.
func (v *visit) erase(prefix string) (found, kept int, err error) {
	found, withVersions, err := v.count(prefix)
	if found == 0 || v.borrowed {
		if found > 0 {
			err = errBorrowed
		}
		return found, found, err
	}
	var refusal error
	if withVersions {
		refusal = v.remove(minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true})
	}
	refusal = cmp.Or(refusal, v.remove(minio.ListObjectsOptions{Prefix: prefix, Recursive: true}))
	if kept, _, err = v.count(prefix); kept > 0 {
		err = cmp.Or(refusal, errKept)
	}
	return found, kept, err
}

// count fails if it can't be sure that it has seen everything.
func (v *visit) count(prefix string) (count int, withVersions bool, err error) {
	var versions int
	var unlisted error
	for range v.list(minio.ListObjectsOptions{Prefix: prefix, Recursive: true}, &err) {
		count++
	}
	if err != nil {
		return count, false, fmt.Errorf("it can't be listed: %w", err)
	}
	for found := range v.list(minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}, &unlisted) {
		if !found.IsDeleteMarker {
			versions++
		}
	}
	if unlisted != nil && minio.ToErrorResponse(unlisted).StatusCode != http.StatusNotImplemented { // some buckets have no such thing
		if versioned, err := v.versioned(); versioned || err != nil {
			return count, false, fmt.Errorf("the bucket may keep old versions, and they can't be listed: %w", unlisted)
		}
	}
	return max(count, versions), unlisted == nil, nil
}

func (v *visit) remove(options minio.ListObjectsOptions) (refusal error) {
	var unlisted error
	results, err := v.client.RemoveObjectsWithIter(v.ctx, v.bucket, v.list(options, &unlisted), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil && refusal == nil {
			refusal = fmt.Errorf("the bucket does not delete them: %w", result.Err)
		}
	}
	return cmp.Or(refusal, unlisted)
}
