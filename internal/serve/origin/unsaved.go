package origin

import (
	"context"
	"net/http"
)

// A viewer who is watching may get a segment that is not saved: package demand says when. Such bytes go out
// like any others, so they are encrypted and taken down alike. But nothing promises that the segment will
// be saved with them, so the reply says so, and no cache may keep it.

// savedHeader is "no" in such a reply. No other reply has it.
const savedHeader = "X-Wick-Saved"

// fetchLatest is fetch, but looks once more for the record of unsaved bytes when they are in hand.
// If there is one by now, the request gets the saved segment.
func (d *delivery) fetchLatest(ctx context.Context) (*parcel, error) {
	p, err := d.fetch(ctx)
	d.made = nil // the outbox has them now, and bounds the memory of slow replies
	if err != nil || !d.unsaved {
		return p, err
	}
	record, found, err := d.cfg.Ledger.Record(d.key)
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

func (d *delivery) markUnsaved(h http.Header, f *file) {
	h[savedHeader] = []string{"no"}
	f.caching = uncacheable
	d.metrics.unsaved.Inc()
}
