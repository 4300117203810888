package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/ledger"
)

// Another cluster may delete its objects at any time. A record promises the bytes for ever, so
// such a segment is recorded only once this cluster's folder has a copy.

const copiesAtOnce = 16

func (r *Restore) needsCopy(record ledger.Record) bool { return record.Facts.Archived && !r.Trusted }

// clone copies and records the objects that Records has passed over. It is safe to repeat.
// It can't tell an object that was erased from one behind another endpoint, so it reports both.
func (r *Restore) clone(ctx context.Context, archive Archive) error {
	var missing atomic.Int64
	err := r.adopt(func(visit func(ledger.Adoption) bool) (err error) {
		var pending []ledger.Adoption
		flush := func() (more bool) {
			var copied []ledger.Adoption
			copied, err = r.copyAll(ctx, archive, pending, &missing)
			pending = nil
			refused := slices.ContainsFunc(copied, func(a ledger.Adoption) bool { return !visit(a) })
			return err == nil && !refused
		}
		scanErr := r.eachRecord(func(a ledger.Adoption) bool {
			if r.needsCopy(a.Record) {
				pending = append(pending, a)
			}
			return len(pending) < copiesAtOnce || flush()
		})
		if err == nil {
			flush()
		}
		return errors.Join(err, scanErr)
	})
	if err == nil && missing.Load() > 0 {
		return fmt.Errorf("no folder in reach has %d of the backup's archived segments: "+
			"their bucket must be at this cluster's endpoint, and still have them", missing.Load())
	}
	return err
}

// copyAll gives the segments that may now be recorded, and counts those that no folder has.
// One that the ledger has already needs no copy.
func (r *Restore) copyAll(ctx context.Context, archive Archive, segments []ledger.Adoption, missing *atomic.Int64) (copied []ledger.Adoption, _ error) {
	found := make([]bool, len(segments))
	var copies errgroup.Group
	for i, a := range segments {
		copies.Go(func() error {
			_, known, err := r.into.Ledger.Record(a.Key)
			found[i] = known
			if err != nil || !r.lacks(a.Key) {
				return err
			}
			found[i], err = archive.Adopt(ctx, a.Key, a.Record)
			if err == nil && !found[i] {
				missing.Add(1)
			}
			return err
		})
	}
	err := copies.Wait()
	for i, a := range segments {
		if found[i] {
			copied = append(copied, a)
		}
	}
	return copied, err
}
