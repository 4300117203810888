package queue

// A player takes the wait for a segment for a slow line. If the emptiest buffer always went first, every viewer of a
// busy cluster would wait for seconds in turn. All would step down to rungs that save little, and the slots that
// this freed would fill their buffers with those rungs.
//
// So while the slots suffice for everybody's real time, a request is due well before its buffer ends, and the sooner
// the more quality its viewer has to lose. Once they don't, only the buffers count, since a stall is worse.

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/inbox"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// deepBuffer is more than an ordinary player holds. A viewer who has that waits behind all who have less.
	deepBuffer = 36 * time.Second
	// oneSlotBuffer is the least with which a viewer can wait for an encode on one slot.
	oneSlotBuffer = 6 * time.Second
	// Requests without a ticket are matched only by their positions, so just this share of an ordinary buffer is counted on.
	ticketlessTrust = 0.25
	// A request that has waited this long becomes pressing, whatever its viewer holds. Apple's player is reported to give
	// up after 4 s. With tight slots even real time means such waits, and what counts is hls.js's limit of 10 s.
	longWait, longestWait = 2 * time.Second, 4 * time.Second
)

// waitedShare is how much of its buffer a viewer may spend waiting, by the tier of its rung.
var waitedShare = [media.Tiers]float64{0.2, 0.1, 0.03, 0.03}

// patience is the time from a request that plays on until it is due.
func (q *Queue) patience(a *inbox.Ask) time.Duration {
	buffer := sureBuffer(a)
	unnoticed := min(buffer/3, slack+scale(buffer, waitedShare[a.Key.Rendition.Tier()]))
	if buffer > deepBuffer {
		unnoticed = soon
	}
	if a.Viewer == 0 { // its buffer may be far longer than it seems
		unnoticed = max(unnoticed, min(a.Due, slack))
	}
	return unnoticed + scale(max(0, buffer-unnoticed), q.admission.Tightness())
}

// dueAfter is the latest deadline of a request that has waited so long, from when it came, if it has one yet.
func (q *Queue) dueAfter(waited time.Duration) (due time.Duration, pressing bool) {
	if q.admission.Tightness() < 1 {
		return longWait + slack/2, waited >= longWait
	}
	return longestWait + slack, waited >= longestWait
}

// sureBuffer is how long an ask's viewer can be counted on to play without the segment.
func sureBuffer(a *inbox.Ask) time.Duration {
	if a.Viewer != 0 {
		return scale(a.Buffer, 1/(1+a.Faster)) // a fast viewer's has been estimated through a change of pace
	}
	certain := max(0, a.Buffer-deepBuffer)
	if a.Start != wire.Continues {
		return certain
	}
	return max(certain, scale(a.Buffer, ticketlessTrust))
}
