package queue

// This file gives a request its want. What the request is comes from playhead.Classify, with the evidence that only the
// coordinator has. How much urgent work its viewer may cause comes from allowance.go, and for a start from starts.go.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/playhead"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

// wantOf says how badly a request needs its segment, and whether its viewer can be counted on to play on.
func (q *Queue) wantOf(now time.Time, a *inbox.Ask) (w want, playsOn bool) {
	w = want{priority: media.Playback, origin: a.From, viewer: a.Viewer, due: a.At, until: now.Add(waitedFor)}
	evidence := playhead.Evidence{Trail: a.Start, Follows: a.Follows}
	switch class := playhead.Classify(evidence); {
	case class == playhead.Probe:
		w.due = now.Add(speculative)
		return w, false
	case a.Key.Rendition.Kind() != media.Video:
		// Audio and subtitles are far cheaper than the video that they go with, and must not wait for it.
		w.due = now.Add(-soon)
		if class.MayBegin() {
			w.priority, w.newcomer = media.Start, class.Begins()
		}
		return w, true
	}

	patience, lanes := q.patience(a), q.lanesOf(now, a)
	onStream, inRung := q.landsOnStream(a)
	if onStream {
		evidence.Trail = wire.Continues
		if inRung {
			patience = max(patience, slack)
		}
	}
	evidence.InLanes = lanes.fetchAhead(a.Viewer != 0, a.Follows || inRung || q.takesFreedLane(now, a, lanes))
	came, admitted := q.firstRequest(now, a, playhead.Classify(evidence) == playhead.Playing)
	evidence.Admitted = admitted
	evidence.Declared = a.Start == wire.Starts && a.Viewer == 0 // with a ticket, it may be only a jump
	class := playhead.Classify(evidence)
	w.inLanes = class == playhead.Playing && evidence.InLanes
	w.extraLane = w.inLanes && a.Viewer == 0 && lanes.count >= bookedLanes

	switch {
	case q.lacksRoom(now, a, class):
		w.by, w.newcomer, w.unbooked = came.Add(wire.AnswerWithin), true, true
		w.takeTurn(now, now.Add(speculative))
		return w, false
	case class == playhead.Playing:
		return q.asPlaying(now, a, w, patience, lanes), true
	case !admitted && !q.payForSeek(now, a, lanes):
		w.newcomer = true
		w.takeTurn(now, maxTime(lanes.nextTurn(now), now.Add(2*media.SegmentLength)))
		return w, true
	}
	w.turn, w.seeks, w.newcomer = now, !admitted, class.Begins() || a.Start == wire.Starts
	w.unproven = w.seeks && w.newcomer && a.Viewer == 0
	return q.asStart(now, a, w, came, admitted), admitted || a.Viewer != 0
}

// asPlaying completes the want of a request that plays on, or may.
func (q *Queue) asPlaying(now time.Time, a *inbox.Ask, w want, patience time.Duration, l lanes) want {
	if !w.inLanes {
		q.earned.Put(now, earnerOf(a), struct{}{})
	}
	w = asPlayback(now, a, w, patience)
	mayHaveSought := a.Skipped && a.Need == wire.Segment && !w.inLanes
	if mayHaveSought && q.payForSeek(now, a, l) { // it can't be refused, so it must be in time
		w.priority, w.due, w.by, w.turn = media.Start, a.At, a.At.Add(wire.AnswerWithin), now
		return w
	}
	w.takeTurn(now, l.nextTurn(now))
	return w
}

// landsOnStream reports whether a request that its origin could not place is taken for that of a booked viewer who is
// about to ask for the segment, and whether that viewer plays this very rung.
func (q *Queue) landsOnStream(a *inbox.Ask) (onStream, inRung bool) {
	if a.Start != wire.Unsure {
		return false, false
	}
	inRung, awaited := q.admission.Awaits(a.Key)
	// Behind a balancer, that is all that shows of a viewer without a ticket. Taken for starts whenever slots are
	// short, such viewers would go before all others, and lose their bookings.
	mayFollow := a.Follows || a.Need == wire.Nothing
	if a.Viewer == 0 && inRung && mayFollow {
		return true, true
	}
	// It may as well be a seek, so the guess is made only while it is harmless.
	harmlessWait := slack
	if a.Need == wire.Segment && !a.Follows { // its origin will refuse it if it is held up
		harmlessWait = wire.SlightHoldUp
	}
	gatesHaveBacklog := q.large() && q.admission.Load.Saturated // which Wait does not count
	return awaited && q.admission.Wait() < harmlessWait && !gatesHaveBacklog, inRung
}

// firstRequest reports whether an ask is the first of a viewer who was admitted just now, and when its viewer began to wait.
func (q *Queue) firstRequest(now time.Time, a *inbox.Ask, continues bool) (came time.Time, admitted bool) {
	warm := a.Need == wire.Nothing
	mayResumeBehindAnother := a.Need == wire.Segment && q.admission.MostArrivalsBegin()
	switch {
	case a.Viewer != 0:
		came, admitted = q.admission.Begins(now, a.Viewer, a.Key, warm)
	case !continues, mayResumeBehindAnother:
		came, admitted = q.admission.Admitted(now, a.From, a.Key, a.Requests, continues, warm)
	}
	if !admitted {
		came = a.At
	}
	return came, admitted
}

// lacksRoom reports whether a request would begin a stream that the slots can't carry. It then gets only idle slots, and
// its origin refuses it in time. So it must be certain that no viewer plays on to it.
func (q *Queue) lacksRoom(now time.Time, a *inbox.Ask, class playhead.Class) bool {
	j := q.jobs[a.Key]
	isMadeAnyway := j != nil && j.want.live(now) && j.want.believed(now)
	if isMadeAnyway || a.Need != wire.Segment {
		return false
	}
	heldBack := func(j *job) bool {
		return j != nil && j.request.live(now) && j.request.unbooked && j.request.viewer == a.Viewer
	}
	if heldBack(q.jobs[a.Key.At(a.Key.Index-1)]) { // it is the next lane of such a start
		return true
	}
	begins := class.Begins() || heldBack(j)
	return begins && !a.Follows && q.admission.Overrun(now, a.Key, a.Viewer)
}

// asPlayback completes the want of a request whose viewer is watching.
func asPlayback(now time.Time, a *inbox.Ask, w want, patience time.Duration) want {
	w.due = w.due.Add(patience)
	w.buffered = sureBuffer(a) >= oneSlotBuffer
	if a.Plan.Track(a.Key.Rendition).Copied { // it takes no time, and a player that waits for it steps down to an encode
		w.due = now.Add(-soon)
	}
	// A viewer who has paused seems to hold nothing, but does not hurry.
	nearlyDry := a.Start == wire.Continues && a.Due < slack
	hurries := a.Viewer == 0 || a.Eager
	if nearlyDry && hurries {
		w.urgency = mayBeUrgent
	}
	// A rebuild may be a seek's that landed on a stream, and that was promised in a second.
	if a.Need == wire.Rebuild {
		w.urgency = mayBeUrgent
	}
	return w
}
