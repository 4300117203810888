package archive

import (
	"context"
	"errors"
	"math"
	"net/http"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	// labelField is the item of an object's metadata that has its ledger.Label. A listing does not show it.
	labelField = "Wick-Media"

	looksAtOnce = 64
)

// List visits the wanted segments in a folder, until visit returns false.
func (a *Archive) List(ctx context.Context, folder ledger.Archive, wanted func(media.Key) bool, visit func(ledger.Object) bool) error {
	return a.listUnder(ctx, folder, "", wanted, visit)
}

// ListTrack is List for the segments under one name.
func (a *Archive) ListTrack(ctx context.Context, folder ledger.Archive, name media.TitleID, wanted func(media.Key) bool, visit func(ledger.Object) bool) error {
	return a.listUnder(ctx, folder, titleIn("", name), wanted, visit)
}

// ListSegment is List for one segment, whose hash is not known.
func (a *Archive) ListSegment(ctx context.Context, folder ledger.Archive, key media.Key, visit func(ledger.Object) bool) error {
	prefix := strings.TrimSuffix(objectOf("", disk.Copy{Key: key}), media.Digest{}.String())
	return a.listUnder(ctx, folder, prefix, func(found media.Key) bool { return found == key }, visit)
}

// Holds reports whether a folder has an object of one of a title's wanted tracks.
func (a *Archive) Holds(ctx context.Context, folder ledger.Archive, title media.TitleID, wanted func(name media.TitleID) bool) (bool, error) {
	names, err := a.Tracks(ctx, folder, []media.TitleID{title})
	v, end := a.visit(ctx, folder)
	defer end()
	for _, name := range names {
		if err != nil || !wanted(name) {
			continue
		}
		for range v.list(minio.ListObjectsOptions{Prefix: titleIn(v.key, name), Recursive: true}, &err) { // some stores list empty folders
			return true, nil
		}
	}
	return false, err
}

func (a *Archive) listUnder(ctx context.Context, folder ledger.Archive, prefix string, wanted func(media.Key) bool, visit func(ledger.Object) bool) (err error) {
	v, end := a.visit(ctx, folder)
	defer end()
	var pending []disk.Copy
	for found := range v.list(minio.ListObjectsOptions{Prefix: v.key + prefix, Recursive: true}, &err) {
		c, other := disk.ParseCopy(path.Base(found.Key))
		if other != nil || found.Key != objectOf(v.key, c) || !wanted(c.Key) {
			continue
		}
		pending = append(pending, c)
		if len(pending) == looksAtOnce {
			if more, err := v.describe(pending, visit); !more {
				return err
			}
			pending = nil
		}
	}
	_, lastErr := v.describe(pending, visit)
	return errors.Join(err, lastErr)
}

// describe visits those of some objects that are still there.
func (v *visit) describe(copies []disk.Copy, visit func(ledger.Object) bool) (more bool, _ error) {
	objects := make([]minio.ObjectInfo, len(copies))
	var looks errgroup.Group
	for i, c := range copies {
		looks.Go(func() (err error) {
			objects[i], err = v.stat(objectOf(v.key, c))
			return err
		})
	}
	err := looks.Wait()
	v.watchdog.Stop() // the caller's time is not the bucket's
	defer v.watchdog.Reset(longestSilence)
	for i, object := range objects {
		if object.Size <= placeholderSize || object.Size > math.MaxUint32 {
			continue
		}
		record := ledger.Record{Digest: copies[i].Digest, Size: uint32(object.Size), Facts: ledger.Facts{Archived: true}}
		adoption := ledger.Adoption{Key: copies[i].Key, Record: record}
		if !visit(ledger.Object{Adoption: adoption, Label: ledger.Label(object.UserMetadata[labelField])}) {
			return false, err
		}
	}
	return err == nil, err
}

// stat gives the zero value for an object that is gone.
func (v *visit) stat(key string) (minio.ObjectInfo, error) {
	info, err := v.client.StatObject(v.ctx, v.bucket, key, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode != http.StatusNotFound {
		return info, err
	}
	// A gateway that has lost its route says 404 too. Only a body tells them apart, and a HEAD's answer has none.
	body, info, _, err := v.client.GetObject(v.ctx, v.bucket, key, minio.GetObjectOptions{})
	if bucket.LacksObject(err) {
		return minio.ObjectInfo{}, nil
	} else if err != nil {
		return minio.ObjectInfo{}, err
	}
	return info, body.Close()
}
