package queue

import (
	"github.com/wick-cluster/wick/internal/dispatch/admission"
	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// wouldQueueLong reports whether a job is a prepared segment for which a worker has no free slot. Those are lost in
// runs, and each takes longer to make than to play, so they must be made side by side.
func (j *job) wouldQueueLong(w *worker) bool {
	return j.key.Rendition.IsPrepared() && w.load[media.Start]+w.load[media.Playback] >= w.report.Slots
}

// bookLostPrepared books a lost prepared segment as the one slot that it holds while it is made. A viewer's booking
// would pay its whole price again in each segment's length of that time. The lost segments after it are ordered ahead,
// and each has a booking of its own, whose buffer is the time until a viewer gets there.
func bookLostPrepared(s *admission.Stream, a *inbox.Ask) {
	if a.Need != wire.Rebuild || !a.Key.Rendition.IsPrepared() {
		return
	}
	s.Saved = 1 - float64(media.SegmentLength)/float64(max(s.Price, media.SegmentLength))
	if a.Viewer == 0 {
		s.Buffer = max(s.Buffer, a.Due)
	}
}
