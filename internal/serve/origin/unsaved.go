package origin

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/wick-cluster/wick/internal/serve/demand"
)

// A viewer may get a segment that is not saved: package demand says when. Such bytes go out
// like any others, so they are encrypted and taken down alike. But nothing promises that the segment will
// be saved with them, so the reply says so, and no cache may keep it.

// savedHeader is "no" in such a reply. No other reply has it.
const savedHeader = "X-Wick-Saved"

// copiesHeader is "2" in one whose segment lacks only its commit.
const copiesHeader = "X-Wick-Copies"

// causeHeader says why: "disks-full", or "commit-late=" and the milliseconds for which the node had heard of no commit.
const causeHeader = "X-Wick-Unsaved"

// fetchLatest is fetch, but looks once more for the record of unsaved bytes when they are in hand.
// If there is one by now, the request gets the saved segment.
func (d *delivery) fetchLatest(ctx context.Context) (*parcel, error) {
	p, err := d.fetch(ctx)
	d.made = nil // the outbox has them now, and bounds the memory of slow replies
	if err != nil || !d.unsaved {
		return p, err
	}
	record, found, err := d.cfg.Ledger.Record(d.key)
	if !found && err == nil {
		err = d.checkAgainstPruned()
	}
	switch {
	case err != nil:
		d.outbox.close(p)
		return nil, err
	case !found:
		return p, nil
	}
	same := record.Digest == d.record.Digest
	d.record, d.unsaved = record, false
	if same {
		return p, nil
	}
	d.outbox.close(p)
	return d.fetch(ctx)
}

// checkAgainstPruned holds unsaved bytes to the hash of those that the segment once had.
func (d *delivery) checkAgainstPruned() error {
	kept, isPruned, err := d.cfg.Ledger.Pruned(d.key)
	if isPruned && kept.Digest != d.record.Digest {
		return fmt.Errorf("%w: a re-encode of %s gave other bytes than those recorded", demand.ErrNoWorker, d.key)
	}
	return err
}

func (d *delivery) markUnsaved(h http.Header, f *file) {
	h[savedHeader] = []string{"no"}
	h[causeHeader] = []string{"disks-full"}
	if d.lateBy > 0 {
		h[causeHeader] = []string{"commit-late=" + strconv.FormatInt(d.lateBy.Milliseconds(), 10)}
	}
	if len(d.record.Holders) > 0 {
		h[copiesHeader] = []string{"2"}
	}
	f.caching = uncacheable
	d.metrics.unsaved.Inc()
}
