package inbox

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Records is Look without the plans and prices, which the queue does not need after a commit. It passes over zero keys.
func (in *Inbox) Records(now time.Time, keys []media.Key) []Segment {
	segments := make([]Segment, len(keys))
	for i, key := range keys {
		if key.Title == "" {
			continue
		}
		segments[i] = Segment{key, Facts{Read: now}}
		record, saved, err := in.ledger.Record(key)
		if saved && err == nil {
			segments[i].Record = &record
		}
	}
	return segments
}
