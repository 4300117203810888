package archive

import (
	"context"
	"math"
	"path"

	"github.com/minio/minio-go/v7"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// List visits the segments in a folder, each with the record that leads to it, until visit returns false.
func (a *Archive) List(ctx context.Context, folder ledger.Archive, visit func(ledger.Adoption) bool) (err error) {
	v, end := a.visit(ctx, folder)
	defer end()
	for found := range v.list(minio.ListObjectsOptions{Prefix: v.key, Recursive: true}, &err) {
		c, other := disk.ParseCopy(path.Base(found.Key))
		if other != nil || found.Key != objectOf(v.key, c) {
			continue
		}
		if found.Size == 0 { // which no segment is, so the listing left it out
			if found, other = v.client.StatObject(v.ctx, v.bucket, found.Key, minio.StatObjectOptions{}); other != nil {
				return other
			}
		}
		if found.Size <= 0 || found.Size > math.MaxUint32 {
			continue
		}
		v.watchdog.Stop() // the caller's time is not the bucket's
		more := visit(ledger.Adoption{Key: c.Key, Record: ledger.Record{Digest: c.Digest, Size: uint32(found.Size), Facts: ledger.Facts{Archived: true}}})
		if v.watchdog.Reset(longestSilence); !more {
			break
		}
	}
	return err
}

// FolderOf is where this node's location has the segments of one of the cluster's histories, or empty.
func (a *Archive) FolderOf(h member.History) string {
	if a.cfg.Location == "" {
		return ""
	}
	return a.stem + h.String() + "/"
}
