package archive

import (
	"context"
	"errors"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

var errNoFolder = errors.New("this cluster has no --archive that it can copy another's objects to")

// Adopt copies a segment from any listed folder into this cluster's own. It reports false if no folder has it.
func (a *Archive) Adopt(ctx context.Context, key media.Key, record ledger.Record) (found bool, _ error) {
	if !a.Writable() {
		return false, errNoFolder
	}
	c := disk.Copy{Key: key, Digest: record.Digest}
	body, err := a.Get(ctx, c, record.Size, nil)
	if Lost(err) {
		return false, nil
	}
	if err == nil {
		err = a.Put(ctx, c, body)
	}
	return err == nil, err
}
