package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// A viewer may get a segment that is marked as unsaved. That proves nothing of the ledger,
// so such replies are kept apart in the record, and have rules of their own.
const (
	// aftermath is how long after a fault commits may still be late.
	aftermath = record.Time(7 * time.Second / time.Microsecond)
	// watchersOutlast is how long after the loss of the majority a node may give such replies. It has a second to send one.
	watchersOutlast = record.Time(31 * time.Second / time.Microsecond)
	// startsOutlast is the same for a start.
	startsOutlast = record.Time(11 * time.Second / time.Microsecond)
	// lateCommit is how long a node must have heard of no commit.
	lateCommit = record.Time(time.Second / time.Microsecond)
	// unsavedAfter is how long a request must have waited, if the cause is another.
	unsavedAfter = 2 * lateCommit
	// leaseRenewals is how much of a read lease may have passed when the majority is lost.
	leaseRenewals = 5 * time.Second
)

func (j *judge) unsaved() {
	bodies := map[media.Key]record.Fingerprint{}
	lateBy := map[record.Segment]record.Time{}
	for _, late := range j.rec.Late {
		lateBy[late.Reply] = late.By
	}
	for _, s := range j.rec.Unsaved {
		if flaw := j.flawOfCause(s, lateBy[s]); j.expect(SavedForever, flaw == "") {
			j.violate(SavedForever, "%s served %s unsaved at %s, %s", j.node(s.Node), s.Key, s.Served(), flaw)
		}
		other, seen := bodies[s.Key]
		if j.expect(SavedForever, !seen || other == s.Body) {
			j.violate(SavedForever, "%s was served unsaved as %s, and as %s by %s at %s", s.Key, other, s.Body, j.node(s.Node), s.Served())
		}
		bodies[s.Key] = s.Body
		saved := j.rec.Find(s.Key)
		if j.expect(SavedForever, saved == nil || saved.Body == s.Body) {
			j.violate(SavedForever, "%s served %s unsaved as %s at %s, and it is saved as %s", j.node(s.Node), s.Key, s.Body, s.Served(), saved.Body)
		}
		tooLateForAStart := j.lackedMajority(s.Node, s.Served(), startsOutlast) && j.isStart(s)
		tooLate := tooLateForAStart || j.lackedMajority(s.Node, s.Served(), watchersOutlast) || j.leaseHadEnded(s.Served())
		if j.expect(EpochsFence, !tooLate) {
			j.violate(EpochsFence, "%s served %s unsaved at %s, long after the majority was lost", j.node(s.Node), s.Key, s.Served())
		}
	}
	if len(j.rec.Unsaved) > 0 {
		j.note("%d replies had unsaved segments, and said so", len(j.rec.Unsaved))
	}
}

// flawOfCause says what is wrong with the cause of an unsaved reply, if anything. Commits can be late on any machine that
// stalls, so that needs no stated fault, but the reply must say how late. Any other cause needs one.
func (j *judge) flawOfCause(s record.Segment, lateBy record.Time) string {
	switch hadFault := j.hadFault(s.Asked-aftermath, s.Served()); {
	case lateBy == 0 && !hadFault:
		return "with no stated fault and no late commit"
	case lateBy == 0 && s.Wait < unsavedAfter:
		return "without waiting for a save"
	case lateBy == 0:
		return ""
	case lateBy < lateCommit:
		return "for a commit that was only " + lateBy.String() + " late"
	case lateBy > startsOutlast && j.isStart(s):
		return "to a start, after " + lateBy.String() + " without a commit"
	case !hadFault && j.savedWithin(s.Node, s.Served()-lateBy+lateCommit, s.Asked-lateCommit):
		return "saying that no commit had come for " + lateBy.String() + ", though one had"
	}
	return ""
}

// savedWithin reports whether a node was asked for a cold segment and served it saved, all between two moments.
func (j *judge) savedWithin(node uint32, from, to record.Time) bool {
	return from < to && slices.ContainsFunc(j.rec.Segments, func(s record.Segment) bool {
		return s.Cold && s.Node == node && from <= s.Asked && s.Served() <= to
	})
}

// isStart reports whether a reply was a new viewer's first.
func (j *judge) isStart(s record.Segment) bool {
	return slices.ContainsFunc(j.rec.Starts, func(start record.Start) bool {
		isDuring := start.Began <= s.Asked && s.Served() <= start.Began+start.Took
		return isDuring && !start.Seek && start.Outcome == record.Played && start.Node == s.Node && slices.Contains(start.Keys(), s.Key)
	})
}

// lackedMajority reports whether a node had no majority for all of some time before a moment.
func (j *judge) lackedMajority(node uint32, at, long record.Time) bool {
	without := append(j.outages(), j.stated(j.node(node), record.CutOff)...)
	return covered(without, record.Interval{From: at - long, To: at}) >= long
}

// leaseHadEnded reports whether an outage had outlasted every read lease, and the second that a node has to send a reply.
// Leases may return before an outage is stated to have ended, so its last seconds prove nothing.
func (j *judge) leaseHadEnded(at record.Time) bool {
	around := record.Interval{From: at - record.TimeOf(j.lease()+time.Second), To: at + aftermath}
	return covered(j.outages(), around) >= around.Length()
}

// lease is as much of the read lease as a viewer who is watching can use without a majority.
func (j *judge) lease() time.Duration {
	return min(cmp.Or(j.opts.Lease, 30*time.Second), 30*time.Second)
}

// mayShed reports whether an outage excuses an error to a viewer who was watching. It does not while the viewer's node
// must still have held its read lease.
func (j *judge) mayShed(f *record.Fault) bool {
	if !touches(j.outages(), f.Since, f.At) {
		return false
	}
	leased := record.TimeOf(max(0, j.lease()-leaseRenewals))
	lately := record.Interval{From: f.At - leased, To: f.At}
	wasDown := touches(j.stated(j.node(f.Node), record.Down), lately.From, lately.To)
	outageIsOld := touches(j.outages(), lately.From-aftermath, lately.From)
	return wasDown || outageIsOld
}
