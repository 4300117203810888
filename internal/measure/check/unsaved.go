package check

import (
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// A viewer who is watching may get a segment that is marked as unsaved. That proves nothing of the ledger,
// so such replies are kept apart in the record, and have rules of their own.
const (
	// unsavedAfter is how long the viewer must have waited. A front counts that in whole milliseconds.
	unsavedAfter = record.Time((2*time.Second - 5*time.Millisecond) / time.Microsecond)
	// slowestMajority is how long a node may take a majority that is lost for one that is slow.
	slowestMajority = record.Time(7 * time.Second / time.Microsecond)
)

func (j *judge) unsaved() {
	bodies := map[media.Key]record.Fingerprint{}
	for _, s := range j.rec.Unsaved {
		if j.expect(SavedForever, j.hadFault(s.Asked-slowestMajority, s.Served())) {
			j.violate(SavedForever, "%s served %s unsaved at %s, with no stated fault", j.node(s.Node), s.Key, s.Served())
		}
		other, seen := bodies[s.Key]
		if j.expect(SavedForever, !seen || other == s.Body) {
			j.violate(SavedForever, "%s was served unsaved as %s, and as %s by %s at %s", s.Key, other, s.Body, j.node(s.Node), s.Served())
		}
		bodies[s.Key] = s.Body
		if j.expect(SavedForever, s.Wait >= unsavedAfter) {
			j.violate(SavedForever, "%s served %s unsaved at %s, after only %s", j.node(s.Node), s.Key, s.Served(), s.Wait)
		}
		saved := j.rec.Find(s.Key)
		if j.expect(SavedForever, saved == nil || saved.Body == s.Body) {
			j.violate(SavedForever, "%s served %s unsaved as %s at %s, and it is saved as %s", j.node(s.Node), s.Key, s.Body, s.Served(), saved.Body)
		}
		before := record.Interval{From: s.Asked - slowestMajority, To: s.Asked}
		if j.expect(EpochsFence, covered(j.outages(), before) < before.Length()) {
			j.violate(EpochsFence, "%s served %s unsaved at %s, long after the majority was lost", j.node(s.Node), s.Key, s.Served())
		}
	}
	if len(j.rec.Unsaved) > 0 {
		j.note("%d replies had unsaved segments, and said so", len(j.rec.Unsaved))
	}
}
