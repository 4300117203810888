package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"path"
	"slices"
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
	// Tracks are the names of those that went with it.
	Tracks []media.TitleID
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
			if e.Later { // which covers every name
				prefixes = append(prefixes, v.key+string(e.ID.Base())+"~")
			} else {
				for _, name := range e.Tracks {
					prefixes = append(prefixes, titleIn(v.key, name))
				}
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
	if bucket.IsGone(context.Cause(v.ctx)) && a.Try(ctx) == nil && !a.Owns(folder.Folder) {
		return ledger.Remains{}
	}
	for i, err := range failures {
		if err != nil {
			left.Add(erasures[i].ID, err)
		}
	}
	return left
}

// Tracks lists the names under which a folder has objects of some titles, but for the titles' own ids.
func (a *Archive) Tracks(ctx context.Context, folder ledger.Archive, titles []media.TitleID) ([]media.TitleID, error) {
	v, end := a.visit(ctx, folder)
	defer end()
	names := make([][]media.TitleID, len(titles))
	var group errgroup.Group
	group.SetLimit(titlesAtOnce)
	for i, id := range titles {
		group.Go(func() (err error) {
			for found := range v.list(minio.ListObjectsOptions{Prefix: v.key + string(id.Base()) + "~"}, &err) {
				names[i] = append(names[i], media.TitleID(path.Base(found.Key)))
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(names...), err
}

// Names lists the revisions and tracks of which a folder has objects.
func (a *Archive) Names(ctx context.Context, folder ledger.Archive) (names []media.TitleID, err error) {
	v, end := a.visit(ctx, folder)
	defer end()
	for found := range v.list(minio.ListObjectsOptions{Prefix: v.key}, &err) {
		name, foreign := url.QueryUnescape(path.Base(found.Key))
		if foreign == nil && found.Key != v.key+probes {
			names = append(names, media.TitleID(name))
		}
	}
	return names, err
}

// Folders lists the folders that the histories of this cluster have in this node's location.
func (a *Archive) Folders(ctx context.Context) (folders []string, err error) {
	if a.location() == "" {
		return nil, nil
	}
	v, end := a.visit(ctx, ledger.Archive{Folder: a.stem()})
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
	v.client, v.bucket, v.key, err = a.locate(folder.Folder)
	if err != nil {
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
		*failure = context.Cause(v.ctx)
		if *failure != nil {
			return
		}
		for found := range v.client.ListObjectsIter(v.ctx, v.bucket, options) {
			*failure = found.Err
			if *failure != nil || !v.watchdog.Reset(longestSilence) || !yield(found) {
				break
			}
		}
		*failure = cmp.Or(context.Cause(v.ctx), *failure)
		if *failure == nil {
			v.watchdog.Reset(longestSilence)
		} else if minio.ToErrorResponse(*failure).StatusCode != http.StatusForbidden {
			v.fail(*failure)
		}
	}
}

// heard puts off the end of a visit that is still getting answers.
func (v *visit) heard() { v.watchdog.Reset(longestSilence) }

// erase gives how many objects and old versions were under a prefix, how many are left, and why any is or may be.
func (v *visit) erase(prefix string) (found, kept int, err error) {
	before, err := v.listAll(prefix)
	found = before.count()
	if found == 0 {
		return 0, 0, err
	}
	if v.borrowed {
		return found, found, errBorrowed
	}
	refusal := v.remove(before.versions)
	// If the versions can't be deleted, the objects are at least hidden.
	current, unlisted := v.listCurrent(prefix)
	refusal = cmp.Or(refusal, v.remove(current), unlisted)

	after, err := v.listAll(prefix)
	if after.count() > 0 {
		err = cmp.Or(refusal, errKept)
	}
	return found, after.count(), err
}

// contents is what lies under a prefix.
type contents struct {
	current  []bucket.Version // with no id
	versions []bucket.Version // the current ones too; nil if the bucket lists none
}

func (c contents) count() int {
	withBytes := 0
	for _, version := range c.versions {
		if !version.IsMarker {
			withBytes++
		}
	}
	return max(len(c.current), withBytes)
}

func (v *visit) listCurrent(prefix string) (current []bucket.Version, err error) {
	for found := range v.list(minio.ListObjectsOptions{Prefix: prefix, Recursive: true}, &err) {
		current = append(current, bucket.Version{Key: found.Key})
	}
	return current, err
}

// listAll fails if it can't be sure that it has seen everything.
func (v *visit) listAll(prefix string) (found contents, err error) {
	found.current, err = v.listCurrent(prefix)
	if err != nil {
		return found, fmt.Errorf("it can't be listed: %w", err)
	}
	found.versions, err = bucket.ListVersions(v.ctx, v.client.Client, v.bucket, prefix, v.heard)
	if err == nil || v.provesNoVersions(err) {
		return found, nil
	}
	return found, fmt.Errorf("the bucket may keep old versions, and they can't be listed: %w", cmp.Or(context.Cause(v.ctx), err))
}

// provesNoVersions reports whether a bucket that refused to list versions has none. A failure that may pass proves
// nothing.
func (v *visit) provesNoVersions(refusal error) bool {
	switch minio.ToErrorResponse(refusal).StatusCode {
	case http.StatusNotImplemented:
		return true
	case http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed:
		versioned, err := v.versioned()
		return !versioned && err == nil
	}
	return false
}

func (v *visit) remove(versions []bucket.Version) error {
	if err := bucket.RemoveVersions(v.ctx, v.client.Client, v.bucket, versions, v.heard); err != nil {
		return fmt.Errorf("the bucket does not delete them: %w", err)
	}
	return nil
}
