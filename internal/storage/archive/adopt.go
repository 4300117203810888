package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

var errNoFolder = errors.New("this cluster has no --archive that it can copy another's objects to")

// Adopt copies a segment from any listed folder into this cluster's own. It reports false if no folder has it.
func (a *Archive) Adopt(ctx context.Context, key media.Key, record ledger.Record) (found bool, _ error) {
	if err := a.awaitWritable(ctx); err != nil {
		return false, err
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

// awaitWritable gives a new cluster the moment that it needs to list its folder.
func (a *Archive) awaitWritable(ctx context.Context) error {
	if a.location() == "" {
		return errNoFolder
	}
	ctx, cancel := context.WithTimeout(ctx, longestSilence)
	defer cancel()
	for !a.Writable() {
		if !sleep.For(ctx, probeEvery) {
			_, fault := a.State()
			return fmt.Errorf("this cluster's archive takes no copies: %s", cmp.Or(fault, "its folder is not listed yet"))
		}
	}
	return nil
}
